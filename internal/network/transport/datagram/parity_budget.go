package datagram

import (
	"sync/atomic"
	"time"
)

const (
	// A ParityBudget admits one packet in each parityBudgetInterval, and one more for each segmentsPerParity segments.
	parityBudgetInterval = 2 * time.Millisecond
	segmentsPerParity    = 4
	// maxParityDebt bounds a burst. Its second half is reserved for urgent streams.
	maxParityDebt = 100 * time.Millisecond
)

// ParityBudget bounds the parity packets of a node to all peers whose losses come with a queue. A quiet stream sends several
// for each message, and has too few packets to recognize a bottleneck. Hundreds of them would keep the node's own link
// overloaded, and so keep losing packets. It is safe for concurrent use, but may miss a concurrent call. A nil one has no limit.
type ParityBudget struct{ debtEndsAt atomic.Int64 }

func (b *ParityBudget) recordSegment() {
	if b != nil {
		b.debtEndsAt.Add(-int64(parityBudgetInterval / segmentsPerParity))
	}
}

func (b *ParityBudget) admitPacket(now time.Duration, isUrgent bool) bool {
	if b == nil {
		return true
	}
	debt := max(time.Duration(b.debtEndsAt.Load())-now, 0)
	if debt >= maxParityDebt || !isUrgent && debt >= maxParityDebt/2 {
		return false
	}
	b.debtEndsAt.Store(int64(now + debt + parityBudgetInterval))
	return true
}
