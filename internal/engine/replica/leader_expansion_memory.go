package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// An origin's memory limits the bytes of its writes until they are visible, and the logs and the feeds are sized for that. It does
// not cover an expansion that the origin has not foreseen, so the leader limits the large ones in the same way.

// expansionMemoryDivisor leaves a leader half of the bytes that an origin may have in progress, whose memory counts each twice.
const expansionMemoryDivisor = 4

// largeExpansions has the entries with a large expansion that this leader has appended, in that order, until they are visible.
type largeExpansions struct {
	entries    []expandedEntry
	totalBytes int64
}

type expandedEntry struct {
	replica        *replica
	index          uint64
	expansionBytes int64
	appendedAt     clock.Instant
}

func (l *largeExpansions) addEntry(now clock.Instant, r *replica, index uint64, expansionBytes int) {
	if expansionBytes >= minLargeWriteSize {
		l.entries, l.totalBytes = append(l.entries, expandedEntry{r, index, int64(expansionBytes), now}), l.totalBytes+int64(expansionBytes)
	}
}

// removeVisibleEntries also removes old ones, so that a range that has stopped gets no other write refused.
func (l *largeExpansions) removeVisibleEntries(now clock.Instant) {
	for ; len(l.entries) > 0; l.entries = l.entries[1:] {
		first := &l.entries[0]
		if first.replica.state.Visible.Index < first.index && now.Sub(first.appendedAt) < policy.MaxQueueDelay {
			return
		}
		l.totalBytes -= first.expansionBytes
	}
}

func (e *Engine) hasMemoryForExpansion(p *proposal) bool {
	if p.entryExpansionBytes < minLargeWriteSize {
		return true
	}
	priority := command.PipelinedPriority
	if p.expansionPriority != policy.PipelinedExpansion {
		priority = command.UnpipelinedPriority
	}
	e.leadership.largeExpansions.removeVisibleEntries(e.clock.now)
	return e.leadership.largeExpansions.totalBytes < e.getWriteMemoryLimit(priority, p.isUrgent)/expansionMemoryDivisor
}
