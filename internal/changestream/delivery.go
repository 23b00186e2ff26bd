package changestream

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func (r *reader) isCurrent(request *nodeRequest) bool { return r.requests[request.getKey()] == request }

// endRequest gives err to the ranges that request still has.
func (r *reader) endRequest(request *nodeRequest, err error) {
	request.cancel()
	delete(r.requests, request.getKey())
	for index := range r.ranges {
		if state := &r.ranges[index]; state.owner == request {
			state.owner, state.lastErr = nil, err
		}
	}
}

func (r *reader) receiveFailure(request *nodeRequest, err error) error {
	if !r.isCurrent(request) {
		return nil
	}
	isPermanent, err := r.recordFailure(request.node, err)
	if isPermanent {
		return err
	}
	for index := range r.ranges {
		// A backlog that was interrupted has still become shorter.
		if r.ranges[index].owner == request && request.backlog.isInProgress() {
			r.ranges[index].failedTickCount = 0
		}
	}
	r.endRequest(request, err)
	return nil
}

func (r *reader) receiveFrame(request *nodeRequest, frame *Frame) (err error) {
	if !r.isCurrent(request) {
		return nil
	}
	if request.isSnapshot {
		err = r.deliverSnapshots(request, frame)
	} else {
		err = r.deliverChanges(request, frame)
	}
	for _, refusal := range frame.Refusals {
		if err == nil && r.ranges[refusal.Range].owner == request {
			request.backlog.hasEnded = true
			err = r.receiveRefusal(request.node, refusal)
		}
	}
	if !slices.ContainsFunc(r.ranges, func(state rangeState) bool { return state.owner == request }) {
		if r.endRequest(request, nil); request.isSnapshot {
			scale := min(targetSnapshotDuration.Seconds()/time.Since(request.startedAt).Seconds(), 8)
			r.snapshotRangeCount = min(max(int(scale*float64(request.rangeCount)), 1), len(r.ranges))
		}
	}
	return err
}

func (r *reader) advanceCursor(rangeID topology.RangeID, cursor RangeCursor) {
	r.cursor.Ranges[rangeID].Advance(cursor)
	state := &r.ranges[rangeID]
	if *state = (rangeState{owner: state.owner, refused: state.refused}); r.options.isCursorOnly {
		state.owner, state.isFinished = nil, true
	}
}

func (r *reader) deliverChanges(request *nodeRequest, frame *Frame) error {
	if err := r.replaceInexactChanges(request, frame, time.Now()); err != nil {
		return err
	}
	changes := slices.DeleteFunc(frame.Changes, func(change Change) bool { return r.ranges[change.Range].owner != request })
	for _, progress := range frame.Progress {
		if r.ranges[progress.Range].owner == request {
			request.backlog.addProgress(progress)
			if r.advanceCursor(progress.Range, progress.RangeCursor); progress.Index == 0 {
				r.provenTimes[progress.Range] = max(r.provenTimes[progress.Range], progress.CompleteTime)
			}
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return callConsumer(r.consumer.AddChanges, changes)
}

func (r *reader) receiveRefusal(node *topology.Node, refusal Refusal) error {
	state := &r.ranges[refusal.Range]
	if state.refused == nil {
		state.refused = refusals{}
	}
	state.owner, state.lastErr, state.refused[node.ID] = nil, newRefusalError(node, refusal), time.Now()
	switch refusal.Cause {
	case Replaced:
		return state.lastErr
	case Gone, GoneInSameEpoch:
		state.isEpochCurrent = state.isEpochCurrent || refusal.Cause == GoneInSameEpoch
		// The search among the possibly many former holders does not prolong the wait.
		if state.gapNodes = append(state.gapNodes, node.ID); r.isHolder(node, refusal.Range) {
			state.gapTickCount, state.hasHomeGap = 0, state.hasHomeGap || node.Site == r.homeSite
		}
	}
	return nil
}

func (r *reader) deliverSnapshots(request *nodeRequest, frame *Frame) error {
	if r.options.isCursorOnly {
		return r.verifySnapshots(frame.Snapshots)
	}
	if len(request.snapshots) == 0 {
		request.snapshots = frame.Snapshots
		return r.beginSnapshot(request)
	}
	opened := request.snapshots[0]
	if state := &r.ranges[opened.Range]; state.owner == request {
		if err := r.deliverRecords(opened.Snapshot, frame); err != nil {
			return err
		}
		if frame.IsSnapshotEnd && state.owner == request {
			state.owner, state.refused = nil, nil
			r.advanceCursor(opened.Range, opened.Cursor)
		}
	}
	if !frame.IsSnapshotEnd {
		return nil
	}
	request.snapshots = request.snapshots[1:]
	return r.beginSnapshot(request)
}

// isGapCheck reports whether the range's snapshot is not for the consumer. An empty incremental snapshot shows that the missing
// entries wrote no selected key, as with the roster entries of an idle range.
func (r *reader) isGapCheck(rangeID topology.RangeID) bool {
	return !r.options.AcceptsSnapshots && r.cursor.Ranges[rangeID].Index != 0
}

func (r *reader) beginSnapshot(request *nodeRequest) error {
	if len(request.snapshots) == 0 || r.isGapCheck(request.snapshots[0].Range) {
		return nil
	}
	return callConsumer(r.consumer.BeginSnapshot, request.snapshots[0].Snapshot)
}

func (r *reader) deliverRecords(snapshot Snapshot, frame *Frame) error {
	if r.isGapCheck(snapshot.Range) {
		if len(frame.Records) == 0 && snapshot.IsIncremental {
			return nil
		}
		return r.confirmGap(snapshot.Range)
	}
	if len(frame.Records) > 0 && r.consumer.AddRecords != nil {
		if err := r.consumer.AddRecords(snapshot.Range, frame.Records); err != nil {
			return err
		}
	}
	if !frame.IsSnapshotEnd {
		return nil
	}
	return callConsumer(r.consumer.EndSnapshot, snapshot)
}

// confirmGap ends the read, unless the reader's site, which retains the most, has yet to answer.
func (r *reader) confirmGap(rangeID topology.RangeID) error {
	state := &r.ranges[rangeID]
	err := fmt.Errorf("%w: range %d was read up to %v", ErrHistoryGone, rangeID, r.cursor.Ranges[rangeID].CompleteTime)
	if state.hasHomeGap {
		return err
	}
	*state = rangeState{failedTickCount: state.failedTickCount, lastErr: err}
	return nil
}
