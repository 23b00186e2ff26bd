package server

import (
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// snapshotFrameBytes bounds the bytes that are scanned for one frame, so a filter that matches nothing still sends frames.
	snapshotFrameBytes = 256 << 10
	// snapshotBytesPerSecond bounds what a node scans for all readers, which leaves its processors and its disk to clients.
	snapshotBytesPerSecond = 200e6
	barrierTimeout         = 3 * time.Second
	barrierPollInterval    = 2 * time.Millisecond
)

// DescribeSnapshot adds to frame a snapshot that was opened after p held.
func (p Proof) DescribeSnapshot(frame *changestream.Frame, opened replica.Snapshot) {
	switch {
	case opened.IsReplaced:
		frame.Refusals = append(frame.Refusals, changestream.Refusal{Range: opened.Range, Cause: changestream.Replaced})
	case opened.Cursor == nil:
		frame.Refusals = append(frame.Refusals, changestream.Refusal{Range: opened.Range, Cause: changestream.Unavailable})
	default:
		frame.Snapshots = append(frame.Snapshots, changestream.OpenedSnapshot{
			Snapshot: changestream.Snapshot{Range: opened.Range, IsIncremental: opened.IsIncremental, Time: convertTime(opened.LatestTime)},
			Cursor:   changestream.RangeCursor{Term: opened.Term, Index: opened.Index, CompleteTime: p.completeTime},
		})
	}
}

// ConvertSnapshotWrite returns the record for a write of opened, without a value that the reader already has.
func ConvertSnapshotWrite(opened replica.Snapshot, write storage.Write) (changestream.Record, error) {
	record, err := changestream.ConvertWrite(write)
	if write.Exists && write.Version <= opened.KnownIndex {
		record.Value, record.Encoding, record.IsUnchanged = nil, storage.PlainString, true
	}
	return record, err
}

// serveSnapshots opens all snapshots before it sends the first, so that their times are close.
func (s *Server) serveSnapshots(r *response) error {
	defer s.snapshots.addResponse(r)()
	proofs := make([]Proof, len(r.request.Cursors))
	for index, cursor := range r.request.Cursors {
		proofs[index] = CreateProof(s.node, cursor.Range)
	}
	deadline := time.Now().Add(barrierTimeout)
	for _, proof := range proofs {
		for isValid, isStored := proof.GetState(); isValid && !isStored && time.Now().Before(deadline); isValid, isStored = proof.GetState() {
			time.Sleep(barrierPollInterval)
		}
	}
	var header changestream.Frame
	var snapshots []replica.Snapshot
	for index, cursor := range r.request.Cursors {
		opened := replica.Snapshot{Range: cursor.Range}
		if _, isStored := proofs[index].GetState(); isStored {
			opened = s.node.OpenSnapshot(cursor.Range, getPosition(cursor.RangeCursor))
		}
		if proofs[index].DescribeSnapshot(&header, opened); opened.Cursor != nil {
			snapshots = append(snapshots, opened)
		}
	}
	err := r.sendFrame(&header, nil)
	records := make([]byte, 0, 2*snapshotFrameBytes)
	for _, opened := range snapshots {
		if err == nil {
			err = s.sendRecords(r, opened, records)
		}
		opened.Cursor.Close()
	}
	return err
}

func (s *Server) sendRecords(r *response, opened replica.Snapshot, records []byte) error {
	for scannedBytes := 0; ; {
		write, isValid, err := opened.Cursor.Next()
		if err != nil {
			return err
		}
		if !isValid {
			return r.sendFrame(&changestream.Frame{IsSnapshotEnd: true}, records)
		}
		if (write.Exists || opened.IsIncremental) && r.selectWrite(&write) {
			record, err := ConvertSnapshotWrite(opened, write)
			if err != nil {
				return err
			}
			records = record.AppendTo(records)
		}
		if scannedBytes += len(write.Key) + len(write.Value) + 16; scannedBytes >= snapshotFrameBytes {
			if err := r.sendFrame(&changestream.Frame{}, records); err != nil {
				return err
			}
			time.Sleep(s.snapshotRate.ReserveN(time.Now(), min(scannedBytes, s.snapshotRate.Burst())).Delay())
			records, scannedBytes = records[:0], 0
		}
	}
}

func getPosition(cursor changestream.RangeCursor) storage.Position {
	return storage.Position{Term: cursor.Term, Index: cursor.Index}
}
