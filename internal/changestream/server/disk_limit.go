package server

import (
	"errors"
	"net/http"
	"sync"
	"time"
)

// abortTimeout lets a reader that is slow, but not blocked, receive the cause.
const abortTimeout = 500 * time.Millisecond

var errDiskReserve = errors.New("the open snapshots keep store files that the node must free")

// snapshotResponses are those whose open snapshots keep the store from freeing files.
type snapshotResponses struct {
	mutex          sync.Mutex
	availableBytes int64
	// initialAvailableBytes has availableBytes at the start of each response.
	initialAvailableBytes map[*response]int64
}

// addResponse returns a function that the handler calls before it returns.
func (s *snapshotResponses) addResponse(r *response) (removeResponse func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.initialAvailableBytes[r] = s.availableBytes
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.initialAvailableBytes, r)
	}
}

// LimitSnapshots ends the snapshot responses during which the disk's availableBytes have fallen by a quarter and below
// reserveBytes. A node whose disk was already short therefore still serves a backup.
func (s *Server) LimitSnapshots(availableBytes, reserveBytes int64) {
	s.snapshots.mutex.Lock()
	defer s.snapshots.mutex.Unlock()
	s.snapshots.availableBytes = availableBytes
	deadline := time.Now().Add(abortTimeout)
	for r, initialBytes := range s.snapshots.initialAvailableBytes {
		if availableBytes < min(reserveBytes, initialBytes/4*3) && r.abortDeadline.CompareAndSwap(nil, &deadline) {
			s.options.Logger.Warn("ending a snapshot response of the change stream", "error", errDiskReserve, "available_bytes", availableBytes)
			_ = http.NewResponseController(r.writer).SetWriteDeadline(deadline) // After an error, the response's writes fail too.
		}
	}
}
