package server

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
	// maxConcurrentOpenCount snapshots share one wait for the engine and the store, whose writes they delay meanwhile.
	maxConcurrentOpenCount = 16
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
	results := make([]replica.Snapshot, len(proofs))
	var openings errgroup.Group
	openings.SetLimit(maxConcurrentOpenCount)
	for index, cursor := range r.request.Cursors {
		results[index].Range = cursor.Range
		if _, isStored := proofs[index].GetState(); isStored {
			openings.Go(func() error {
				results[index] = s.node.OpenSnapshot(cursor.Range, getPosition(cursor.RangeCursor))
				return nil
			})
		}
	}
	_ = openings.Wait() // No opening returns an error.
	var header changestream.Frame
	var snapshots []replica.Snapshot
	for index, opened := range results {
		if proofs[index].DescribeSnapshot(&header, opened); opened.Cursor != nil {
			snapshots = append(snapshots, opened)
		}
	}
	return s.sendSnapshots(r, &header, snapshots)
}

// sendSnapshots closes the cursors of snapshots.
func (s *Server) sendSnapshots(r *response, header *changestream.Frame, snapshots []replica.Snapshot) error {
	err := r.sendFrame(header, nil)
	records, groupSize := make([]byte, 0, 2*snapshotFrameBytes), 1
	if r.request.MergesSnapshots {
		groupSize = max(len(snapshots), 1)
	}
	for group := range slices.Chunk(snapshots, groupSize) {
		if err == nil {
			err = s.sendRecords(r, group, records)
		}
		for _, opened := range group {
			opened.Cursor.Close()
		}
	}
	if errors.Is(err, errDiskReserve) && r.request.MergesSnapshots {
		return r.sendFrame(&changestream.Frame{Refusals: []changestream.Refusal{{Range: snapshots[0].Range, Cause: changestream.DiskShortage}}}, nil)
	}
	return err
}

// sendRecords sends the records of snapshots in the store's order, and then the end of each snapshot.
func (s *Server) sendRecords(r *response, snapshots []replica.Snapshot, records []byte) error {
	merged := s.node.NewMergedCursor()
	for _, opened := range snapshots {
		merged.AddCursor(opened.Cursor)
		if err := r.sendFrame(&changestream.Frame{}, nil); err != nil { // All ranges together can outlast the reader's timeout.
			return err
		}
	}
	var plainValue []byte
	for scannedBytes := 0; ; {
		snapshotIndex, write, isValid, err := merged.Next()
		if err != nil {
			return err
		}
		if !isValid {
			break
		}
		if opened := &snapshots[snapshotIndex]; (write.Exists || opened.IsIncremental) && r.selectWrite(&write) {
			if write.Encoding.IsCompressed() {
				if plainValue, err = s.node.DecompressRecord(opened.Range, &write.Record, plainValue[:0]); err != nil {
					return err
				}
			}
			record, err := ConvertSnapshotWrite(*opened, write)
			if err != nil {
				return err
			}
			records = record.AppendTo(records)
		}
		if scannedBytes += len(write.Key) + len(write.Value) + 16; scannedBytes >= snapshotFrameBytes {
			if r.isAborted() {
				return errDiskReserve
			}
			if err := r.sendFrame(&changestream.Frame{}, records); err != nil {
				return err
			}
			time.Sleep(s.snapshotRate.ReserveN(time.Now(), min(scannedBytes, s.snapshotRate.Burst())).Delay())
			records, scannedBytes = records[:0], 0
		}
	}
	for range snapshots {
		if err := r.sendFrame(&changestream.Frame{IsSnapshotEnd: true}, records); err != nil {
			return err
		}
		records = nil
	}
	return nil
}

func getPosition(cursor changestream.RangeCursor) storage.Position {
	return storage.Position{Term: cursor.Term, Index: cursor.Index}
}
