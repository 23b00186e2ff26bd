package server

import (
	"slices"
	"time"
)

// A cursor's complete time only estimates where the history continues it: no proof covers an entry without writes, so such an entry
// can follow the cursor's position and precede its time. Before a follower takes a missing record for a gap, it therefore reads earlier
// intervals of doubling length, until it has seen each range at or before its cursor.

const firstSearchInterval = 250 * time.Millisecond

// historySearch is a follower's progress toward the start of the log.
type historySearch struct {
	// The follower has read the log from startOffset, which is that of startTime, in Unix nanoseconds.
	startOffset, startTime int64
	interval               time.Duration // The length of the next one.
	// endOffset is zero unless the follower reads an earlier interval, and no cursor has advanced in it.
	endOffset int64
}

// continueSearch moves the offset, if the follower has read up to the end of an interval or of the round.
func (f *Follower) continueSearch() {
	s := &f.search
	if s.endOffset != 0 && f.offset == s.endOffset {
		f.offset, s.endOffset = f.endOffset, 0
	}
	for f.offset == f.endOffset && s.startOffset > 0 {
		if !slices.ContainsFunc(f.ranges, func(followed *followedRange) bool { return followed != nil && followed.needsSearch }) {
			s.startOffset = 0
			return
		}
		s.startTime, s.interval = s.startTime-int64(s.interval), 2*s.interval
		var offset int64
		if s.startTime > 0 {
			offset = f.log.FindOffset(s.startTime)
		}
		if offset < s.startOffset {
			f.offset, s.startOffset, s.endOffset = offset, offset, s.startOffset
		}
	}
}
