// Package slotmap decides which node of a site serves each range to clients. The choice affects only latency, because
// any node answers for any key.
//
// Each node judges its own health, claims the ranges for which it is the best holder, and tells both to the other nodes of
// its site. A slot map names a substitute only for ranges that it claims. So a redirected client is not sent back, and
// a substitute lists the keys that a scanning client expects from it.
package slotmap

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// RangeInterval is the ranges from Start up to, and not including, End.
type RangeInterval struct{ Start, End topology.RangeID }

// Heartbeat is what a node tells the other nodes of its site.
type Heartbeat struct {
	Health Health          `json:"health"`
	Claims []RangeInterval `json:"claims"`
}

// Assignment gives the ranges to the nodes of one site. Its slices are indexed by range. It is immutable.
type Assignment struct {
	// Primaries has the configured primary holders, or zeros if the site holds no data.
	Primaries []topology.NodeID
	// ServingNodes is Primaries with a substitute for each node that is less healthy than another holder.
	ServingNodes []topology.NodeID
	// IsClaimed is set where the serving node has confirmed that it serves the range.
	IsClaimed []bool
}

// SelectIntervals returns the selected ranges in ascending order. The ranges of an interval have one primary.
func (a *Assignment) SelectIntervals(isSelected func(rangeIndex int) bool) (intervals []RangeInterval) {
	for index, primary := range a.Primaries {
		rangeID, last := topology.RangeID(index), len(intervals)-1
		switch {
		case !isSelected(index):
		case last >= 0 && intervals[last].End == rangeID && a.Primaries[index-1] == primary:
			intervals[last].End++
		default:
			intervals = append(intervals, RangeInterval{rangeID, rangeID + 1})
		}
	}
	return intervals
}

// ListClaims returns the ranges that the node id claims.
func (a *Assignment) ListClaims(id topology.NodeID) []RangeInterval {
	return a.SelectIntervals(func(index int) bool { return a.IsClaimed[index] && a.ServingNodes[index] == id })
}

// SiteView is what the node NodeID knows of its site.
type SiteView struct {
	Cluster *topology.Cluster
	Site    string
	NodeID  topology.NodeID
	Health  Health
	// Heartbeats has the last heartbeat of the other nodes. A node without one keeps its ranges, and gets no others.
	Heartbeats map[topology.NodeID]*Heartbeat
}

// ListPrimaryRanges returns the ranges of which the node is the configured primary holder.
func (v *SiteView) ListPrimaryRanges() (ranges []topology.RangeID) {
	for index := range v.Cluster.RangeCount {
		if holders := v.Cluster.GetHolders(v.Site, topology.RangeID(index)); len(holders) > 0 && holders[0] == v.NodeID {
			ranges = append(ranges, topology.RangeID(index))
		}
	}
	return ranges
}

// AssignRanges returns the node's slot map.
func (v *SiteView) AssignRanges() Assignment {
	rangeCount := v.Cluster.RangeCount
	assignment := Assignment{make([]topology.NodeID, rangeCount), slices.Repeat([]topology.NodeID{v.NodeID}, rangeCount), make([]bool, rangeCount)}
	for index := range rangeCount {
		holders := v.Cluster.GetHolders(v.Site, topology.RangeID(index))
		if len(holders) == 0 {
			continue
		}
		// Holders beyond CopiesPerSite exist during a membership change, and may have no copy.
		best := v.selectNode(holders[:min(len(holders), v.Cluster.CopiesPerSite)])
		assignment.Primaries[index], assignment.ServingNodes[index] = holders[0], holders[0]
		if v.isClaimed(best, topology.RangeID(index)) {
			assignment.ServingNodes[index], assignment.IsClaimed[index] = best, true
		}
	}
	return assignment
}

func (v *SiteView) getHealth(id topology.NodeID) (health Health, isKnown bool) {
	if heartbeat := v.Heartbeats[id]; heartbeat != nil {
		return heartbeat.Health, true
	} else if id == v.NodeID {
		return v.Health, true
	}
	return Healthy, false
}

// selectNode returns the healthiest of holders, preferring earlier ones. If all are down, it returns the next running
// node of the site, which forwards. If all lack their leases, it returns the next healthy one, if any.
func (v *SiteView) selectNode(holders []topology.NodeID) topology.NodeID {
	best := holders[0]
	bestHealth, _ := v.getHealth(best)
	for _, id := range holders[1:] {
		if health, isKnown := v.getHealth(id); isKnown && health.canReplace(bestHealth) {
			best, bestHealth = id, health
		}
	}
	if slices.ContainsFunc(holders, func(id topology.NodeID) bool {
		health, isKnown := v.getHealth(id)
		return health < Unleased && (isKnown || id == best)
	}) {
		return best
	}
	nodes := v.Cluster.GetSiteNodes(v.Site)
	start := slices.Index(nodes, best)
	for offset := range nodes {
		id := nodes[(start+offset)%len(nodes)]
		if health, isKnown := v.getHealth(id); isKnown && (health == Healthy || health != Down && bestHealth == Down) {
			return id
		}
	}
	return best
}

func (v *SiteView) isClaimed(id topology.NodeID, rangeID topology.RangeID) bool {
	if id == v.NodeID {
		return v.Health != Down
	}
	return v.Heartbeats[id] != nil &&
		slices.ContainsFunc(v.Heartbeats[id].Claims, func(claim RangeInterval) bool { return claim.Start <= rangeID && rangeID < claim.End })
}
