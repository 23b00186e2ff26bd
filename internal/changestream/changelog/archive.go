package changelog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

const (
	// MaxRetention is the age at which a file is deleted.
	MaxRetention = 24 * time.Hour
	// blockNameFormat has the offset and the time of a block.
	blockNameFormat = "%016x-%016x.changes"
	// The modification time of the file deadlineName is the end of the retention.
	deadlineName = "retain-until"
)

// blockFile holds one block as a sequence of chunks. A chunk is a checksum, a length and whole records.
type blockFile struct {
	blockStart
	size       int64
	modifiedAt time.Time
}

// Archive keeps the blocks of a Log in a directory, up to a deadline that readers extend. It never syncs, and an error only
// loses records. It is safe for concurrent use.
type Archive struct {
	path         string
	checksumSeed uint64
	logger       *slog.Logger

	writtenOffset int64 // Belongs to Log.Append.
	flushedOffset int64 // Belongs to Maintain.

	mutex       sync.Mutex
	files       []blockFile
	retainUntil time.Time
	isActive    bool
	isUndecided bool
	hasCapacity bool
	writeErr    error // The last since Maintain.

	// contentMutex keeps readers from seeing a part of an erasure.
	contentMutex sync.RWMutex

	// dictionaryMutex is held during the writes of their files.
	dictionaryMutex sync.Mutex
	dictionaries    map[compression.DictionaryID]dictionaryFile
}

// OpenArchive loads the list of files at path, which need not exist. Files that have another checksumSeed count as damaged.
func OpenArchive(path string, checksumSeed uint64, logger *slog.Logger) (*Archive, error) {
	a := &Archive{path: path, checksumSeed: checksumSeed, logger: logger, hasCapacity: true, dictionaries: map[compression.DictionaryID]dictionaryFile{}}
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		information, err := entry.Info()
		if err != nil {
			return nil, err
		}
		file := blockFile{size: information.Size(), modifiedAt: information.ModTime()}
		var rangeID topology.RangeID
		var dictionaryID compression.DictionaryID
		if entry.Name() == deadlineName {
			a.retainUntil, a.isActive = file.modifiedAt, true
		} else if _, err := fmt.Sscanf(entry.Name(), blockNameFormat, &file.offset, &file.time); err == nil {
			a.files, a.writtenOffset = append(a.files, file), file.offset+file.size+1
		} else if _, err := fmt.Sscanf(entry.Name(), dictionaryNameFormat, &rangeID, &dictionaryID); err == nil {
			a.loadDictionary(rangeID, dictionaryID, file.modifiedAt)
		} else if _, err := fmt.Sscanf(entry.Name(), legacyDictionaryNameFormat, &dictionaryID); err == nil {
			a.loadDictionary(unknownRange, dictionaryID, file.modifiedAt)
		}
	}
	a.flushedOffset = a.writtenOffset
	return a, nil
}

func (a *Archive) getBlockPath(start blockStart) string {
	return filepath.Join(a.path, fmt.Sprintf(blockNameFormat, start.offset, start.time))
}

// ExtendRetention makes the log and the archive store new records until at least deadline, also after a restart.
func (a *Archive) ExtendRetention(deadline time.Time) error {
	err := os.MkdirAll(a.path, disk.PrivateDirectoryMode) // After an error the log still retains records in memory.
	a.mutex.Lock()
	isLater := deadline.After(a.retainUntil)
	if isLater {
		a.retainUntil, a.isActive = deadline, true
	}
	a.mutex.Unlock()
	if err != nil || !isLater {
		return err
	}
	path := filepath.Join(a.path, deadlineName)
	return errors.Join(os.WriteFile(path, nil, disk.PrivateFileMode), os.Chtimes(path, deadline, deadline))
}

// SetUndecided makes the log keep records in memory while the node has yet to learn whether it must retain them.
func (a *Archive) SetUndecided(isUndecided bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isUndecided = isUndecided
}

// GetRetentionDeadline returns the latest argument of ExtendRetention, or the zero time.
func (a *Archive) GetRetentionDeadline() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.retainUntil
}

func (a *Archive) isRetaining() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isActive || a.isUndecided
}

// writeBlocks stores the records of blocks that it has not seen. A file starts at the start of its block.
func (a *Archive) writeBlocks(blocks []block) {
	a.mutex.Lock()
	isDeferred := a.isUndecided && !a.isActive
	a.mutex.Unlock()
	if isDeferred {
		return
	}
	first := len(blocks)
	for first > 0 && blocks[first-1].getEndOffset() > a.writtenOffset {
		first--
	}
	for _, source := range blocks[first:] {
		// After an error or a pause, the next call rewrites the last block.
		startOffset := max(a.writtenOffset, source.offset)
		if a.writtenOffset = source.offset; a.writeChunk(source, startOffset) {
			a.writtenOffset = source.getEndOffset()
		}
	}
}

