package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/changestream"
	changeserver "github.com/leasekv/leasekv/internal/changestream/server"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// changeHistoryBytes is small, so that readers of the change stream fall behind it.
const changeHistoryBytes = 4 << 10

// changeReader follows one range at random holders, and compares what it reads with what the stores have applied.
type changeReader struct {
	*simulation
	changestream.Progress
	source        *process
	follower      *changeserver.Follower // Nil while a snapshot is pending.
	needsSnapshot bool
}

func formatUser(operationID int64) string { return fmt.Sprint("user-", operationID) }

// convertToSimulationTime returns the start of the millisecond.
func convertToSimulationTime(t changestream.Time) time.Duration {
	return time.Duration(t.ConvertToTime().UnixNano() - wallEpoch)
}

func (s *simulation) startChangeReaders() {
	for _, target := range s.slots[:min(s.rangeCount, s.slotCount)] {
		reader := &changeReader{simulation: s, Progress: changestream.Progress{Range: target.rangeID}, needsSnapshot: true}
		s.changeReaders = append(s.changeReaders, reader)
		reader.runStep()
	}
}

// waitForChangeReaders requires that every reader completes a cut at the present.
func (s *simulation) waitForChangeReaders() {
	s.restoreClockMajority()
	targetTime := s.now
	s.waitUntil("stalled-stream", s.getConvergenceTimeout(), func() string {
		for _, r := range s.changeReaders {
			if convertToSimulationTime(r.CompleteTime) < targetTime && !s.hasWrongClocks {
				return fmt.Sprintf("the reader of the change stream is at %+v", r.Progress)
			}
		}
		return ""
	})
}

// runStep repeats itself until the end of the run.
func (r *changeReader) runStep() {
	isInterrupted := !r.areClientsStopped && r.drawChance(0.03)
	r.schedule(r.drawDuration(0, chooseValue(isInterrupted, 3*r.leasePeriod, r.leasePeriod/8)), r.runStep)
	switch {
	case r.source == nil || !r.source.isRunning() || isInterrupted && r.follower != nil:
		r.selectSource()
	case r.follower != nil:
		r.readRound()
	}
}

func (r *changeReader) selectSource() {
	r.source, r.follower = drawElement(r.random, r.nodes...).process, nil
	switch {
	case r.source == nil || !slices.Contains(r.source.cluster.GetHolders(r.source.node.site, r.Range), r.source.node.id):
		r.source = nil
	case r.needsSnapshot:
		r.awaitProof(r.source, changeserver.CreateProof(r.source.engine, r.Range))
	default:
		r.follower = newChangeFollower(r.source, r.Progress)
	}
}

func newChangeFollower(source *process, cursor changestream.Progress) *changeserver.Follower {
	follower := changeserver.NewFollower(source.engine, source.changes, []changestream.Progress{cursor}, func(write *storage.Write) bool {
		return !keyvalue.IsDeduplicationKey(write.Key)
	})
	follower.MarksInexactTimes = true
	return follower
}

// listKeys returns the keys of the range whose history is checked.
func (r *changeReader) listKeys() (keys []*keyHistory) {
	for _, target := range r.slots {
		for index := range target.keys {
			if target.rangeID == r.Range && !r.isHistoryIgnored {
				keys = append(keys, &target.keys[index])
			}
		}
	}
	return keys
}

func (r *changeReader) readRound() {
	r.follower.StartRound(r.drawChance(0.7))
	for isRoundEnd := false; !isRoundEnd; {
		frame, isEnd, err := r.follower.ReadFrame()
		r.requireNoError(err)
		previous := r.RangeCursor
		for _, progress := range frame.Progress {
			r.advanceCursor(progress.RangeCursor)
		}
		r.checkChanges(previous, frame.Changes)
		r.receiveRefusals(frame)
		isRoundEnd = isEnd
	}
}

func (r *changeReader) receiveRefusals(frame *changestream.Frame) {
	for _, refusal := range frame.Refusals {
		r.tracef("node %d refuses the reader at %+v with cause %d", r.source.node.id, r.Progress, refusal.Cause)
		switch refusal.Cause {
		case changestream.Gone:
			r.result.Counts["stream gap"]++
			r.needsSnapshot = r.drawChance(0.5)
		case changestream.Replaced:
			if r.result.Counts["replaced stream"]++; !r.hasLostWrites {
				r.failf("false-conflict", "node %d reports that %+v is not in its history, though no write was lost", r.source.node.id, r.Progress)
			}
			r.RangeCursor = changestream.RangeCursor{}
		}
		r.source, r.follower = nil, nil
	}
}

// advanceCursor requires that the cursor follows every write that was visible by its complete time.
func (r *changeReader) advanceCursor(next changestream.RangeCursor) {
	r.Advance(next)
	completeAt := convertToSimulationTime(r.CompleteTime + 1)
	if r.hasWrongClocks {
		return
	}
	if completeAt > r.now {
		r.failf("incomplete-cut", "node %d completes a cut at %v, which is in the future", r.source.node.id, completeAt)
	}
	for _, key := range r.listKeys() {
		for _, write := range key.writes {
			if write.version > r.Index && write.appliedAt < completeAt {
				r.failf("incomplete-cut", "node %d completes a cut at %v and index %d without %s: %+v", r.source.node.id, completeAt, r.Index, key.name, write)
			}
		}
	}
}

