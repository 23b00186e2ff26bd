package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// A deduplication record counts until an entry deletes it. A leader proposes that once recordRetention has passed on its own
// elapsed clock since it saw the record's entry, so no wall clock is involved. By then no leader accepts an attempt of the call.

const (
	// recordRetention allows for writeTimeout, the drift of the clocks, and a suspension that is too short for the client to detect.
	recordRetention      = protocol.MaxCallDuration + recordSampleInterval
	recordSampleInterval = 15 * time.Second
	// maxRemovalLength bounds the keys of one entry.
	maxRemovalLength = 1024
)

// recordRemovalState is the node-level state of that removal.
type recordRemovalState struct {
	nextSampleAt clock.Instant
	// samples are in the order of their times. Every voter takes them, so that a change of the leader does not restart the retention.
	samples []recordSample
	// scans has at most one element for each range. Only the first is running, if isScanning is set.
	scans      []*recordScan
	isScanning bool
}

// recordSample states that a range's entries up to position were proposed before sampledAt.
type recordSample struct {
	replica   *replica
	position  storage.Position
	sampledAt clock.Instant
}

// recordScan is a pass over the records of a range whose sample has outlasted recordRetention.
type recordScan struct {
	recordSample
	scanPosition uint64
}

func (e *Engine) runRecordRemoval() {
	state := &e.maintenance.recordRemoval
	if e.clock.now >= state.nextSampleAt && e.cluster.SupportsDeduplicationRecords() {
		state.nextSampleAt = e.clock.now.Add(recordSampleInterval)
		for _, r := range e.replicaList {
			if r.voter != nil && r.state.IsLoaded && e.options.Store.CountKeys(r.id) > e.options.Store.CountOrdinaryKeys(r.id) {
				state.samples = append(state.samples, recordSample{r, r.state.Visible, e.clock.now})
			}
		}
	}
	for ; len(state.samples) > 0 && e.clock.reading.GetMinAge(state.samples[0].sampledAt) >= recordRetention; state.samples = state.samples[1:] {
		due := state.samples[0]
		if index := slices.IndexFunc(state.scans, func(scan *recordScan) bool { return scan.replica == due.replica }); index >= 0 {
			state.scans[index].recordSample = due
		} else if due.canRemoveRecords() {
			state.scans = append(state.scans, &recordScan{recordSample: due})
		}
	}
	e.startRecordScan()
}

// canRemoveRecords is false after a recovery that has given the sample's indexes to later entries.
func (s recordSample) canRemoveRecords() bool {
	r := s.replica
	return r.voter != nil && r.voter.canPropose() && r.state.IsLoaded && r.state.LocatePosition(s.position) == lineage.Contained
}

// startRecordScan reads one page after another, so the removal is limited only by the memory of unreleased entries.
func (e *Engine) startRecordScan() {
	state := &e.maintenance.recordRemoval
	if state.isScanning || len(state.scans) == 0 || e.leadership.proposalBytes > e.options.MemoryBytes/8 {
		return
	}
	scan := state.scans[0]
	r, sample, position := scan.replica, scan.recordSample, scan.scanPosition
	stored := indexMark{r, r.generation, r.state.StoredIndex}
	var keys [][]byte
	state.isScanning = true
	e.run(ReadQueue, func() (err error) {
		if keys, position, err = e.options.Store.ScanDeduplicationKeys(r.id, sample.position.Index, position, maxRemovalLength); err != nil {
			return fmt.Errorf("find the deduplication records of range %d: %w", r.id, err)
		}
		return nil
	}, func() {
		if r.isVoting() {
			r.voter.processReady()
		}
		state.isScanning, state.scans, scan.scanPosition = false, state.scans[1:], position
		if sample.canRemoveRecords() && r.voter.proposeRecordRemoval(keys, stored) && position != 0 {
			state.scans = append(state.scans, scan)
		}
		e.startRecordScan()
	})
}

// proposeRecordRemoval deletes keys, which were read from a store that had the entries up to stored. It keeps those that a later
// entry has written. After a result of false, the next sample repeats the scan.
func (v *voter) proposeRecordRemoval(keys [][]byte, stored indexMark) (isDone bool) {
	e := v.replica.engine
	if v.replica.generation != stored.generation || stored.index < v.log.Base.Index {
		return false
	}
	if len(keys) == 0 {
		return true
	}
	isRewritten := map[string]bool{}
	for _, later := range v.log.GetEntriesAfter(stored.index) {
		for index := 0; later.Kind == rangelog.CommandEntry && index < len(later.Writes); index++ {
			if key := later.Writes[index].Key; keyvalue.IsDeduplicationKey(key) {
				isRewritten[string(key)] = true
			}
		}
	}
	if keys = slices.DeleteFunc(keys, func(key []byte) bool { return isRewritten[string(key)] }); len(keys) == 0 {
		return true
	}
	// A pause of this node may have delayed an accepted attempt beyond recordRetention.
	v.expireWaitingProposals()
	v.expireProposals()
	data := rangelog.EncodeRecordRemoval(keys)
	if byteCount := int64(len(data)); !e.isSpaceAmple() && (v.chargeVoters(new(proposal), byteCount, true).Node != 0 || !e.reserveLogSpace(byteCount)) {
		return false
	}
	v.proposeData(data)
	return true
}
