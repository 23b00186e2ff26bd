package logstore

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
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
func (id RecordID) isOriginal(candidate record) bool {
	var write storage.Write
	return (id.HasOneHistory || id.matchesChecksum(candidate)) && candidate.getRangeID() == id.Range &&
		candidate.decodeWrite(&write) == nil && write.Version == id.Version && storage.GetScanPosition(write.Key) == id.ScanPosition
}

// searchRetainedStore tries the checkpoint's location, and then scans the segments, the newest first.
func searchRetainedStore(ctx context.Context, directory string, id RecordID) (found record) {
	var source location
	visitFileRecords(ctx, filepath.Join(directory, checkpointName), 0, func(next record) bool {
		if next.getKind() == pageKind && next.getRangeID() == id.Range && len(next.getBody())%entryBytes == 1 {
			for encoded := range slices.Chunk(next.getBody()[1:], entryBytes) {
				if e, err := decodeEntry(encoded); err == nil && id.matchesEntry(&e) {
					source = location(e.location)
				}
			}
		}
		return source == 0
	})
	files, _ := os.ReadDir(directory) // An operator may have deleted it.
	for _, isScan := range []bool{false, true} {
		for _, file := range slices.Backward(files) {
			if parsed, isSegment := parseSegmentName(file.Name()); found != nil || !isSegment || !isScan && parsed.segmentIndex != source.getSegmentIndex() {
				continue
			}
			visitFileRecords(ctx, filepath.Join(directory, file.Name()), source.getOffset(), func(next record) bool {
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
func visitFileRecords(ctx context.Context, path string, offset int64, visit func(record) bool) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for reader := (recordReader{file: file, offset: offset}); ctx.Err() == nil; {
		next, err := reader.readRecord()
		if errors.Is(err, errInvalidRecord) && reader.hasBufferedRecord() {
			size := max(binary.LittleEndian.Uint32(reader.unread[4:]), 1)
			reader.unread, reader.offset = reader.unread[size:], reader.offset+int64(size)
		} else if err != nil || !visit(next) {
			return
		}
	}
}
