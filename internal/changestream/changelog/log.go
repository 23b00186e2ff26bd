// Package changelog keeps a node's recent visible entries for the change stream, in memory and in files, while
// the node has readers. It may lack any entry. Each record names its predecessor, so a reader cannot skip one unnoticed.
package changelog

import (
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	maxBlockBytes = 1 << 20
	// batchBlockCount blocks are free at the start of an append.
	batchBlockCount = 2
)

// blockStart identifies a block, which is a sequence of whole records.
type blockStart struct {
	offset int64
	// time is an upper bound, in Unix nanoseconds, of when the entries of all earlier blocks became visible, each in the time of its keyspace.
	time int64
}

type block struct {
	blockStart
	records  []byte
	isReused bool // records is a part of the log's memory.
}

func (b *block) getEndOffset() int64 { return b.offset + int64(len(b.records)) }

// Log interleaves the entries of all ranges. It is safe for concurrent use, and Append never waits for a reader's progress.
type Log struct {
	maxMemoryBytes, blockBytes int
	archive                    *Archive // May be nil.
	isRangeRetained            func(topology.RangeID) bool

	// appendMutex is held during file writes. A change of blocks needs both mutexes.
	appendMutex, mutex sync.Mutex
	blocks             []block
	memoryBytes        int
	spareRecords       [][]byte
	endOffset          int64
	// heads has the last visible position of each range.
	heads []storage.Position
	// appendTimes has, for each keyspace, the last bounded time of an Append. Their voters' clocks may disagree.
	appendTimes [1 + topology.MaxKeyspaceCount]int64
}

// NewLog returns a log that keeps about as many bytes as memory has, most of them in it. Without an
// archive, which knows whether there are readers, it always does.
func NewLog(rangeCount int, memory []byte, archive *Archive) *Log {
	l := &Log{blockBytes: min(len(memory)/16, maxBlockBytes), archive: archive, heads: make([]storage.Position, rangeCount)}
	l.isRangeRetained = func(topology.RangeID) bool { return true }
	for ; len(memory) >= l.blockBytes; memory = memory[l.blockBytes:] {
		l.spareRecords = append(l.spareRecords, memory[:0:l.blockBytes])
	}
	l.maxMemoryBytes = (len(l.spareRecords) - batchBlockCount) * l.blockBytes
	if archive != nil {
		l.endOffset = archive.writtenOffset
	}
	return l
}

// SetHead records that the range has reached position other than through Append.
func (l *Log) SetHead(rangeID topology.RangeID, position storage.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heads[rangeID] = position
}

// Append copies records of one keyspace, whose entries are visible. readTime returns the current wall time of its voters.
func (l *Log) Append(keyspace topology.KeyspaceID, records []Record, readTime func() clock.Interval) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.mutex.Lock()
	l.evictBlocks()
	isRetaining := l.archive == nil || l.archive.isRetaining() // Under the mutex, so that it holds after a new reader's CopyHeads.
	var now clock.Interval
	if isRetaining {
		if now = readTime(); now.Latest != clock.Unbounded.Latest {
			l.appendTimes[keyspace] = now.Latest
		}
	}
	for index := range records {
		record := &records[index]
		if l.heads[record.Range] = record.Position; !isRetaining || !l.isRangeRetained(record.Range) {
			continue
		}
		last := l.reserveBytes(maxHeaderBytes+len(record.Data), now.Latest)
		last.records = record.appendTo(last.records)
		l.endOffset = last.getEndOffset()
	}
	l.mutex.Unlock()
	if l.archive != nil {
		l.archive.writeBlocks(l.blocks)
	}
}

// evictBlocks precedes an append, so that a batch above the limit still reaches the archive.
func (l *Log) evictBlocks() {
	for ; l.memoryBytes > l.maxMemoryBytes && len(l.blocks) > 1; l.blocks[0], l.blocks = (block{}), l.blocks[1:] {
		records := l.blocks[0].records
		if l.memoryBytes -= cap(records); l.blocks[0].isReused {
			l.spareRecords = append(l.spareRecords, records[:0])
		}
	}
}

// reserveBytes returns the last block, which has capacity for size bytes.
func (l *Log) reserveBytes(size int, latestTime int64) *block {
	if count := len(l.blocks); count == 0 || cap(l.blocks[count-1].records)-len(l.blocks[count-1].records) < size {
		next := block{blockStart: blockStart{l.endOffset, max(latestTime, slices.Max(l.appendTimes[:]))}}
		if spareCount := len(l.spareRecords); spareCount > 0 && size <= l.blockBytes {
			next.records, next.isReused, l.spareRecords = l.spareRecords[spareCount-1], true, l.spareRecords[:spareCount-1]
		} else {
			next.records = make([]byte, 0, max(size, l.blockBytes))
		}
		l.blocks, l.memoryBytes = append(l.blocks, next), l.memoryBytes+cap(next.records)
	}
	return &l.blocks[len(l.blocks)-1]
}

// CopyHeads returns the last visible position of each range, in the memory of heads, and the offset at which they hold.
func (l *Log) CopyHeads(heads []storage.Position) (_ []storage.Position, endOffset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append(heads[:0], l.heads...), l.endOffset
}

// FindOffset returns an offset that precedes every entry that became visible after time, in Unix nanoseconds.
func (l *Log) FindOffset(time int64) (offset int64) {
	if l.archive != nil {
		offset = l.archive.findOffset(time)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.blocks {
		if start := l.blocks[index].blockStart; start.time <= time {
			offset = start.offset
		}
	}
	return offset
}

// ReadRecords returns the retained records of one block, from the first at or after offset and up to endOffset, and the offset
// after them. It may use the memory of buffer. Both offsets are results of this log's methods.
func (l *Log) ReadRecords(buffer []byte, offset, endOffset int64) (records []byte, nextOffset int64) {
	found := l.copyBlock(buffer, offset)
	if found.offset > offset && l.archive != nil {
		found = l.archive.readBlock(offset, found.offset)
	}
	nextOffset = min(found.getEndOffset(), endOffset)
	if nextOffset <= found.offset {
		return nil, nextOffset
	}
	return found.records[max(offset-found.offset, 0) : nextOffset-found.offset], nextOffset
}

// copyBlock returns the rest of the block in memory that contains offset, or else an empty block at the next such offset.
func (l *Log) copyBlock(buffer []byte, offset int64) block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.blocks, func(b block) bool { return b.getEndOffset() > offset })
	switch {
	case index < 0:
		return block{blockStart: blockStart{offset: l.endOffset}}
	case l.blocks[index].offset > offset:
		return block{blockStart: l.blocks[index].blockStart}
	default:
		return block{blockStart: blockStart{offset: offset}, records: append(buffer[:0], l.blocks[index].records[offset-l.blocks[index].offset:]...)}
	}
}
