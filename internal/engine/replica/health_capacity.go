package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// maxValueGrowthBytes lets a flag or a counter become longer on a full disk.
const maxValueGrowthBytes = 256

// capacityState tracks the exhausted resource for which the leader refuses writes that increase the stored size.
type capacityState struct {
	exhaustedResource    capacity.Resource
	maxLogGrowthBytes    int64         // Zero if there is no limit.
	lastExhaustionAt     clock.Instant // When a holder last reported one.
	isStoragePaused      bool
	spaceReportsExpireAt clock.Instant
	// The ledger's unlogged bytes include the log writer's logBacklogBytes, and the reservedLogBytes of entries that are not queued yet.
	logBacklogBytes, reservedLogBytes int64
	// queuedChunkCount snapshot chunks wait for the store, which last took one or had none at lastChunkProgressAt.
	queuedChunkCount    int
	lastChunkProgressAt clock.Instant
}

// holderCapacity is what followed a holder's last report.
type holderCapacity struct {
	exhaustedResource capacity.Resource
	isNearPause       bool
	space             spaceReport
}

// SetCapacity tells the engine which resource is exhausted, if any, and how much of the disk is available.
func (e *Engine) SetCapacity(exhausted capacity.Resource, availableDiskBytes int64) {
	// The log holds two checkpoint intervals, in files of up to twice their size.
	e.capacity.exhaustedResource, e.capacity.maxLogGrowthBytes = exhausted, max(availableDiskBytes/8, 1<<20)
	for _, t := range e.openTransfers {
		// A node whose disk was already short still sends snapshots, as the addition of nodes requires.
		t.initialAvailableBytes = cmp.Or(t.initialAvailableBytes, availableDiskBytes)
		t.isFillingDisk = exhausted == capacity.Disk|capacity.NearPauseFlag && availableDiskBytes < t.initialAvailableBytes/4*3
	}
}

// SetStoragePaused tells the engine whether the store waits for capacity. Meanwhile its voters take only the appends that
// cannot commit without them, because a backlog would need more capacity than the end of the shortage provides.
func (e *Engine) SetStoragePaused(isPaused bool) {
	if isPaused != e.capacity.isStoragePaused {
		e.capacity.isStoragePaused = isPaused
		e.handlePeerChange(e.self) // Its health may be impaired already.
	}
}

// getCheckpointInterval is short while refused writes may wait for the space of the Raft logs.
func (e *Engine) getCheckpointInterval() time.Duration {
	if e.options.DiskLedger.IsWithinMargin() {
		return min(e.options.CheckpointInterval, e.timing.Period/2)
	}
	return e.options.CheckpointInterval
}

// getCheckpointBytes returns the stored bytes after which the Raft logs are compacted.
func (e *Engine) getCheckpointBytes() int64 {
	if e.capacity.maxLogGrowthBytes == 0 {
		return e.options.MemoryBytes / 16
	}
	return min(e.options.MemoryBytes/16, e.capacity.maxLogGrowthBytes)
}

func (e *Engine) receiveExhaustion(s *voterStream, exhausted message.Exhaustion) {
	reported := capacity.Resource(exhausted)
	s.capacity.exhaustedResource, s.capacity.isNearPause, e.capacity.lastExhaustionAt = reported&^capacity.NearPauseFlag, reported&capacity.NearPauseFlag != 0, e.clock.now
}

func (e *Engine) isExhausted(s *voterStream) bool {
	return s.capacity.exhaustedResource != capacity.None && e.clock.now.Sub(s.lastRequestAt) <= e.timing.Period
}

// areVotersNearPause reports whether further growth would pause over a third of the voters, and so the deletes too.
func (r *replica) areVotersNearPause() bool {
	voterCount := 0
	for _, id := range r.getVoters() {
		if holder := r.findSubscriber(id); holder != nil && holder.stream.capacity.isNearPause && r.engine.isExhausted(holder.stream) {
			voterCount++
		}
	}
	return 3*voterCount > len(r.getVoters())
}

