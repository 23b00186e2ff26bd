package changelog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// A site that leaves a keyspace must not keep its history. Readers locate the other records by their offsets, so each erased
// record is overwritten with padding of the same size.

// erasureNameFormat has the first range of an Erasure. The empty file saves the search of the archive after a restart.
const erasureNameFormat = "erased-%d"

// Erasure selects the ranges from Start up to, and not including, End.
type Erasure struct {
	Start, End topology.RangeID
	// MayHaveDictionaries is set if the node has had a copy of those ranges. A record of theirs proves that too.
	MayHaveDictionaries bool
}

func (e Erasure) hasRange(id topology.RangeID) bool { return id >= e.Start && id < e.End }

// SetRangeFilter makes the log drop the records of a range while isRetained, which must not block, reports false. It precedes the first Append.
func (l *Log) SetRangeFilter(isRetained func(topology.RangeID) bool) { l.isRangeRetained = isRetained }

// EraseRanges removes the records of ranges that the filter drops, from the memory and the files. It requires an archive.
// The retained dictionaries have parts of values, so it deletes those of these ranges, and those whose range is unknown.
func (l *Log) EraseRanges(ctx context.Context, erasure Erasure) error {
	a := l.archive
	markerPath := a.getErasurePath(erasure.Start)
	if _, err := os.Stat(markerPath); err == nil {
		return nil
	}
	hasRecord := l.eraseBlocks(erasure)
	a.mutex.Lock()
	files := slices.Clone(a.files)
	a.mutex.Unlock()
	for index, file := range files {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		isChanged, err := l.eraseFile(file, erasure, index == len(files)-1)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		hasRecord = hasRecord || isChanged
	}
	if err := a.deleteDictionaries(func(file dictionaryFile) bool {
		return erasure.hasRange(file.rangeID) || file.rangeID == unknownRange && (hasRecord || erasure.MayHaveDictionaries)
	}); err != nil {
		return err
	}
	if err := os.WriteFile(markerPath, nil, disk.PrivateFileMode); !errors.Is(err, fs.ErrNotExist) { // The directory exists only after a reader's request.
		return err
	}
	return nil
}

// ResetErasure follows the return of the ranges of an Erasure with start, whose next EraseRanges must search the files again.
func (l *Log) ResetErasure(start topology.RangeID) error {
	return os.RemoveAll(l.archive.getErasurePath(start))
}

func (a *Archive) getErasurePath(start topology.RangeID) string {
	return filepath.Join(a.path, fmt.Sprintf(erasureNameFormat, start))
}

func (l *Log) eraseBlocks(erasure Erasure) (isChanged bool) {
	for offset := int64(-1); ; { // One block at a time, so that no Append waits long.
		l.appendMutex.Lock()
		l.mutex.Lock()
		index := slices.IndexFunc(l.blocks, func(b block) bool { return b.offset > offset })
		if index >= 0 {
			offset, isChanged = l.blocks[index].offset, erasure.eraseRecords(l.blocks[index].records) || isChanged
		}
		l.mutex.Unlock()
		l.appendMutex.Unlock()
		if index < 0 {
			return isChanged
		}
	}
}

// eraseFile keeps the file's modification time, by which it expires.
func (l *Log) eraseFile(target blockFile, erasure Erasure, mayGrow bool) (isChanged bool, err error) {
	path := l.archive.getBlockPath(target.blockStart)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if isChanged, err = l.rewriteFile(file, erasure, mayGrow); !isChanged || err != nil {
		return isChanged, err
	}
	return true, errors.Join(file.Sync(), os.Chtimes(path, time.Time{}, target.modifiedAt))
}

// rewriteFile also clears a damaged part, whose records it cannot tell apart.
func (l *Log) rewriteFile(file *os.File, erasure Erasure, mayGrow bool) (isChanged bool, _ error) {
	if mayGrow {
		l.appendMutex.Lock()
		defer l.appendMutex.Unlock()
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return false, err
	}
	for rest := content; len(rest) > 0; {
		chunk, next, isValid := l.archive.readChunk(rest)
		if !isValid {
			isChanged = isChanged || slices.Max(rest) != 0
			clear(rest)
			break
		}
		if erasure.eraseRecords(chunk) {
			binary.LittleEndian.PutUint64(rest, xxh3.HashSeed(chunk, l.archive.checksumSeed))
			isChanged = true
		}
		rest = next
	}
	if !isChanged {
		return false, nil
	}
	l.archive.contentMutex.Lock()
	defer l.archive.contentMutex.Unlock()
	_, err = file.WriteAt(content, 0)
	return true, err
}

func (e Erasure) eraseRecords(records []byte) (isChanged bool) {
	for reader := wire.NewReader(records); reader.HasMore(); {
		start := len(records) - reader.GetRemainingSize()
		if record := ReadRecord(&reader); reader.GetError() == nil && e.hasRange(record.Range) {
			writePadding(records[start : len(records)-reader.GetRemainingSize()])
			isChanged = true
		}
	}
	return isChanged
}

// writePadding fills the bytes of a record with one that has index 0, and so follows no position.
func writePadding(target []byte) {
	clear(target)
	const positionSize = 4 // The range, the term, the index and the previous term are one zero byte each.
	var length [binary.MaxVarintLen64]byte
	for lengthSize := 1; ; lengthSize++ {
		dataSize := len(target) - positionSize - lengthSize
		switch size := binary.PutUvarint(length[:], uint64(dataSize)); {
		case size == lengthSize:
			copy(target[positionSize:], length[:size])
			return
		case size < lengthSize: // No length fits exactly, so an empty record precedes the rest.
			writePadding(target[positionSize+1:])
			return
		}
	}
}
