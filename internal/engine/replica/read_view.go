package replica

import (
	"errors"
	"fmt"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

func (r *replica) publishView() {
	if !r.state.IsLoaded || r.follower.install != nil {
		if r.view.Load().Generation != 0 {
			r.view.Store(&lease.View{})
		}
		return
	}
	r.view.Store(lease.BuildView(&r.state, r.lease, r.promises.Postponement, r.generation))
}

// recordGetter is storage.Store.TryGet or storage.Store.GetCached.
type recordGetter func(store storage.Store, rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error)

// loadRecords reads the keys as of visibleIndex. It fails if the store has moved past that index meanwhile, or if
// *buffer grows large: only the engine bounds the number of concurrent large reads. At a damaged record it fails,
// unless shouldAwaitRepair is set and returns true.
func (r *replica) loadRecords(getRecord recordGetter, v *lease.View, visibleIndex uint64, keys [][]byte, hashes []rangelog.KeyHash, records []storage.Record, buffer *[]byte, shouldAwaitRepair func() bool) bool {
	unstored := v.Entries[:visibleIndex-v.StoredIndex]
	for index, key := range keys {
		var logged *storage.Record
		if len(unstored) > 0 {
			if logged = rangelog.FindRecord(unstored, key, hashes[index]); logged != nil && !logged.Encoding.IsCompressed() {
				records[index] = *logged
				continue
			}
		}
		if len(*buffer) > command.MaxValueSize {
			return false
		}
		err := r.loadPlainRecord(getRecord, v, visibleIndex, key, logged, &records[index], buffer)
		if shouldAwaitRepair != nil && errors.Is(err, storage.ErrRepairPending) && shouldAwaitRepair() {
			err = r.loadPlainRecord(storage.Store.Get, v, visibleIndex, key, logged, &records[index], buffer)
		}
		if err != nil {
			if !errors.Is(err, storage.ErrRepairPending) && !errors.Is(err, storage.ErrNotCached) && !errors.Is(err, errDictionariesChanged) {
				r.engine.options.Host.Fail(fmt.Errorf("read from range %d: %w", r.id, err))
			}
			return false
		}
		if records[index].Version > visibleIndex {
			return false
		}
	}
	return r.view.Load().Generation == v.Generation
}

// loadPlainRecord sets *record to logged, or if that is nil to the stored record of key. It decompresses one that is visible.
func (r *replica) loadPlainRecord(getRecord recordGetter, v *lease.View, visibleIndex uint64, key []byte, logged, record *storage.Record, buffer *[]byte) (err error) {
	start := len(*buffer)
	if logged != nil {
		*record = *logged
	} else {
		*record, *buffer, err = getRecord(r.engine.options.Store, r.id, key, *buffer)
	}
	if err == nil && record.Encoding.IsCompressed() && record.Version <= visibleIndex {
		*buffer, err = r.decompressRecord(getRecord, v, visibleIndex, record, (*buffer)[:start])
	}
	return err
}

// ReadLocal implements rule R4 for a read that needs no waiting. It is safe for concurrent use, takes no lock,
// and does not allocate for up to eight keys. The interval is the time against which deadlines are evaluated.
func (e *Engine) ReadLocal(rangeID topology.RangeID, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	return e.readUnderLease(storage.Store.TryGet, rangeID, keys, records, buffer)
}

// ReadCached is ReadLocal, but also declines a read that would wait for the disk, and then reports needsDisk.
func (e *Engine) ReadCached(rangeID topology.RangeID, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed, needsDisk bool) {
	getCached := func(store storage.Store, rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
		record, buffer, err := store.GetCached(rangeID, key, buffer)
		needsDisk = err != nil
		return record, buffer, err
	}
	now, isServed = e.readUnderLease(getCached, rangeID, keys, records, buffer)
	return now, isServed, needsDisk
}

func (e *Engine) readUnderLease(getRecord recordGetter, rangeID topology.RangeID, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	r := e.replicas[rangeID].Load()
	if r == nil {
		return clock.Unbounded, false
	}
	var reading clock.Reading
	v := lease.LoadLeasedView(&r.view, e.options.Clock, &reading)
	times := e.clock.quorum.GetTimes(&reading)
	now := times.Expiry
	if v == nil {
		return now, false
	}
	visibleIndex := v.VisibleIndex
	var scratch [8]rangelog.KeyHash
	hashes := scratch[:0]
	if len(v.Entries) > 0 || !v.Intents.IsEmpty() {
		hashes, visibleIndex = rangelog.AppendKeyHashes(hashes, keys), v.GetVisibleIndex(times.Visibility)
		if v.FindBlocker(hashes, visibleIndex, times.Visibility).Index != 0 {
			// ReadFast widens the quorum estimate by its ElapsedError, which must not be what makes a read wait.
			exactTime := e.readVisibilityTime()
			if visibleIndex = v.GetVisibleIndex(exactTime); v.FindBlocker(hashes, visibleIndex, exactTime).Index != 0 {
				return now, false
			}
		}
	}
	if !r.loadRecords(getRecord, v, visibleIndex, keys, hashes, records, buffer, nil) {
		return now, false
	}
	undecided, _ := e.finishRecords(v, visibleIndex, e.getReadTime(v, now), keys, records)
	if undecided != nil {
		return now, false
	}
	r.sampleRead(reading.Elapsed, keys)
	return now, true
}

// PrefetchViewPointers loads what PrefetchViews reads into the processor's cache. It is safe for concurrent use.
func (s EngineSet) PrefetchViewPointers(rangeIDs []topology.RangeID) {
	for _, id := range rangeIDs {
		cpucache.PrefetchStart(s.GetEngine(id).replicas[id].Load())
	}
}

// PrefetchViews loads the views that ReadLocal will read into the processor's cache, so that the misses overlap.
// It is safe for concurrent use.
func (s EngineSet) PrefetchViews(rangeIDs []topology.RangeID) {
	for _, id := range rangeIDs {
		if r := s.GetEngine(id).replicas[id].Load(); r != nil {
			cpucache.Prefetch(r.view.Load())
		}
	}
}
