package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	snapshotChunkBytes = 256 << 10
	// maxStepChunkCount bounds the chunks of one task. Between two tasks, a loaded engine can take several milliseconds.
	maxStepChunkCount = 8
)

// snapshotSender sends snapshots to one holder, one range at a time.
type snapshotSender struct {
	queue                        []*replica
	queuedDeltaCount             int // The prefix of queue of which the holder has an older copy.
	transfer                     *snapshotTransfer
	chunkSequence                uint64
	window                       policy.FlowWindow
	lastConfirmedAt, lastProbeAt clock.Instant
}

// snapshotTransfer is a range's state at a visible position. If afterIndex is not zero it holds only the keys
// that changed after that index.
type snapshotTransfer struct {
	replica    *replica
	position   storage.Position
	metadata   []byte
	afterIndex uint64
	cursor     storage.Cursor
	chunk      message.SnapshotChunk // The latest one.
	isStarted  bool
	isBusy     bool // Work outside the engine owns the fields above.

	initialAvailableBytes int64
	isFillingDisk         bool // With the collected segments that the cursor keeps open.
}

// queueSnapshot puts deltas first: a range whose copy has outlasted the log needs one to become current.
func (r *replica) queueSnapshot(s *voterStream, isDelta bool) {
	r.writeVoterRecord(s, message.SnapshotPending(r.state.Log.Base))
	if isDelta {
		s.snapshots.queue = slices.Insert(s.snapshots.queue, s.snapshots.queuedDeltaCount, r)
		s.snapshots.queuedDeltaCount++
	} else {
		s.snapshots.queue = append(s.snapshots.queue, r)
	}
	r.engine.continueSnapshots(s)
}

// countSendableChunks divides the minimum window among the shards. Their chunks share one queue, in which they must not wait
// until isSnapshotStalled.
func (e *Engine) countSendableChunks(s *voterStream) (chunkCount int) {
	window := s.snapshots.window
	for ; chunkCount < maxStepChunkCount && e.hasWindowCapacity(s, &window) && window.GetUnconfirmedBytes() < window.GetSharedSize(e.options.Shard.Count); chunkCount++ {
		window.SentBytes += snapshotChunkBytes
	}
	return chunkCount
}

// continueSnapshots starts the next step of the stream's transfers, unless one is running or the window is full.
func (e *Engine) continueSnapshots(s *voterStream) {
	chunkCount := e.countSendableChunks(s)
	if s.snapshots.transfer != nil && s.snapshots.transfer.isBusy || chunkCount == 0 {
		return
	}
	for s.snapshots.transfer == nil && len(s.snapshots.queue) > 0 {
		r := s.snapshots.queue[0]
		s.snapshots.queue, s.snapshots.queuedDeltaCount = s.snapshots.queue[1:], max(s.snapshots.queuedDeltaCount-1, 0)
		holder := r.findSubscriber(s.peer.id)
		if holder == nil || holder.feed.state != feedAwaitingSnapshot {
			continue
		}
		if r.state.IsLoaded && r.follower.install == nil {
			e.openTransfer(s, r, holder.feed.storedIndex)
		} else {
			r.writeVoterRecord(s, message.SnapshotPending{})
		}
		holder.stopFeed() // The holder follows again once it has installed the snapshot.
	}
	if t := s.snapshots.transfer; t != nil && !t.isBusy {
		e.sendChunks(s, t, chunkCount)
	}
}

func (e *Engine) openTransfer(s *voterStream, r *replica, afterIndex uint64) {
	t := &snapshotTransfer{replica: r, position: r.state.Visible, metadata: r.encodeMetadata(), afterIndex: afterIndex, isBusy: true}
	s.snapshots.transfer, e.openTransfers = t, append(e.openTransfers, t)
	e.runAfterUpdates(func() (err error) {
		t.cursor, t.afterIndex, err = e.openDeltaCursor(r.id, t.afterIndex)
		return err
	}, func() { e.finishTransferStep(s, t, false) })
}

func (e *Engine) finishTransferStep(s *voterStream, t *snapshotTransfer, isComplete bool) {
	t.isBusy = false
	if isComplete || s.snapshots.transfer != t {
		s.snapshots.transfer = nil
		e.closeTransfer(t)
	}
	e.continueSnapshots(s)
}

func (e *Engine) closeTransfer(t *snapshotTransfer) {
	e.openTransfers = slices.DeleteFunc(e.openTransfers, func(other *snapshotTransfer) bool { return other == t })
	t.cursor.Close()
}