// findExhaustedHolder returns one of the exhausted holders if they are over a third of the range's voters, or of its
// holders. Fewer do not stop the cluster's growth: each of them stops storing instead.
func (r *replica) findExhaustedHolder() (exhausted *voterStream) {
	e := r.engine
	if e.capacity.lastExhaustionAt == 0 || e.clock.now.Sub(e.capacity.lastExhaustionAt) > e.timing.Period {
		return nil
	}
	var holderCount, voterCount int
	voters := r.getVoters()
	for index := range r.subscribers {
		s := r.subscribers[index].stream
		if !e.isExhausted(s) {
			continue
		}
		if holderCount++; slices.Contains(voters, s.peer.id) {
			voterCount++
		}
		if exhausted == nil || exhausted.capacity.exhaustedResource == capacity.IndexMemory { // The other resources refuse more.
			exhausted = s
		}
	}
	if 3*voterCount <= len(voters) && 3*holderCount <= max(len(r.subscribers), len(e.cluster.Sites)) {
		return nil
	}
	return exhausted
}

// needsRecords reports whether the leader reads the keys of the request before it evaluates it.
func (v *voter) needsRecords(request *command.Request) bool {
	return !request.IsBlind || v.replica.findExhaustedHolder() != nil
}

// limitGrowth replaces an outcome that adds data, while the holders have no capacity for it, by an error. The error is an
// entry of the log, so every copy of a resent request gets it.
func (v *voter) limitGrowth(request *command.Request, records []storage.Record, outcome *command.Outcome, when *rangelog.Schedule) {
	e, s := v.replica.engine, v.replica.findExhaustedHolder()
	if s == nil || isMembershipWrite(request) {
		return
	}
	maxGrowthBytes, isIndexShortage, countsNewRecord := maxValueGrowthBytes, s.capacity.exhaustedResource == capacity.IndexMemory, false
	if v.replica.areVotersNearPause() {
		countsNewRecord = isIndexShortage && request.CreatesRecord(records, *outcome)
		request, maxGrowthBytes = &command.Request{Keys: request.Keys}, 0 // Without its operations, the id-keys of ONCE count too.
	}
	keyCount, valueBytes := request.GetGrowth(records, *outcome)
	var refusal []byte
	switch {
	case keyCount > 0 || valueBytes > maxGrowthBytes && !isIndexShortage:
		refusal = command.EncodeOutOfCapacity(fmt.Sprintf(
			"the command would add data, but node %s is out of %v; deletes and overwrites are accepted", e.getNodeName(s.peer.id), s.capacity.exhaustedResource))
	case keyCount == 0 && countsNewRecord: // A paused store could not apply the removal of the records.
		refusal = []byte(protocol.ReplyNoSpaceForRecord)
	default:
		return
	}
	e.counters.GrowthRefusalCount++
	*outcome, *when = command.Outcome{Reply: refusal}, rangelog.Schedule{}
}

// limitCompressedGrowth is limitGrowth for the stored sizes, after compressWrites. Values of one kind compress slightly differently,
// so they may also grow by a sixteenth of their plain size. An urgent write is exempt, since its rate is limited.
func (v *voter) limitCompressedGrowth(p *proposal, records []storage.Record, outcome *command.Outcome, when *rangelog.Schedule) {
	e, s := v.replica.engine, v.replica.findExhaustedHolder()
	if s == nil || s.capacity.exhaustedResource == capacity.IndexMemory || p.isUrgent || isMembershipWrite(p.request) {
		return
	}
	storedRecords, maxGrowthBytes := slices.Clone(records), maxValueGrowthBytes
	for index, record := range records {
		if record.CompressedSize > 0 {
			storedRecords[index].Value = record.Value[:min(int(record.CompressedSize), len(record.Value))]
			maxGrowthBytes += len(record.Value) / 16
		}
	}
	if _, storedBytes := p.request.GetGrowth(storedRecords, *outcome); storedBytes > maxGrowthBytes {
		e.counters.GrowthRefusalCount++
		*outcome, *when = command.Outcome{Reply: command.EncodeOutOfCapacity(fmt.Sprintf(
			"the new values would take %d more bytes after compression, but node %s is out of %v; deletes are accepted",
			storedBytes, e.getNodeName(s.peer.id), s.capacity.exhaustedResource))}, rangelog.Schedule{}
	}
}
