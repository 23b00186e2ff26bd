package routing

import (
	"cmp"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// minHedgeDelay exceeds the time in which an idle machine wakes a thread.
	minHedgeDelay        = 300 * time.Microsecond
	defaultFallbackDelay = 100 * time.Millisecond
	initialLatency       = 500 * time.Microsecond
)

// latencyEstimate follows the 75th percentile of a node's read latency. A sample changes it by at most 5%, however long a
// stall was. The zero value is initialLatency.
type latencyEstimate struct{ nanoseconds atomic.Int64 }

func (e *latencyEstimate) getLatency() time.Duration {
	return cmp.Or(time.Duration(e.nanoseconds.Load()), initialLatency)
}

func (e *latencyEstimate) addSample(sample time.Duration) {
	estimate := e.getLatency()
	if step := estimate / 64; sample > estimate {
		estimate += 3*step + 1
	} else {
		estimate -= step
	}
	e.nanoseconds.Store(int64(estimate))
}

// getHedgeDelay follows the fastest of holders, so that a slow copy does not postpone the hedges that avoid it.
func getHedgeDelay(holders []*Node) time.Duration {
	latency := time.Duration(0)
	for _, holder := range holders {
		if candidate := holder.latency.getLatency(); latency == 0 || candidate < latency {
			latency = candidate
		}
	}
	return max(2*latency, minHedgeDelay)
}

const (
	// A copy is slow if its latency exceeds both minSlowLatency and slowLatencyFactor times that of another.
	minSlowLatency    = 2 * time.Millisecond
	slowLatencyFactor = 4
	// A slow copy still gets one of readsPerLatencySample reads, which show its recovery.
	readsPerLatencySample = 16
)

// avoidSlowCopy replaces the first target of a read by a much faster copy in its site. A slow copy still answers, so it is
// rarely late, and each of its reads would be sent twice.
func (r *Reader) avoidSlowCopy(read *Read, target *Node) *Node {
	latency := target.latency.getLatency()
	if latency <= minSlowLatency || len(read.triedNodes) > 0 || read.Group != 0 || r.statistics.ReadCount%readsPerLatencySample == 0 {
		return target
	}
	other := selectResponsiveNode(read.Slot, target.site.getHolders(read.Slot), []*Node{target})
	if other == nil || other.lateSince.Load() != 0 || latency <= slowLatencyFactor*other.latency.getLatency() {
		return target
	}
	return other
}

const (
	// readsPerWastedHedge limits the hedges that gain nothing to about 3% of the reads.
	readsPerWastedHedge = 32
	// hedgesPerUrgency is the size of the burst that each level of urgency adds.
	hedgesPerUrgency = 64
)

// hedgeBudget charges only for wasted hedges. One that wins within the hedge delay shows that its copy has spare capacity,
// and is refunded. So the budget covers any stall of one copy, and is small when both are slow or the key is being written.
type hedgeBudget struct{ debt int }

func (b *hedgeBudget) recordRead() { b.debt = max(b.debt-1, 0) }

func (b *hedgeBudget) refundHedge() { b.debt = max(b.debt-readsPerWastedHedge, 0) }

// admitHedge keeps a reserve for each higher urgency, so that jitter cannot use up the hedges that a stalled node needs.
func (b *hedgeBudget) admitHedge(urgency int) bool {
	if b.debt >= urgency*hedgesPerUrgency*readsPerWastedHedge {
		return false
	}
	b.debt += readsPerWastedHedge
	return true
}

// getUrgency rises with each doubling of a read's age, and if its node answers no other read either.
func getUrgency(age, hedgeDelay time.Duration, isNodeSilent bool) int {
	urgency := bits.Len64(uint64(age/hedgeDelay) | 1)
	if isNodeSilent {
		urgency += 2
	}
	return urgency
}
