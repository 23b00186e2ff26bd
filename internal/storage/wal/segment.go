package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	segmentSuffix = ".wal"
	// spareFileName is an obsolete segment kept for reuse. A segment is written under this name until its checkpoint
	// is durable, so a file with a segment's name always has a valid checkpoint.
	spareFileName = "spare"
	// paddingBytes of zeros follow a small frame that extends the file. The next frames then overwrite allocated
	// blocks, for which fdatasync needs no file system journal commit.
	paddingBytes = 256 << 10
	// A write ends at a multiple of blockBytes, so the kernel need not read the rest of an evicted block of a reused file.
	blockBytes = 4096
)

type segment struct {
	isFormat1       bool
	salt            uint64
	number          uint64
	lastBatchNumber uint64
	byteCount       int64 // Up to the end of the last frame.
	fileBytes       int64
}

type activeSegment struct {
	file        disk.File
	updateBytes int64 // Excludes the checkpoint.
}

func (l *Log) getSegmentPath(number uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf("%016d%s", number, segmentSuffix))
}

func (l *Log) getSparePath() string { return filepath.Join(l.directory, spareFileName) }

// writeUpdates durably appends one frame to the active segment.
func (l *Log) writeUpdates(updates []storage.LogUpdate) error {
	current := &l.segments[len(l.segments)-1]
	l.batchNumber++
	buffer := appendFrame(l.buffer[:0], current.salt, l.batchNumber, func(buffer []byte) []byte { return appendUpdates(buffer, updates) })
	frameBytes := int64(len(buffer))
	if padding := min(paddingBytes, l.segmentBytes); current.byteCount+frameBytes > current.fileBytes && frameBytes < padding/4 {
		buffer = append(buffer, make([]byte, padding)...)
	}
	buffer = append(buffer, make([]byte, -(current.byteCount+int64(len(buffer)))&(blockBytes-1))...)
	if _, err := l.active.file.WriteAt(buffer, current.byteCount); err != nil {
		return err
	}
	if int64(cap(buffer)) <= l.segmentBytes {
		l.buffer = buffer
	}
	current.fileBytes = max(current.fileBytes, current.byteCount+int64(len(buffer)))
	l.active.updateBytes += frameBytes
	current.byteCount += frameBytes
	current.lastBatchNumber = l.batchNumber
	return l.active.file.SyncData()
}

// rotateSegment starts a new segment, whose checkpoint may make older ones obsolete.
func (l *Log) rotateSegment() error {
	number := uint64(1)
	if len(l.segments) > 0 {
		number = l.segments[len(l.segments)-1].number + 1
	}
	state, obsoleteCount, err := l.buildCheckpoint(number)
	if err != nil {
		return err
	}
	if err := l.createSegment(number, state); err != nil {
		return err
	}
	l.obsoleteSegments, l.hasSpare = append(l.obsoleteSegments, l.segments[:obsoleteCount]...), false
	l.segments = slices.Delete(l.segments, 0, obsoleteCount)
	return nil
}

// releaseObsoleteSegment makes the oldest obsolete segment the spare file, or else removes it if more than keptCount
// are obsolete.
func (l *Log) releaseObsoleteSegment(keptCount int) error {
	if len(l.obsoleteSegments) == 0 || l.hasSpare && len(l.obsoleteSegments) <= keptCount {
		return nil
	}
	oldest := l.obsoleteSegments[0]
	l.obsoleteSegments = l.obsoleteSegments[1:]
	// An oversized file is not reused, because it would occupy its space forever.
	if l.hasSpare || oldest.byteCount > 2*l.segmentBytes {
		return l.fileSystem.Remove(l.getSegmentPath(oldest.number))
	}
	l.hasSpare = true
	if err := l.fileSystem.Rename(l.getSegmentPath(oldest.number), l.getSparePath()); err != nil {
		return err
	}
	return l.fileSystem.SyncDirectory(l.directory) // A power loss must not return the old name to the new content.
}

func (l *Log) createSegment(number uint64, state *checkpoint) error {
	file, err := l.fileSystem.OpenFile(l.getSparePath(), os.O_CREATE)
	if err != nil {
		return err
	}
	previousFile := l.active.file
	l.active = activeSegment{file: file}
	if previousFile != nil {
		if err := previousFile.Close(); err != nil {
			return err
		}
	}
	fileBytes, err := file.GetSize()
	if err != nil {
		return err
	}
	l.batchNumber++
	var previousSalt uint64
	if len(l.segments) > 0 {
		previousSalt = l.segments[len(l.segments)-1].salt
	}
	salt := rand.Uint64()
	content := appendFrame(encodeSegmentHeader(salt, previousSalt, l.ownership.Owner), salt, l.batchNumber,
		func(buffer []byte) []byte { return appendCheckpoint(buffer, state) })
	l.segments = append(l.segments, segment{
		salt: salt, number: number, lastBatchNumber: l.batchNumber, byteCount: int64(len(content)), fileBytes: max(fileBytes, int64(len(content))),
	})
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	if err := disk.PublishFile(l.fileSystem, file, l.getSparePath(), l.getSegmentPath(number)); err != nil {
		return err
	}
	l.active.file, err = l.fileSystem.OpenFile(l.getSegmentPath(number), 0) // Errors name the path that was opened.
	return errors.Join(err, file.Close())
}

// segmentContent is a decoded segment. Its entries alias one copy of the file.
type segmentContent struct {
	segment
	path       string
	frames     []frame
	checkpoint checkpoint
	batches    [][]storage.LogUpdate // Of frames[1:].
}

func (l *Log) readSegment(number uint64) (*segmentContent, error) {
	path := l.getSegmentPath(number)
	data, err := disk.ReadFile(l.fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError(path, 0, "segment is missing")
	} else if err != nil {
		return nil, err
	}
	return decodeSegment(path, number, data)
}

func decodeSegment(path string, number uint64, data []byte) (*segmentContent, error) {
	header, err := decodeSegmentHeader(path, data)
	if err != nil {
		return nil, err
	}
	frames, err := parseSegment(path, header, data)
	if err != nil {
		return nil, err
	}
	lastFrame := frames[len(frames)-1]
	content := &segmentContent{
		segment: segment{
			isFormat1: header.version == 1, salt: header.salt, number: number,
			lastBatchNumber: lastFrame.batchNumber, byteCount: int64(lastFrame.getEndOffset()), fileBytes: int64(len(data)),
		},
		path: path, frames: frames, batches: make([][]storage.LogUpdate, len(frames)-1),
	}
	for index, encoded := range frames {
		if index == 0 {
			content.checkpoint, err = decodeCheckpoint(encoded.payload, header.version)
		} else {
			content.batches[index-1], err = decodeUpdates(encoded.payload)
		}
		if err != nil {
			return nil, newCorruptionError(path, encoded.offset, "%v", err)
		}
	}
	return content, nil
}

// checkLastBatch returns an error unless the valid frames end with the batch expectedNumber.
func (c *segmentContent) checkLastBatch(expectedNumber uint64) error {
	if c.lastBatchNumber != expectedNumber {
		return newCorruptionError(c.path, int(c.byteCount), "last valid batch is %d, expected %d", c.lastBatchNumber, expectedNumber)
	}
	return nil
}
