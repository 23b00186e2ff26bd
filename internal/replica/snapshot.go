package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"leasekv/internal/clock"
	"leasekv/internal/core/field"
	"leasekv/internal/storage"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

const (
	snapshotChunkBytes = 256 << 10
	// snapshotWindowBytes bounds the chunks that were sent to one holder and that it has not stored yet.
	snapshotWindowBytes = 8 << 20
)

// snapshotSender sends snapshots to one holder, one range at a time.
type snapshotSender struct {
	snapshotQueue             []*replica
	transfer                  *snapshotTransfer
	chunkSequence             uint64
	sentBytes, confirmedBytes uint64
	lastConfirmedAt           clock.Instant
}

// snapshotTransfer is a range's state at a visible position. If afterIndex is not zero it holds only the keys
// that changed after that index.
type snapshotTransfer struct {
	replica    *replica
	position   storage.Position
	metadata   []byte
	afterIndex uint64
	cursor     storage.Cursor
	isStarted  bool
	isBusy     bool // Work outside the engine owns the fields above.
}

func (r *replica) queueSnapshot(s *voterStream) {
	r.writeVoterRecord(s, snapshotPendingRecord, r.Log.Base.Term, r.Log.Base.Index)
	s.snapshotQueue = append(s.snapshotQueue, r)
	r.engine.continueSnapshots(s)
}

// continueSnapshots starts the next step of the stream's transfers, unless one is running or the window is full.
func (e *Engine) continueSnapshots(s *voterStream) {
	if s.transfer != nil && s.transfer.isBusy || s.sentBytes-s.confirmedBytes > snapshotWindowBytes {
		return
	}
	for s.transfer == nil && len(s.snapshotQueue) > 0 {
		r := s.snapshotQueue[0]
		s.snapshotQueue = s.snapshotQueue[1:]
		holder := r.findSubscriber(s.peer.id)
		if holder == nil || holder.feed.state != feedAwaitingSnapshot {
			continue
		}
		if r.IsLoaded && r.install == nil {
			e.openTransfer(s, r, holder.feed.storedIndex)
		} else {
			r.writeVoterRecord(s, snapshotPendingRecord, 0, 0)
		}
		holder.stopFeed() // The holder follows again once it has installed the snapshot.
	}
	if t := s.transfer; t != nil && !t.isBusy {
		e.sendChunk(s, t)
	}
}

func (e *Engine) openTransfer(s *voterStream, r *replica, afterIndex uint64) {
	t := &snapshotTransfer{replica: r, position: r.Visible, metadata: r.encodeMetadata(), afterIndex: afterIndex, isBusy: true}
	s.transfer, e.openTransfers = t, append(e.openTransfers, t)
	e.runAfterUpdates(func() (err error) {
		if t.cursor, err = e.options.Store.OpenCursor(r.id, t.afterIndex); err == nil && t.afterIndex != 0 && t.cursor.GetTombstoneFloor() > t.afterIndex {
			t.cursor.Close() // Deletions since afterIndex are no longer known.
			t.afterIndex = 0
			t.cursor, err = e.options.Store.OpenCursor(r.id, 0)
		}
		return err
	}, func() { e.finishTransferStep(s, t, false) })
}

func (e *Engine) finishTransferStep(s *voterStream, t *snapshotTransfer, isComplete bool) {
	t.isBusy = false
	if isComplete || s.transfer != t {
		s.transfer = nil
		e.closeTransfer(t)
	}
	e.continueSnapshots(s)
}

func (e *Engine) closeTransfer(t *snapshotTransfer) {
	e.openTransfers = slices.DeleteFunc(e.openTransfers, func(other *snapshotTransfer) bool { return other == t })
	t.cursor.Close()
}

func (e *Engine) cancelSnapshots(s *voterStream) {
	if t := s.transfer; t != nil && !t.isBusy {
		e.closeTransfer(t)
	}
	s.snapshotQueue, s.transfer = nil, nil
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

func (e *Engine) sendChunk(s *voterStream, t *snapshotTransfer) {
	t.isBusy = true
	s.chunkSequence++
	chunk := binary.AppendUvarint(binary.LittleEndian.AppendUint64([]byte{byte(snapshotChunkMessage)}, s.token), s.chunkSequence)
	var isLast bool
	e.run(ReadQueue, func() (err error) {
		chunk, isLast, err = t.appendChunk(chunk)
		return err
	}, func() {
		if s.transfer == t {
			if s.sentBytes == s.confirmedBytes {
				s.lastConfirmedAt = e.now
			}
			s.sentBytes += uint64(len(chunk))
			e.options.Network.Send(s.peer.id, transport.SnapshotChannel, chunk)
		}
		e.finishTransferStep(s, t, isLast)
	})
}

// appendChunk encodes the header if this is the first chunk, then writes, each after its version. A zero version
// ends the snapshot.
func (t *snapshotTransfer) appendChunk(chunk []byte) (_ []byte, isLast bool, _ error) {
	chunk = wire.AppendUvarints(chunk, uint64(t.replica.id), wire.EncodeBool(!t.isStarted))
	if !t.isStarted {
		t.isStarted = true
		chunk = wire.AppendUvarints(chunk, t.position.Term, t.position.Index, t.afterIndex, t.cursor.GetTombstoneFloor())
		chunk = wire.AppendBytes(chunk, t.metadata)
	}
	for len(chunk) < snapshotChunkBytes {
		write, isValid, err := t.cursor.Next()
		if err != nil {
			return nil, false, fmt.Errorf("read snapshot of range %d: %w", t.replica.id, err)
		}
		if !isValid {
			return append(chunk, 0), true, nil
		}
		chunk = field.AppendWrite(binary.AppendUvarint(chunk, write.Version), &write)
	}
	return chunk, false, nil
}

func (e *Engine) recordSnapshotProgress(s *voterStream, confirmedBytes uint64) {
	if confirmedBytes > s.confirmedBytes && confirmedBytes <= s.sentBytes {
		s.confirmedBytes, s.lastConfirmedAt = confirmedBytes, e.now
		e.continueSnapshots(s)
	}
}

// isSnapshotStalled reports whether a chunk was probably lost, which only a new stream repairs.
func (e *Engine) isSnapshotStalled(s *voterStream) bool {
	return s.sentBytes > s.confirmedBytes && e.now.Sub(s.lastConfirmedAt) > 5*e.timing.Period
}
