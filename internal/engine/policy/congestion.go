package policy

import (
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
	// MildCongestion is a short transit delay at most voters or most sites, which a change of route can cause too. It slows
	// only the ordinary writes above the steady usage.
	MildCongestion
	// GeneralCongestion is a queue at the leader, at most voters or at most sites. It slows all ordinary writes.
	GeneralCongestion
)

const (
	// Below minCongestiveUtilization other processes cause a node's queue, and fewer writes would relieve it little.
	minCongestiveUtilization = 0.25
	// A single node counts only from a higher utilization: for bulk writes, and as the leader for ordinary ones.
	minSoleNodeUtilization, minLeaderUtilization = 0.5, 0.8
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
	// TransitDelay is that of the leader's entries.
	TransitDelay time.Duration
}

// CongestionDetector derives the Congestion from the nodes' reports.
type CongestionDetector struct {
	lastUnqueuedAt clock.Instant
	siteBalances   map[string]int // Reused by IsMajority.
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

// DetectCongestion is called at each renewal.
func (d *CongestionDetector) DetectCongestion(now clock.Instant, timing Timing, nodes []NodeLoad) Congestion {
	maxTransitDelay := timing.GetRenewalInterval() // Batching explains that much.
	var hasQueue, isLeaderSaturated bool
	for _, node := range nodes {
		hasQueue = hasQueue || !node.IsCatchingUp && (node.IsCongested && node.Utilization > minSoleNodeUtilization || node.TransitDelay > maxTransitDelay*3/2)
		isLeaderSaturated = isLeaderSaturated || node.IsLeader && node.IsCongested && node.Utilization > minLeaderUtilization
	}
	if !hasQueue {
		d.lastUnqueuedAt = now
	}
	switch {
	case isLeaderSaturated || d.IsMajority(nodes, func(node NodeLoad) bool {
		return node.IsCongested && node.Utilization >= minCongestiveUtilization || node.TransitDelay > generalTransitFactor*maxTransitDelay
	}):
		return GeneralCongestion
	case d.IsMajority(nodes, func(node NodeLoad) bool { return node.TransitDelay > maxTransitDelay }):
		return MildCongestion
	case now.Sub(d.lastUnqueuedAt) > timing.GetRenewalInterval():
		return MinorityCongestion
	default:
		return NoCongestion
	}
}
