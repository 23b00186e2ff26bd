package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// neighborScenarios require that a node without a copy avoids a holder of its site that cannot answer.
var neighborScenarios = []scenario{
	{"sole-holder-loses-wan", 3, 1, addNeighbor, cutHolderFromVoters},
	{"first-of-two-holders-loses-wan", 3, 1, addThreeNeighbors, cutHolderFromVoters},
	{"site-of-two-copies-reaches-one-voter", 3, 1, func(chosen *settings) {
		addNeighbor(chosen)
		chosen.copiesPerSite = 2
	}, func(s *simulation) {
		s.dropMessages(nodeIDs{4, 5}, nodeIDs{2, 3})
		for start := s.now; s.now < start+4*s.leasePeriod; {
			s.runFor(s.leasePeriod)
			s.requireSuccess(s.startWrite(4, 0), s.startWrite(5, 1))
		}
	}},
	{"holder-loses-wan-during-write", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.findHolderAndForwarder()
		s.dropMessages(nodeIDs{holder}, nodeIDs{1, 2, 3})
		start := s.now
		s.startWrite(neighbor, 0)
		s.runFor(s.leasePeriod * 3 / 4) // Until the deadline of that write, its key may get TRYAGAIN.
		if s.requireSuccess(s.startWrite(neighbor, 0), s.startWrite(neighbor, 1)); s.now-start > s.leasePeriod {
			s.failf("availability", "writes resumed after %v, expected at most %v", s.now-start, s.leasePeriod)
		}
	}},
	{"holder-crashed-long-ago", 3, 1, func(chosen *settings) {
		addThreeNeighbors(chosen)
		chosen.leasePeriod = 8 * time.Second
	}, func(s *simulation) {
		holder, neighbor := s.findHolderAndForwarder()
		s.runFor(6 * s.leasePeriod)
		s.crashNode(s.getNode(holder))
		for _, limit := range []time.Duration{s.leasePeriod / 4, 20 * time.Millisecond} {
			s.runFor(6 * s.leasePeriod)
			start := s.now
			if s.requireSuccess(s.startCommand(s.getNode(neighbor).process, s.slots[0], step{kind: getAllStep})); s.now-start > limit {
				s.failf("latency", "the read took %v, expected at most %v", s.now-start, limit)
			}
		}
	}},
}

func addThreeNeighbors(chosen *settings) {
	chosen.rangeCount, chosen.copiesPerSite, chosen.siteNodeCounts[len(chosen.siteNodeCounts)-1] = 4, 2, 4
}

// findHolderAndForwarder returns the last site's first holder of slot 0, and a node without a copy that does not
// watch the holder permanently, as its predecessor does, if there is one.
func (s *simulation) findHolderAndForwarder() (holder, forwarder topology.NodeID) {
	site := s.nodes[len(s.nodes)-1].site
	holders, ids := s.cluster.GetHolders(site, s.slots[0].id.GetRange(s.rangeCount)), s.cluster.GetSiteNodes(site)
	predecessor := ids[(slices.Index(ids, holders[0])+len(ids)-1)%len(ids)]
	return holders[0], ids[slices.IndexFunc(ids, func(id topology.NodeID) bool {
		return (id != predecessor || len(ids) == 2) && !slices.Contains(holders, id)
	})]
}

func cutHolderFromVoters(s *simulation) {
	holder, neighbor := s.findHolderAndForwarder()
	s.dropMessages(nodeIDs{holder}, nodeIDs{1, 2, 3})
	for start := s.now; s.now < start+2*s.leasePeriod; s.runFor(s.leasePeriod / 20) {
		s.requireSuccess(s.startCommand(s.getNode(neighbor).process, s.slots[0], step{kind: getAllStep}))
		if s.now > start+s.leasePeriod/2 { // Until the holder has noticed the fault, a write may end with it.
			s.requireSuccess(s.startWrite(neighbor, 0))
		}
	}
	s.runFor(6 * s.leasePeriod) // The neighbor stops watching the holder.
	s.requireSuccess(s.startWrite(neighbor, 0))
}
