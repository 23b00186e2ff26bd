package logstore

import (
	"iter"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// prefetchingReader replaces the readahead that is disabled on segments.
type prefetchingReader struct {
	file disk.File
	// distance is the number of bytes that are requested beyond each read.
	distance, prefetchedOffset int64
}

func (r *prefetchingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	// One call reads no more than the device's readahead limit.
	for ; r.prefetchedOffset < offset+int64(len(buffer))+r.distance; r.prefetchedOffset += record.ReadChunkBytes / 2 {
		r.file.Advise(disk.Prefetch, r.prefetchedOffset, record.ReadChunkBytes/2)
	}
	return r.file.ReadAt(buffer, offset)
}

// rangeEntry is an entry that replay has read and not applied yet.
type rangeEntry struct {
	rangeID topology.RangeID
	index.Entry
}

// replayedBatch is a sequence of updates that replay applies as a whole.
type replayedBatch struct {
	segmentIndex int // Of the segment that has the updates.
	headers      []record.UpdateHeader
	entries      []rangeEntry
}

func (b *replayedBatch) iterateUpdates() iter.Seq2[*record.UpdateHeader, []rangeEntry] {
	return func(yield func(*record.UpdateHeader, []rangeEntry) bool) {
		entries := b.entries
		for index := 0; index < len(b.headers) && yield(&b.headers[index], entries[:b.headers[index].WriteCount]); index++ {
			entries = entries[b.headers[index].WriteCount:]
		}
	}
}

// readBatch replaces batch by the updates up to the next one that is not continued.
func (s *Store) readBatch(reader *record.Reader, segmentIndex int, batch *replayedBatch) error {
	batch.headers, batch.entries = batch.headers[:0], batch.entries[:0]
	for len(batch.headers) == 0 || batch.headers[len(batch.headers)-1].IsContinued {
		next, err := reader.ReadRecord()
		if err != nil {
			return err
		}
		header, err := next.DecodeUpdate()
		if err != nil {
			return err
		}
		batch.headers = append(batch.headers, header)
		for range header.WriteCount {
			replayed, err := s.readEntry(reader, segmentIndex)
			if err != nil {
				return err
			}
			batch.entries = append(batch.entries, replayed)
		}
	}
	return nil
}

// readEntry reads a write or a move.
func (s *Store) readEntry(reader *record.Reader, segmentIndex int) (result rangeEntry, _ error) {
	offset := reader.Offset
	next, err := reader.ReadRecord()
	if err != nil {
		return result, err
	}
	var write storage.Write
	if result.rangeID = next.GetRangeID(); index.IsMoveRecord(next) {
		err = result.DecodeFrom(next.GetBody())
	} else if err = next.DecodeWrite(&write); err == nil {
		result.Entry = newEntry(s.getFingerprint(write.Key), &write, record.NewLocation(segmentIndex, offset, len(next), write.Exists))
	}
	return result, err
}
