package policy

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Congestion says which writes a leader slows. Each value includes the lower ones.
type Congestion uint8

const (
	// NoCongestion lets the rates grow.
	NoCongestion Congestion = iota
	// MinorityCongestion is a queue at any node. It slows bulk writes.
	MinorityCongestion
	// MildCongestion is a saturated voter, or a short transit delay at most voters or most sites. A slow machine or a change
	// of route can cause those too, so it slows only the ordinary writes above the steady usage.
	MildCongestion
	// GeneralCongestion is a queue at the leader, at most voters or at most sites. It slows all ordinary writes.
	GeneralCongestion
)

const (
	// Below minCongestiveUtilization other processes cause a node's queue, and fewer writes would relieve it little.
	minCongestiveUtilization = 0.25
	// Above busyUtilization a single node's queue slows bulk writes.
	busyUtilization = 0.5
	// SaturatedUtilization is that above which a single voter's queue also slows ordinary writes.
	SaturatedUtilization = 0.8
	// generalTransitFactor relates the transit delays of GeneralCongestion and MildCongestion.
	generalTransitFactor = 5
)

// NodeLoad is the last report of a node that a leader's writes load.
type NodeLoad struct {
	Site              string
	IsVoter, IsLeader bool
	// IsCatchingUp marks a node whose queues are those of its recovery.
	IsCatchingUp bool
	IsCongested  bool
	Utilization  float64
	// TransitDelay is that of the leader's entries at the node, and ReverseDelay that of the node's own at the leader.
	TransitDelay, ReverseDelay time.Duration
	Steal                      StealReport
	// hasContention is set by discountStalls if other processes delay the node. Those may be nodes too, which bulk writes must not slow.
	hasContention bool
}

func (n NodeLoad) hasQueueAbove(utilization float64) bool {
	return n.IsCongested && n.Utilization > utilization
}

// CongestionDetector derives the Congestion from the nodes' reports.
type CongestionDetector struct {
	lastUnqueuedAt  clock.Instant
	hasTransitQueue bool           // At most voters or most sites.
	siteBalances    map[string]int // Reused by IsMajority.
}

// IsMajority reports whether isSelected accepts most voters or most sites. A site counts with half of its nodes.
func (d *CongestionDetector) IsMajority(nodes []NodeLoad, isSelected func(NodeLoad) bool) bool {
	if d.siteBalances == nil {
		d.siteBalances = map[string]int{}
	}
	clear(d.siteBalances)
	var voterBalance, siteCount int
	for _, node := range nodes {
		weight := -1
		if isSelected(node) {
			weight = 1
		}
		if d.siteBalances[node.Site] += weight; node.IsVoter {
			voterBalance += weight
		}
	}
	for _, balance := range d.siteBalances {
		if balance >= 0 {
			siteCount++
		}
	}
	return voterBalance > 0 || 2*siteCount > len(d.siteBalances)
}

// DetectCongestion is called at each renewal. It modifies nodes.
func (d *CongestionDetector) DetectCongestion(now clock.Instant, timing Timing, nodes []NodeLoad) Congestion {
	discountStalls(nodes)
	maxTransitDelay := timing.GetRenewalInterval() // Batching explains that much.
	congestion := d.detectTransitCongestion(maxTransitDelay, nodes)
	if d.IsMajority(nodes, func(node NodeLoad) bool { return node.hasQueueAbove(minCongestiveUtilization) }) {
		return GeneralCongestion
	}
	hasQueue := false
	for _, node := range nodes {
		switch {
		case node.IsCatchingUp:
		case node.IsLeader && node.hasQueueAbove(SaturatedUtilization):
			return GeneralCongestion
		case node.IsVoter && node.hasQueueAbove(SaturatedUtilization) && !node.Steal.HasLongStalls(timing):
			congestion = max(congestion, MildCongestion)
		case (node.IsCongested || node.hasContention) && node.Utilization > busyUtilization || node.TransitDelay > maxTransitDelay*3/2:
			hasQueue = true
		}
	}
	if !hasQueue {
		d.lastUnqueuedAt = now
	} else if now.Sub(d.lastUnqueuedAt) > timing.GetRenewalInterval() {
		congestion = max(congestion, MinorityCongestion)
	}
	return congestion
}

// HasTransitQueue reports whether the last DetectCongestion found transit delays at most voters or most sites.
func (d *CongestionDetector) HasTransitQueue() bool { return d.hasTransitQueue }

// detectTransitCongestion reports a queue until a third of maxDelay has drained, or the rates would keep it for ever.
func (d *CongestionDetector) detectTransitCongestion(maxDelay time.Duration, nodes []NodeLoad) Congestion {
	threshold := maxDelay
	if d.hasTransitQueue {
		threshold = maxDelay * 2 / 3
	}
	// A voter whose uplink is full delays the leader's entries only at the holders that it feeds. Its own entries show that
	// queue, and count for both ends of their path.
	hasFullUplink := func(node NodeLoad) bool { return !node.IsCatchingUp && node.ReverseDelay > maxDelay }
	hasReverseDelay := slices.ContainsFunc(nodes, hasFullUplink)
	d.hasTransitQueue = d.IsMajority(nodes, func(node NodeLoad) bool {
		return node.TransitDelay > threshold || hasFullUplink(node) || node.IsLeader && hasReverseDelay
	})
	switch {
	case !d.hasTransitQueue:
		return NoCongestion
	case d.IsMajority(nodes, func(node NodeLoad) bool { return node.TransitDelay > generalTransitFactor*maxDelay }):
		return GeneralCongestion
	default:
		return MildCongestion
	}
}
