package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// GetClockWait returns the time after which ReadLocal will probably serve a request that it has just declined. It
// reports false if the request waits for more than the clock, or could meet the next step of the visibility grid.
// It is safe for concurrent use.
func (e *Engine) GetClockWait(request *command.Request) (delay time.Duration, isBrief bool) {
	if !request.IsReadOnly || request.ClockBound != 0 {
		return 0, false
	}
	return e.GetKeysClockWait(e.locateRequest(request), request.Keys)
}

// GetKeysClockWait is GetClockWait for a read of keys.
func (e *Engine) GetKeysClockWait(rangeID topology.RangeID, keys [][]byte) (delay time.Duration, isBrief bool) {
	r := e.replicas[rangeID].Load()
	if r == nil {
		return 0, false
	}
	v, now := r.view.Load(), e.readVisibilityTime()
	if !v.Lease.IsValid(e.options.Clock.ReadFast().Elapsed) || !now.IsBounded() {
		return 0, false
	}
	var scratch [8]rangelog.KeyHash
	index := v.FindBlocker(rangelog.AppendKeyHashes(scratch[:0], keys), v.VisibleIndex, now).Index
	if index <= v.VisibleIndex || index > min(v.ShowableIndex, v.StoredIndex+uint64(len(v.Entries))) {
		return 0, false
	}
	delay = time.Duration(v.Entries[index-v.StoredIndex-1].VisibleAt - now.Earliest)
	return max(delay, 0), delay < policy.MaxVisibilityGrid/2
}

// RecordRepeatedRead counts a read that has waited for the clock without RepeatLocalRead. The status sums the shards' counts.
func (s EngineSet) RecordRepeatedRead() { s[0].repeatedReadCount.Add(1) }

// RepeatLocalRead returns the reply of ReadLocal after the delay of GetClockWait, or nil. It is safe for concurrent use.
func (e *Engine) RepeatLocalRead(request *command.Request) []byte {
	records := make([]storage.Record, len(request.Keys))
	now, isServed := e.ReadLocal(e.locateRequest(request), request.Keys, records, new([]byte))
	if !isServed || request.WatchesExpiredKey(records) {
		return nil
	}
	reply := request.EvaluateShortRead(records, now)
	if reply != nil {
		e.repeatedReadCount.Add(1)
	}
	return reply
}
