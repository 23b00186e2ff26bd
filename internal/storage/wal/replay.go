package wal

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstate"
)

// replaySegments rebuilds the state from the segments that the newest checkpoint needs.
func (l *Log) replaySegments() error {
	numbers, err := l.listSegments()
	if err != nil || len(numbers) == 0 {
		return err
	}
	newest, err := l.readNewestSegment(slices.Max(numbers))
	if err != nil {
		return err
	}
	contents := []*segmentContent{newest}
	firstNumber := max(newest.checkpoint.firstSegmentNumber, 1)
	for number := newest.number - 1; number >= firstNumber; number-- {
		content, err := l.readSegment(number)
		if err != nil {
			return err
		}
		if err := content.checkLastBatch(contents[len(contents)-1].frames[0].batchNumber - 1); err != nil {
			return err
		}
		contents = append(contents, content)
	}
	slices.Reverse(contents)
	// The first checkpoint counts entries of deleted segments, so no file size bounds their number.
	// This limit keeps a malformed count from exhausting memory.
	const maxEntryCount = 1 << 28
	if err := l.replayContents(contents, maxEntryCount); err != nil {
		return err
	}
	// A killed process may have left the name of its last segment in the page cache only.
	if err := l.fileSystem.SyncDirectory(l.directory); err != nil {
		return err
	}
	l.staleNumbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number >= contents[0].number })
	return nil
}

// readNewestSegment returns only durable frames. The sync of the last frame may have failed or never have started.
func (l *Log) readNewestSegment(number uint64) (*segmentContent, error) {
	cached, err := l.readSegment(number)
	if errors.Is(err, syscall.EIO) {
		cached, err = l.readAcknowledgedFrames(number)
	}
	if err != nil {
		return nil, err
	}
	file, err := l.fileSystem.OpenFile(cached.path, 0)
	if err != nil {
		return nil, err
	}
	_, err = disk.RepairTail(file, int64(cached.frames[len(cached.frames)-1].offset))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return l.readSegment(number)
}

// readAcknowledgedFrames accepts an unreadable end of the segment, if the counter proves that it was not acknowledged.
func (l *Log) readAcknowledgedFrames(number uint64) (*segmentContent, error) {
	path := l.getSegmentPath(number)
	data, readErr := disk.ReadFile(l.fileSystem, path)
	content, err := decodeSegment(path, number, data)
	stored, counterErr := l.readCounter()
	if err != nil || counterErr != nil ||
		stored.bootID != l.bootID || stored.storeID != content.checkpoint.storeID || stored.batchNumber > content.lastBatchNumber {
		return content, cmp.Or(readErr, err)
	}
	return content, nil
}

func (l *Log) listSegments() (numbers []uint64, err error) {
	names, err := l.fileSystem.ListDirectory(l.directory)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, parseErr := strconv.ParseUint(digits, 10, 63); isSegment && parseErr == nil && number > 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (l *Log) replayContents(contents []*segmentContent, maxEntryCount uint64) error {
	first := contents[0]
	var entryCount uint64
	for _, summary := range first.checkpoint.ranges {
		if entryCount += min(summary.entryCount, maxEntryCount+1); entryCount > maxEntryCount {
			return newCorruptionError(first.path, segmentHeaderBytes, "checkpoint has more than %d entries", maxEntryCount)
		}
		l.ranges[summary.rangeID] = &logstate.Range[entryLocation]{
			HardState: summary.hardState, Base: summary.base, HasBase: summary.hasBase,
			Entries: make([]entryLocation, summary.entryCount), Metadata: logstate.ReplaceMetadata(nil, summary.metadata),
		}
	}
	for _, content := range contents {
		if err := l.replayContent(content); err != nil {
			return err
		}
	}
	for rangeID, state := range l.ranges {
		if offset := slices.IndexFunc(state.Entries, func(location entryLocation) bool { return location.entry == nil }); offset >= 0 {
			return newCorruptionError(first.path, segmentHeaderBytes, "entry %d of range %d is in no segment",
				state.Base.Index+1+uint64(offset), rangeID)
		}
	}
	return nil
}

func (l *Log) replayContent(content *segmentContent) error {
	getLocation := func(entry storage.LogEntry) entryLocation {
		location := newEntryLocation(content.number, entry)
		location.entry = &entry
		return location
	}
	l.storeID, l.verdict = content.checkpoint.storeID, content.checkpoint.verdict
	for _, summary := range content.checkpoint.ranges {
		state := l.ranges[summary.rangeID]
		if state == nil {
			return newCorruptionError(content.path, segmentHeaderBytes, "range %d is in no earlier segment", summary.rangeID)
		}
		state.IsRecovering = summary.isRecovering
	}
	for _, entry := range content.checkpoint.relocatedEntries {
		location := l.findLocation(entry)
		if location == nil {
			return newCorruptionError(content.path, segmentHeaderBytes, "entry %d is outside the log of range %d", entry.Index, entry.rangeID)
		}
		*location = getLocation(entry.LogEntry)
	}
	for batchIndex, batch := range content.batches {
		for index := range batch {
			if err := l.ranges.ApplyUpdate(&batch[index], getLocation); err != nil {
				return newCorruptionError(content.path, content.frames[batchIndex+1].offset, "%v", err)
			}
		}
	}
	l.segments, l.batchNumber = append(l.segments, content.segment), content.lastBatchNumber
	return nil
}