func (r *changeReader) checkRecord(record changestream.Record, expected appliedWrite) {
	if record.Exists != expected.exists || int64(record.ExpiresAt) != expected.expiresAt ||
		!record.IsUnchanged && r.parseValue(storage.Record{Value: record.Value, Exists: record.Exists}) != expected.value {
		r.failf("wrong-change", "node %d sends %+v for %s, expected %+v", r.source.node.id, record, record.Key, expected)
	}
}

// checkChanges requires that changes are exactly the applied writes between previous and the cursor, in order.
func (r *changeReader) checkChanges(previous changestream.RangeCursor, changes []changestream.Change) {
	minTime := previous.CompleteTime + 1
	for _, change := range changes {
		if r.result.Counts["streamed change"]++; change.Time < minTime {
			r.failf("inconsistent-cut", "node %d sends %+v, expected a time of at least %v", r.source.node.id, change, minTime)
		}
		minTime = change.Time
		r.checkStreamedDocument(change.Key, change.Value, change.Exists)
	}
	if previous.Index == r.Index && len(changes) == 0 {
		return
	}
	for _, key := range r.listKeys() {
		expected := key.findWrite(r.Index)
		for _, change := range slices.Backward(changes) {
			if string(change.Key) != string(key.name) {
				continue
			}
			if change.Index != expected.version {
				r.failf("stream-gap", "node %d sends %s at index %d, expected %+v", r.source.node.id, key.name, change.Index, expected)
			}
			r.checkRecord(change.Record, expected)
			preceding := key.findWrite(change.Index - 1)
			r.checkStamp(change, preceding, expected)
			expected = preceding
		}
		if expected.version > previous.Index {
			r.failf("stream-gap", "node %d omits %s between the indexes %d and %d: %+v", r.source.node.id, key.name, previous.Index, r.Index, expected)
		}
	}
}

// checkStamp requires that a change's time lies within its command, which makes each cut consistent across ranges.
// No cut includes a change with an inexact time.
func (r *changeReader) checkStamp(change changestream.Change, preceding, write appliedWrite) {
	target := r.slots[slices.IndexFunc(r.slots, func(target *slot) bool { return target.id == topology.HashSlot(change.Key) })]
	id := findWriter(int(change.Key[len(change.Key)-1]-'a'), preceding, write)
	index := slices.IndexFunc(target.operations, func(op *operation) bool { return op.id == id })
	if index < 0 {
		return
	}
	op, stampedAt, visibleAt := target.operations[index], convertToSimulationTime(change.Time), write.appliedAt
	if change.User != formatUser(id) {
		r.failf("wrong-change", "%v has the user %q", op, change.User)
	}
	if op.outcome == succeeded {
		visibleAt = min(visibleAt, op.returnedAt)
	}
	r.result.Counts[chooseValue(change.IsTimeInexact, "inexact change time", "exact change time")]++
	if !r.hasWrongClocks && (stampedAt > visibleAt || stampedAt < op.calledAt && !change.IsTimeInexact) {
		r.failf("inconsistent-cut", "%v, which is visible at %v, has the time %v", op, visibleAt, stampedAt)
	}
}

func (r *changeReader) awaitProof(source *process, proof changeserver.Proof) {
	switch isValid, isStored := proof.GetState(); {
	case r.source != source:
	case !isValid:
		r.source = nil
	case !isStored:
		r.schedule(r.leasePeriod/50, func() { r.awaitProof(source, proof) })
	default:
		source.callEngine(localSource, func() {
			source.engine.GetEngine(r.Range).OpenSnapshot(r.Range, storage.Position{Term: r.Term, Index: r.Index}, func(opened replica.Snapshot) { r.readSnapshot(source, opened, proof) })
		})
	}
}

func (r *changeReader) readSnapshot(source *process, opened replica.Snapshot, proof changeserver.Proof) {
	var frame changestream.Frame
	proof.DescribeSnapshot(&frame, opened)
	if r.receiveRefusals(&frame); opened.Cursor == nil {
		return
	}
	defer opened.Cursor.Close()
	r.result.Counts[chooseValue(opened.IsIncremental, "incremental stream snapshot", "whole stream snapshot")]++
	records := map[string]changestream.Record{}
	for write, isValid, err := opened.Cursor.Next(); isValid || err != nil; write, isValid, err = opened.Cursor.Next() {
		r.requireNoError(err)
		if r.checkSnapshotDocument(source, r.Range, write); r.keysByName[string(write.Key)] != nil {
			write.Value = slices.Clone(write.Value)
			records[string(write.Key)], err = changeserver.ConvertSnapshotWrite(opened, write)
			r.requireNoError(err)
		}
	}
	for _, key := range r.listKeys() {
		expected := key.findWrite(opened.Index)
		record, isListed := records[string(key.name)]
		if isOmitted := !isListed && opened.IsIncremental; (isOmitted || record.IsUnchanged) && expected.version > r.Index {
			r.failf("stream-gap", "node %d omits %s from a snapshot after index %d: %+v", r.source.node.id, key.name, r.Index, expected)
		} else if !isOmitted {
			r.checkRecord(record, expected)
		}
	}
	r.advanceCursor(frame.Snapshots[0].Cursor)
	r.source, r.needsSnapshot = nil, false
}
