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

// MayBeVisible reports whether Schedule.MayBeVisible holds for any element of the block.
func (s *BlockSummary) MayBeVisible(now clock.Interval) bool {
	return s.minVisibleAt <= now.Latest || s.maxProposalTime > now.Latest
}

// HasAnyHash reports whether KeySet.HasAnyHash holds for any element of the block.
func (s *BlockSummary) HasAnyHash(hashes []KeyHash) bool {
	return slices.ContainsFunc(hashes, func(hash KeyHash) bool { return containsHash(s.keyHashes, hash) })
}

// BlockFilter reports whether a search must visit the elements of a block.
type BlockFilter func(*BlockSummary) bool

// SearchEntriesBackward yields consecutive entries by falling index, except for blocks that isRelevant rejects.
func SearchEntriesBackward(entries []*Entry, isRelevant BlockFilter) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for offset := len(entries) - 1; offset >= 0; offset-- {
			if e := entries[offset]; e.summary != nil && !isRelevant(e.summary) {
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
	announced.summary = nil
	run = append(run, announced)
	if first := len(run) - blockLength; first >= 0 && announced.Index%blockLength == 0 {
		run[len(run)-1].summary = buildBlockSummary(func(offset int) (Schedule, *KeySet) { return run[first+offset].Schedule, &run[first+offset].Keys })
	}
	return run
}
