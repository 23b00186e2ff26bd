package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// createCluster starts and bootstraps the initial nodes.
func (s *simulation) createCluster() {
	s.links, s.siteLatencies = map[linkID]*link{}, map[[2]string]time.Duration{}
	var sites []topology.Site
	var nodes []topology.Node
	for index, nodeCount := range s.siteNodeCounts {
		name := fmt.Sprintf("site-%d", index+1)
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: index < s.voterSiteCount, IsStandby: slices.Contains(s.standbyIndexes, index)})
		for range nodeCount {
			nodes = append(nodes, s.createNode(name))
		}
	}
	s.configureCluster(sites, nodes)
	s.minVoterCount, s.settledVersion = countMinVoters(s.cluster), s.cluster.Version
	pendingCount := len(s.nodes)
	for _, p := range s.listProcesses() {
		p.callEngine(localSource, func() { p.engine.Bootstrap(func() { pendingCount-- }) })
	}
	s.waitUntil("unavailable", s.leasePeriod, func() string {
		if pendingCount > 0 {
			return fmt.Sprintf("%d nodes have not finished the bootstrap", pendingCount)
		}
		return ""
	})
}

func (s *simulation) createNode(site string) topology.Node {
	n := &node{
		id: topology.NodeID(len(s.nodes) + 1), site: site,
		drift: drawElement(s.random, 0, clock.MaxDrift), wallOffset: drawElement(s.random, -s.clockBound, s.clockBound),
	}
	if s.hasUnboundedClocks && s.drawChance(0.3) {
		n.unboundedUntil = time.Hour
	}
	s.nodes = append(s.nodes, n)
	return topology.Node{ID: n.id, Name: fmt.Sprintf("node-%d", n.id), Site: site}
}

// configureCluster adopts a configuration with the initial placement of sites and nodes.
func (s *simulation) configureCluster(sites []topology.Site, nodes []topology.Node) {
	topology.EndObsoleteReplacements(sites)
	next, err := topology.NewCluster(s.rangeCount, s.copiesPerSite, sites, nodes)
	s.requireNoError(err)
	if next = s.addKeyspace(next); s.cluster != nil {
		next.Version, next.Timestamp, next.LastNodeID = s.cluster.Version+1, s.cluster.Timestamp, s.cluster.GetNextNodeID()-1
	}
	next, err = topology.Decode(next.Encode()) // The digest covers LastNodeID.
	s.requireNoError(err)
	if s.startsAtVersion8 {
		next = next.WithClusterVersion(max(topology.ClusterVersion8, s.recordedSettings.ClusterVersion))
	} else if s.startsAtVersion9 {
		next = next.WithClusterVersion(max(topology.ClusterVersion9, s.recordedSettings.ClusterVersion))
	}
	s.adoptCluster(next)
}

// adoptCluster makes next the latest configuration, and starts the nodes that are new in it.
func (s *simulation) adoptCluster(next *topology.Cluster) {
	s.tracef("configuration %d has sites %v and nodes %v", next.Version, next.Sites, next.Nodes)
	s.cluster = next
	s.configureClocks()
	s.recordResidentSites()
	s.minVoterCount = min(s.minVoterCount, countMinVoters(next))
	for _, n := range s.nodes {
		if n.disk.store == nil {
			n.disk = newDisk(next)
			s.startNode(n)
		}
	}
}

func (s *simulation) giveConfiguration(p *process) {
	cluster := s.cluster
	p.callEngine(localSource, func() { p.engine.SetCluster(cluster) })
}

// announceCluster gives the latest configuration to a random member, from which it must spread.
func (s *simulation) announceCluster() {
	cluster := s.cluster
	if p := s.getNode(drawElement(s.random, cluster.Nodes...).ID).process; p != nil {
		s.giveConfiguration(p)
	}
	s.schedule(s.leasePeriod/2, func() {
		// The member may have crashed before it passed the configuration on.
		isStored := func(n *node) bool { return n.disk.cluster.Version == cluster.Version }
		storedCount := len(s.selectNodes(isStored))
		if s.cluster == cluster && storedCount < len(cluster.Nodes) {
			s.announceCluster()
		}
	})
}

