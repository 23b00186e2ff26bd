package capacity

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Margin is the last part of a disk's space, in bytes. Each use of the disk leaves a part of it, its floor, to the more important uses.
// Garbage collection has a lower floor than these, and votes and other metadata have none.
type Margin int64

// GetMargin returns the part of the reserve that the data needs: garbage collection copies larger segments in a larger store.
func (l Limits) GetMargin(usage Usage) Margin {
	const stepBytes = 16 << 20 // The reserve file is not resized for every write.
	return Margin(min(l.GetDiskReserveBytes(), minDiskReserveBytes+usage.ProjectedStoreBytes/8/stepBytes*stepBytes))
}

// GetPreallocatedBytes returns the size of the file that keeps the space of the floors from other programs.
func (m Margin) GetPreallocatedBytes() int64 { return int64(m) / 2 }

func (m Margin) getWriteFloor() int64    { return int64(m) / 4 }
func (m Margin) getDeletionFloor() int64 { return int64(m) * 3 / 16 }
func (m Margin) getStoreFloor() int64    { return int64(m) / 8 }
func (m Margin) getLogFloor() int64      { return int64(m) * 3 / 32 }

// AmpleBytes of space exceed all writes in progress, so they need no accounting.
const AmpleBytes = 8 << 30

// copyCount is how often a voter writes an entry: to its Raft log and to its store.
const copyCount = 2

// Budget is the size of the further entries that a voter can log and store.
type Budget struct {
	// WriteBytes is for any write. DeletionBytes includes it, and is for the writes that may use the space reserved for deletions.
	WriteBytes, DeletionBytes int64
}

// GetBytes returns DeletionBytes or WriteBytes.
func (b Budget) GetBytes(mayUseReserve bool) int64 {
	if mayUseReserve {
		return b.DeletionBytes
	}
	return b.WriteBytes
}

// Ledger accounts for a node's disk space between two measurements. The node's shards share it, and it is safe for concurrent use.
// The zero value has ample space.
type Ledger struct {
	margin, availableBytes       atomic.Int64
	unloggedBytes, unstoredBytes atomic.Int64

	mutex sync.Mutex
	// proposedBytes are those of the current interval, which ends at intervalEndsAt, and of the previous one.
	proposedBytes  [2]int64
	intervalEndsAt clock.Instant
}

// SetSpace records a measurement.
func (l *Ledger) SetSpace(availableBytes int64, margin Margin) {
	l.availableBytes.Store(availableBytes)
	l.margin.Store(int64(margin))
}

// RecordWrite counts byteCount written bytes until the next measurement.
func (l *Ledger) RecordWrite(byteCount int64) { l.availableBytes.Add(-byteCount) }

// AddUnloggedBytes changes the size of the accepted entries that are not in the Raft log yet.
func (l *Ledger) AddUnloggedBytes(delta int64) { l.unloggedBytes.Add(delta) }

// GetUnloggedBytes returns the sum of AddUnloggedBytes.
func (l *Ledger) GetUnloggedBytes() int64 { return l.unloggedBytes.Load() }

// AddUnstoredBytes changes the size of the entries that wait for the store.
func (l *Ledger) AddUnstoredBytes(delta int64) { l.unstoredBytes.Add(delta) }

// ClearBacklog forgets the entries of engines that have stopped.
func (l *Ledger) ClearBacklog() {
	l.unloggedBytes.Store(0)
	l.unstoredBytes.Store(0)
}

// HasAmpleSpace reports whether AmpleBytes are available.
func (l *Ledger) HasAmpleSpace() bool {
	return l.margin.Load() == 0 || l.availableBytes.Load() >= AmpleBytes
}

// IsWithinMargin reports whether less than the margin is available.
func (l *Ledger) IsWithinMargin() bool {
	return !l.HasAmpleSpace() && l.availableBytes.Load() < l.margin.Load()
}

// CanLogEntries reports whether further entries of byteCount bytes leave the Raft log space for its metadata.
func (l *Ledger) CanLogEntries(byteCount int64) bool {
	return byteCount == 0 || l.HasAmpleSpace() || l.availableBytes.Load()-l.unloggedBytes.Load()-byteCount >= Margin(l.margin.Load()).getLogFloor()
}

// CanStoreEntries reports whether further entries of byteCount bytes can be logged and stored without a pause.
func (l *Ledger) CanStoreEntries(byteCount int64) bool {
	return l.HasAmpleSpace() || byteCount <= l.getEntryBytesAbove(Margin(l.margin.Load()).getStoreFloor())
}

func (l *Ledger) getEntryBytesAbove(floorBytes int64) int64 {
	return max((l.availableBytes.Load()-l.unstoredBytes.Load()-floorBytes)/copyCount-l.unloggedBytes.Load(), 0)
}

// GetBudget returns what the node reports to the leaders, unless it has ample space.
func (l *Ledger) GetBudget() Budget {
	margin := Margin(l.margin.Load())
	return Budget{l.getEntryBytesAbove(margin.getWriteFloor()), l.getEntryBytesAbove(margin.getDeletionFloor())}
}

// AddProposedBytes counts entries that this node has accepted as a leader. It returns the sum over the last one to two intervals.
func (l *Ledger) AddProposedBytes(now clock.Instant, interval time.Duration, byteCount int64) (recentBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.intervalEndsAt {
		if l.proposedBytes = [2]int64{0, l.proposedBytes[0]}; now.Sub(l.intervalEndsAt) >= interval {
			l.proposedBytes[1] = 0
		}
		l.intervalEndsAt = now.Add(interval)
	}
	l.proposedBytes[0] += byteCount
	return l.proposedBytes[0] + l.proposedBytes[1]
}