func (e *Engine) cancelSnapshots(s *voterStream) {
	if t := s.snapshots.transfer; t != nil && !t.isBusy {
		e.closeTransfer(t)
	}
	s.snapshots.queue, s.snapshots.queuedDeltaCount, s.snapshots.transfer = nil, 0, nil
}

// Close releases the cursors of unfinished transfers. The Host must have stopped all work.
func (e *Engine) Close() {
	for _, t := range e.openTransfers {
		if t.cursor != nil {
			t.cursor.Close()
		}
	}
	e.openTransfers = nil
}

func (e *Engine) sendChunks(s *voterStream, t *snapshotTransfer, chunkCount int) {
	t.isBusy = true
	s.snapshots.chunkSequence++
	token, sequence, maxCost := s.state.GetToken(), s.snapshots.chunkSequence, uint64(chunkCount)*snapshotChunkBytes
	var payloads [][]byte
	var cost uint64
	var isComplete bool
	e.run(ReadQueue, func() error {
		for ; cost < maxCost && !isComplete; sequence++ {
			t.chunk.Reset(token, sequence)
			err := t.fillChunk()
			if isComplete = t.chunk.IsLast; errors.Is(err, storage.ErrCursorOutdated) {
				t.chunk.Reset(token, sequence+1) // An empty chunk after a gap makes the holder ask again, as after a lost chunk.
				isComplete = true
			} else if err != nil {
				return err
			}
			payloads, cost = append(payloads, t.chunk.AppendTo(nil, t.replica.id)), cost+t.chunk.GetCost()
		}
		return nil
	}, func() {
		if s.snapshots.transfer == t {
			s.snapshots.chunkSequence = t.chunk.Sequence
			if s.snapshots.window.GetUnconfirmedBytes() == 0 {
				s.snapshots.lastConfirmedAt = e.clock.now
			}
			s.snapshots.window.SentBytes += cost
			for _, payload := range payloads {
				e.options.Network.Send(s.peer.id, transport.SnapshotChannel, payload)
			}
		}
		e.finishTransferStep(s, t, isComplete)
	})
}

func (t *snapshotTransfer) fillChunk() error {
	chunk := &t.chunk
	if !t.isStarted {
		t.isStarted = true
		chunk.Position, chunk.AfterIndex, chunk.TombstoneFloor, chunk.Metadata = t.position, t.afterIndex, t.cursor.GetTombstoneFloor(), t.metadata
	}
	for chunk.GetCost() < snapshotChunkBytes && !chunk.IsLast {
		write, isValid, err := t.cursor.Next()
		if err != nil {
			return fmt.Errorf("read snapshot of range %d: %w", t.replica.id, err)
		}
		chunk.IsLast = !isValid
		if isValid {
			chunk.AddWrite(&write)
		}
	}
	return nil
}

func (e *Engine) recordSnapshotProgress(s *voterStream, confirmedBytes uint64) {
	if e.confirmBytes(s, &s.snapshots.window, confirmedBytes) {
		s.snapshots.lastConfirmedAt = e.clock.now
		e.continueSnapshots(s)
	}
}

// probeSnapshotChannel sends an empty chunk while a confirmation is overdue. If the last chunks were lost, only the gap
// before a further one makes the holder ask again.
func (e *Engine) probeSnapshotChannel(s *voterStream) {
	isOverdue := s.snapshots.window.GetUnconfirmedBytes() > 0 && e.clock.now.Sub(max(s.snapshots.lastConfirmedAt, s.snapshots.lastProbeAt)) > s.roundTrip+e.timing.GetSilenceTimeout()
	if !isOverdue || s.snapshots.transfer != nil && s.snapshots.transfer.isBusy {
		return
	}
	s.snapshots.chunkSequence++
	probe := &message.SnapshotChunk{Token: s.state.GetToken(), Sequence: s.snapshots.chunkSequence}
	s.snapshots.window.SentBytes += probe.GetCost()
	s.snapshots.lastProbeAt = e.clock.now
	e.options.Network.Send(s.peer.id, transport.SnapshotChannel, probe.AppendTo(nil, e.options.Shard.GetFirstRange()))
}

// isSnapshotStalled reports whether a chunk was probably lost, which only a new stream repairs, or the transfer must end.
func (e *Engine) isSnapshotStalled(s *voterStream) bool {
	return s.snapshots.window.GetUnconfirmedBytes() > 0 && e.clock.now.Sub(s.snapshots.lastConfirmedAt) > 5*e.timing.Period || s.snapshots.transfer != nil && s.snapshots.transfer.isFillingDisk
}
