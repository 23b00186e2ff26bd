package logstore

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// SearchRetainedRecords is ReadRecords for the files that MoveAside has kept of the store in directory. They may have
// the last intact copy of a record that the source of the new store needs. It skips whatever it cannot read.
func SearchRetainedRecords(ctx context.Context, directory string, id RecordID) [][]byte {
	for _, retainedPath := range ListRetainedPaths(directory) {
		if found := searchRetainedStore(ctx, retainedPath, id); found != nil {
			return [][]byte{found}
		}
	}
	return nil
}

// isOriginal needs a checksum if the range has had several histories, since that of a retained store is unknown.
func (id RecordID) isOriginal(candidate record.Record) bool {
	var write storage.Write
	return (id.HasOneHistory || id.matchesChecksum(candidate)) && candidate.GetRangeID() == id.Range &&
		candidate.DecodeWrite(&write) == nil && write.Version == id.Version && storage.GetScanPosition(write.Key) == id.ScanPosition
}

// searchRetainedStore tries the checkpoint's location, and then scans the segments, the newest first.
func searchRetainedStore(ctx context.Context, directory string, id RecordID) (found record.Record) {
	var source record.Location
	visitFileRecords(ctx, filepath.Join(directory, checkpointName), 0, func(next record.Record) bool {
		if next.GetKind() == record.PageKind && next.GetRangeID() == id.Range && len(next.GetBody())%index.EntryBytes == 1 {
			for encoded := range slices.Chunk(next.GetBody()[1:], index.EntryBytes) {
				var e index.Entry
				if e.DecodeFrom(encoded) == nil && id.matchesEntry(&e) {
					source = record.Location(e.Location)
				}
			}
		}
		return source == 0
	})
	files, _ := os.ReadDir(directory) // An operator may have deleted it.
	for _, isScan := range []bool{false, true} {
		for _, file := range slices.Backward(files) {
			if parsed, isSegment := parseSegmentName(file.Name()); found != nil || !isSegment || !isScan && parsed.segmentIndex != source.GetSegmentIndex() {
				continue
			}
			visitFileRecords(ctx, filepath.Join(directory, file.Name()), source.GetOffset(), func(next record.Record) bool {
				if id.isOriginal(next) {
					found = slices.Clone(next)
				}
				return isScan && found == nil
			})
		}
		source = 0
	}
	return found
}

// visitFileRecords calls visit for the valid records from offset on, until it returns false. It continues after a
// damaged record whose size is intact.
func visitFileRecords(ctx context.Context, path string, offset int64, visit func(record.Record) bool) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for reader := (record.Reader{File: file, Offset: offset}); ctx.Err() == nil; {
		next, err := reader.ReadRecord()
		if errors.Is(err, record.ErrInvalidRecord) && reader.HasBufferedRecord() {
			size := max(binary.LittleEndian.Uint32(reader.Unread[4:]), 1)
			reader.Unread, reader.Offset = reader.Unread[size:], reader.Offset+int64(size)
		} else if err != nil || !visit(next) {
			return
		}
	}
}
