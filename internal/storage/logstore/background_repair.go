package logstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// backgroundRepairs are the repairs that TryGet has started.
type backgroundRepairs struct {
	pendingCount atomic.Int32
	doneChannels sync.Map // By indexKey. Each chan struct{} is closed at the end of its repair.
	semaphore    chan struct{}
	// verificationMutex bounds the memory of the values that AwaitRepairs reads.
	verificationMutex sync.Mutex
}

// startRepair does nothing if a repair of target is pending. A failed repair fails the store.
func (s *Store) startRepair(target indexKey) {
	if s.isClosing() {
		return
	}
	b, done := &s.backgroundRepairs, make(chan struct{})
	if _, isPending := b.doneChannels.LoadOrStore(target, done); isPending {
		return
	}
	b.pendingCount.Add(1)
	s.workers.Go(func() {
		if b.semaphore <- struct{}{}; !s.isClosing() {
			_, _, _ = s.readCurrent(target.rangeID, target.key, new([]byte), new(storage.Write)) // The next Get returns the error too.
		}
		<-b.semaphore
		b.doneChannels.Delete(target)
		b.pendingCount.Add(-1)
		close(done)
	})
}

// HasPendingRepair reports whether TryGet has started an unfinished repair of any of the keys.
func (s *Store) HasPendingRepair(rangeID topology.RangeID, keys [][]byte) bool {
	return s.backgroundRepairs.pendingCount.Load() > 0 && slices.ContainsFunc(keys, func(key []byte) bool {
		_, isPending := s.backgroundRepairs.doneChannels.Load(indexKey{rangeID, s.getFingerprint(key)})
		return isPending
	})
}

// AwaitRepairs repairs the damaged records of the keys concurrently, and returns when those repairs have ended.
func (s *Store) AwaitRepairs(rangeID topology.RangeID, keys [][]byte) {
	b := &s.backgroundRepairs
	b.verificationMutex.Lock()
	var buffer []byte
	for _, key := range keys {
		_, buffer, _ = s.TryGet(rangeID, key, buffer[:0]) // The next Get returns any other error too.
	}
	b.verificationMutex.Unlock()
	for _, key := range keys {
		if done, isPending := b.doneChannels.Load(indexKey{rangeID, s.getFingerprint(key)}); isPending {
			<-done.(chan struct{})
		}
	}
}