func (a *Archive) writeChunk(source block, startOffset int64) (isWritten bool) {
	a.mutex.Lock()
	isEnabled := a.isActive && a.hasCapacity
	hasFile := len(a.files) > 0 && a.files[len(a.files)-1].blockStart == source.blockStart
	a.mutex.Unlock()
	if !isEnabled {
		return false
	}
	records, flags := source.records, os.O_CREATE|os.O_TRUNC
	if hasFile && startOffset > source.offset {
		records, flags = records[startOffset-source.offset:], os.O_APPEND
	}
	size, err := a.appendToFile(a.getBlockPath(source.blockStart), flags, records)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if count := len(a.files); count > 0 && a.files[count-1].blockStart == source.blockStart {
		a.files = a.files[:count-1]
	}
	if a.files = append(a.files, blockFile{source.blockStart, size, time.Now()}); err != nil {
		a.writeErr = err
	}
	return err == nil
}

func (a *Archive) appendToFile(path string, flags int, records []byte) (fileSize int64, _ error) {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, disk.PrivateFileMode)
	if err != nil {
		return 0, err
	}
	header := binary.LittleEndian.AppendUint64(nil, xxh3.HashSeed(records, a.checksumSeed))
	_, headerErr := file.Write(binary.AppendUvarint(header, uint64(len(records))))
	_, recordsErr := file.Write(records)
	fileSize, err = file.Seek(0, io.SeekCurrent)
	return fileSize, errors.Join(cmp.Or(headerErr, recordsErr, err), file.Close())
}

// Maintain deletes the files that are too old, and the oldest ones while the total size exceeds maxBytes or has grown by more
// than spareBytes, which may be negative. It returns the errors since its last call, with which it must not overlap.
func (a *Archive) Maintain(now time.Time, maxBytes, spareBytes int64) error {
	a.mutex.Lock()
	var totalBytes int64
	for index := range a.files {
		totalBytes += a.files[index].size
	}
	maxBytes = min(maxBytes, totalBytes+spareBytes)
	a.isActive, a.hasCapacity = now.Before(a.retainUntil), maxBytes > 0
	var deleted, completed []blockFile
	for len(a.files) > 0 && (!a.isActive || totalBytes > maxBytes || now.Sub(a.files[0].modifiedAt) > MaxRetention) {
		totalBytes, deleted, a.files = totalBytes-a.files[0].size, append(deleted, a.files[0]), a.files[1:]
	}
	for index := 0; index < len(a.files)-1; index++ {
		if a.files[index].offset >= a.flushedOffset {
			completed, a.flushedOffset = append(completed, a.files[index]), a.files[index+1].offset
		}
	}
	err, isActive := a.writeErr, a.isActive
	a.writeErr = nil
	a.mutex.Unlock()
	err = cmp.Or(a.deleteExpiredDictionaries(now, isActive), err)
	for _, file := range deleted {
		err = cmp.Or(os.RemoveAll(a.getBlockPath(file.blockStart)), err)
	}
	for _, file := range completed {
		err = cmp.Or(a.flushFile(file), err)
	}
	return err
}

// flushFile keeps dirty pages from accumulating, whose writeback in one burst would delay the syncs of the Raft log.
func (a *Archive) flushFile(completed blockFile) error {
	file, err := disk.OS{}.OpenFile(a.getBlockPath(completed.blockStart), 0)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteBack(0, completed.size), file.Close())
}

func (a *Archive) findOffset(time int64) int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, file := range slices.Backward(a.files) {
		if file.time <= time {
			return file.offset
		}
	}
	return 0
}

// readBlock returns the first block that has valid records between the offsets, or an empty one at endOffset.
func (a *Archive) readBlock(offset, endOffset int64) block {
	for file, isFound := a.findFile(offset, -1); isFound && file.offset < endOffset; file, isFound = a.findFile(offset, file.offset) {
		path := a.getBlockPath(file.blockStart)
		records, err := a.readFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.logger.Warn("skipping the unreadable part of a file of the change history", "path", path, "error", err)
		}
		if found := (block{blockStart: file.blockStart, records: records}); len(records) > 0 && found.getEndOffset() > offset {
			return found
		}
	}
	return block{blockStart: blockStart{offset: endOffset}}
}

// findFile returns the first file that starts after previousOffset and may have records after offset.
func (a *Archive) findFile(offset, previousOffset int64) (_ blockFile, isFound bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := max(sort.Search(len(a.files), func(index int) bool { return a.files[index].offset > offset })-1,
		sort.Search(len(a.files), func(index int) bool { return a.files[index].offset > previousOffset }))
	if index == len(a.files) {
		return blockFile{}, false
	}
	return a.files[index], true
}

// readFile returns the records that precede the first error.
func (a *Archive) readFile(path string) ([]byte, error) {
	a.contentMutex.RLock()
	content, err := os.ReadFile(path)
	a.contentMutex.RUnlock()
	records := content[:0]
	for len(content) > 0 {
		chunk, rest, isValid := a.readChunk(content)
		if !isValid {
			return records, fmt.Errorf("%w after %d bytes of records", storage.ErrCorrupt, len(records))
		}
		records, content = append(records, chunk...), rest
	}
	return records, err
}

// readChunk returns the records of the first chunk in content, and the following chunks. Both are parts of content.
func (a *Archive) readChunk(content []byte) (records, rest []byte, isValid bool) {
	reader := wire.NewReader(content)
	checksum, records := reader.ReadUint64(), reader.ReadBytes()
	return records, content[len(content)-reader.GetRemainingSize():], reader.GetError() == nil && checksum == xxh3.HashSeed(records, a.checksumSeed)
}
