package resp

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// watchRenewer holds a connection's watches, and advances the versions of those whose keys have stayed absent.
// Otherwise the purge of another key's tombstone would raise the range's tombstone floor above them, and abort EXEC.
// Its methods are safe for concurrent use, and a nil watchRenewer has no watches.
type watchRenewer struct {
	server *Server

	mutex sync.Mutex
	// watches only grows until stopRenewals. Its elements are never modified in place.
	watches []command.Watch
	timer   *time.Timer
}

func isAbsentKeyWatch(watch command.Watch) bool { return watch.Digest == 0 }

func (r *watchRenewer) getWatches() []command.Watch {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.watches
}

func (r *watchRenewer) addWatch(watch command.Watch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.watches = append(r.watches, watch); r.timer == nil && isAbsentKeyWatch(watch) {
		r.timer = time.AfterFunc(r.server.options.WatchRenewalInterval, r.renewWatches)
	}
}

// stopRenewals is the last call of the connection.
func (r *watchRenewer) stopRenewals() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.watches = nil; r.timer != nil {
		r.timer.Stop()
	}
}

// renewWatches reads new watches before it checks the old ones at the leader, so no write falls between the two.
func (r *watchRenewer) renewWatches() {
	const protocol = 2
	previous, arguments := r.getWatches(), [][]byte{[]byte("watch")}
	for _, watch := range previous {
		arguments = append(arguments, watch.Key)
	}
	read, readError := command.Parse(protocol, arguments)
	check, checkError := command.ParseTransaction(protocol, previous, nil)
	if readError != nil || checkError != nil { // The watches have ended, or EXEC gets the same error.
		return
	}
	renewed, err := command.ParseWatchReply(arguments[1:], r.executeRequest(read))
	var checkReply []byte
	if err == nil {
		checkReply = r.executeRequest(check)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.watches == nil || bytes.Equal(checkReply, command.AppendNullArray(nil, protocol)) {
		return
	}
	if bytes.Equal(checkReply, command.AppendArrayHeader(nil, 0)) {
		r.watches = slices.Concat(renewed, r.watches[len(renewed):])
	}
	r.timer.Reset(r.server.options.WatchRenewalInterval)
}

// executeRequest returns the reply, or nil once the watches have ended.
func (r *watchRenewer) executeRequest(request *command.Request) []byte {
	if r.getWatches() == nil {
		return nil
	}
	replies := make(chan []byte, 1)
	r.server.backend.Submit(request, func(reply []byte, _ bool) { replies <- reply })
	return <-replies
}
