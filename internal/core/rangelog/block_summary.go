package rangelog

import (
	"iter"
	"math"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// blockLength is the number of entries or intents that a BlockSummary describes.
const blockLength = 128

// BlockSummary lets a read skip the pending writes that cannot concern it. In a range with a backlog, every blockLength-th
// entry and intent has one, which describes it and its predecessors. It is immutable, so readers need no lock.
type BlockSummary struct {
	keyHashes                     []KeyHash // Sorted.
	minVisibleAt, maxProposalTime int64
}

// buildBlockSummary calls getWrite with each offset below blockLength.
func buildBlockSummary(getWrite func(offset int) (Schedule, *KeySet)) *BlockSummary {
	s := &BlockSummary{keyHashes: make([]KeyHash, 0, blockLength), minVisibleAt: math.MaxInt64, maxProposalTime: math.MinInt64}
	for offset := range blockLength {
		when, keys := getWrite(offset)
		s.keyHashes = keys.appendHashes(s.keyHashes)
		s.minVisibleAt, s.maxProposalTime = min(s.minVisibleAt, when.VisibleAt), max(s.maxProposalTime, when.GetProposalTime())
	}
	slices.Sort(s.keyHashes)
	s.keyHashes = slices.Compact(s.keyHashes)
	return s
}

// WriteFilter describes the writes that a search needs: those of one of Hashes that may be visible at Now.
type WriteFilter struct {
	Hashes []KeyHash
	Now    clock.Interval
}

// excludesBlock is false for nil.
func (f *WriteFilter) excludesBlock(block *BlockSummary) bool {
	return block != nil && (f.excludesTimes(block.minVisibleAt, block.maxProposalTime) ||
		!slices.ContainsFunc(f.Hashes, func(hash KeyHash) bool { return containsHash(block.keyHashes, hash) }))
}

// excludesTimes reports whether Schedule.MayBeVisible is false for every schedule within these bounds.
func (f *WriteFilter) excludesTimes(minVisibleAt, maxProposalTime int64) bool {
	return minVisibleAt > f.Now.Latest && maxProposalTime <= f.Now.Latest
}

// countOrderedPredecessors returns the orderedCount of next: the number of elements before it since the last that is
// unscheduled, or has a later time than its successor. The first and last of such a run bound the times of all, so a
// read usually touches two of the pending writes, each of which would be a cache miss.
func countOrderedPredecessors(next, previous Schedule, previousCount uint32) uint32 {
	if previous.VisibleAt == 0 || next.VisibleAt < previous.VisibleAt || next.GetProposalTime() < previous.GetProposalTime() {
		return 0
	}
	return min(previousCount+1, math.MaxInt32)
}

// SearchEntriesBackward yields consecutive entries by falling index. It may skip those that filter does not describe.
func SearchEntriesBackward(entries []*Entry, filter WriteFilter) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for offset := len(entries) - 1; offset >= 0; offset-- {
			e := entries[offset]
			if first := max(offset-int(e.orderedCount), 0); filter.excludesTimes(entries[first].VisibleAt, e.GetProposalTime()) {
				offset = first
			} else if filter.excludesBlock(e.summary) {
				offset -= blockLength - 1
			} else if !yield(e) {
				return
			}
		}
	}
}

// summarizeEntries gives the last of entries a summary if it ends a block. No reader may have that entry yet.
func summarizeEntries(entries []*Entry) {
	if first := len(entries) - blockLength; first >= 0 && entries[len(entries)-1].Index%blockLength == 0 {
		entries[len(entries)-1].summary = buildBlockSummary(func(offset int) (Schedule, *KeySet) {
			return entries[first+offset].Schedule, &entries[first+offset].Keys
		})
	}
}

// appendIntent returns run with announced, which gets a summary if it ends a block.
func appendIntent(run []Intent, announced Intent) []Intent {
	if announced.summary, announced.orderedCount = nil, 0; len(run) > 0 {
		announced.orderedCount = countOrderedPredecessors(announced.Schedule, run[len(run)-1].Schedule, run[len(run)-1].orderedCount)
	}
	run = append(run, announced)
	if first := len(run) - blockLength; first >= 0 && announced.Index%blockLength == 0 {
		run[len(run)-1].summary = buildBlockSummary(func(offset int) (Schedule, *KeySet) { return run[first+offset].Schedule, &run[first+offset].Keys })
	}
	return run
}