func (s *simulation) selectNodes(isSelected func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.isRetired || !isSelected(n) })
}

// findMembershipProblem returns the empty string once every node has completed the latest configuration.
func (s *simulation) findMembershipProblem() string {
	for _, member := range s.cluster.Nodes {
		p := s.getNode(member.ID).process
		if p == nil || p.cluster.Version != s.cluster.Version {
			return fmt.Sprintf("node %d does not run configuration %d", member.ID, s.cluster.Version)
		}
		if status := p.engine.GetStatus(); status.MovingRangeCount+status.RecoveringRangeCount > 0 {
			return fmt.Sprintf("node %d has %d moving and %d recovering ranges", member.ID, status.MovingRangeCount, status.RecoveringRangeCount)
		}
	}
	return ""
}

// changeMembership makes a random change that an operator may make. A node leaves the configuration only if it
// is a voter in no range, or as the single failure of a cluster that tolerates one.
func (s *simulation) changeMembership() {
	s.updateLossState()
	if s.isReplacingVoter {
		return
	}
	sites, nodes := slices.Clone(s.cluster.Sites), slices.Clone(s.cluster.Nodes)
	site := &sites[s.random.IntN(len(sites))]
	siteNodes, voterCount := s.cluster.GetSiteNodes(site.Name), len(s.cluster.GetVoters(0))
	isSettled := s.findMembershipProblem() == ""
	var removed []topology.NodeID
	choice := s.random.IntN(6)
	switch {
	case choice == 0 && len(sites) < 7:
		name := fmt.Sprintf("site-%d", len(s.nodes)+1)
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: voterCount < topology.MaxVoterCount && s.drawChance(0.5)})
		nodes = append(nodes, s.createNode(name))
	case choice == 1 && len(siteNodes) == 1:
		nodes = append(nodes, s.createNode(site.Name))
	case choice == 2 && !site.IsVoter && !s.isKeyspaceVoterSite(site.Name) && isSettled:
		if removed = siteNodes[s.random.IntN(len(siteNodes)):]; len(removed) == len(siteNodes) {
			name := site.Name
			sites = slices.DeleteFunc(sites, func(other topology.Site) bool { return other.Name == name })
		}
	case choice == 3 && site.IsVoter && isSettled && voterCount >= 3 && s.mayLoseDisks(false, s.getNode(siteNodes[0])):
		removed, s.isReplacingVoter = []topology.NodeID{drawElement(s.random, siteNodes...)}, true
		nodes = append(nodes, s.createNode(site.Name))
		s.result.Counts["voter replacement"]++
	case choice >= 4:
		for range choice - 3 {
			if site.IsVoter && voterCount > 1 {
				site.IsVoter, voterCount = false, voterCount-1
			} else if !site.IsVoter && voterCount < topology.MaxVoterCount {
				site.IsVoter, voterCount = true, voterCount+1
			}
			site = &sites[s.random.IntN(len(sites))]
		}
		if s.hasWrongMajority(sites) {
			return
		}
	default:
		return
	}
	if lostCount := len(s.selectNodes(func(n *node) bool { return n.hasLostData })); lostCount > 0 && choice >= 4 && !s.mayLoseDisks(lostCount > (voterCount-1)/2) {
		return
	}
	for _, id := range removed {
		// Half of the removed nodes keep running, and must not answer from their old copies.
		if s.getNode(id).isRetired = true; s.drawChance(0.5) {
			s.crashNode(s.getNode(id))
		}
	}
	s.configureCluster(sites, slices.DeleteFunc(nodes, func(n topology.Node) bool { return slices.Contains(removed, n.ID) }))
	s.announceCluster()
}
