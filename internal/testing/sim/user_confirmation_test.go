package sim

import (
	"slices"
	"time"

	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// useDisjointVoters gives each site two nodes, so that the two ranges share no holder.
func useDisjointVoters(chosen *settings) {
	chosen.rangeCount, chosen.copiesPerSite, chosen.siteNodeCounts = 2, 1, slices.Repeat([]int{2}, len(chosen.siteNodeCounts))
}

// groupNodes returns the holders of the membership record's range and those of the other range, each with the voters first.
func (s *simulation) groupNodes() (recordHolders, otherHolders nodeIDs) {
	recordRange := s.cluster.LocateKey([]byte(command.MembershipKey))
	for _, site := range s.cluster.Sites {
		nodes := s.cluster.GetSiteNodes(site.Name)
		recordHolders, otherHolders = append(recordHolders, nodes[recordRange]), append(otherHolders, nodes[1-recordRange])
	}
	return recordHolders, otherHolders
}

// changeUsers stands for a user command at a node, with its wait.
func (s *simulation) changeUsers(id topology.NodeID) {
	s.changeSettings(s.getNode(id), clustersettings.Change{})
	s.runFor(clustersettings.SpreadTimeout)
}

// requireConfirmations requires that the nodes are confirmed, or that they are not, throughout several lifetimes.
func (s *simulation) requireConfirmations(isExpected bool, ids nodeIDs) {
	for end := s.now + 3*clustersettings.ConfirmationLifetime; s.now < end; s.runFor(50 * time.Millisecond) {
		for _, id := range ids {
			if isConfirmed := s.getNode(id).process.engine.GetConfirmation() == settingssync.Confirmed; isConfirmed && !isExpected {
				s.failf("outdated-users", "node %d serves without the latest change of the users", id)
			} else if !isConfirmed && isExpected {
				s.failf("unavailable", "node %d has not confirmed its users", id)
			}
		}
	}
}

var userConfirmationScenarios = []scenario{
	{"partitioned-voters-miss-a-user-change", 3, 1, useDisjointVoters, func(s *simulation) {
		recordHolders, otherHolders := s.groupNodes()
		s.dropMessages(recordHolders, otherHolders)
		s.changeUsers(recordHolders[0])
		s.requireConfirmations(false, otherHolders)
		s.requireConfirmations(true, recordHolders)
	}},
	{"record-voters-are-down", 3, 4, func(chosen *settings) {
		useDisjointVoters(chosen)
		chosen.startsAtVersion8, chosen.leasePeriod, chosen.minLatency, chosen.maxLatency = true, 2*time.Second, 150*time.Millisecond, 160*time.Millisecond
	}, func(s *simulation) {
		recordHolders, otherHolders := s.groupNodes()
		s.finishUpgrade(s.getNode(1))
		s.requireConfirmations(true, slices.Concat(otherHolders, recordHolders))
		s.crashNodes(recordHolders[:3]...)
		s.requireConfirmations(true, slices.Concat(otherHolders, recordHolders[3:]))
	}},
	{"emptied-node-joins-partitioned-voters", 3, 1, useDisjointVoters, func(s *simulation) {
		recordHolders, otherHolders := s.groupNodes()
		s.dropMessages(recordHolders, otherHolders)
		s.changeUsers(recordHolders[0])
		emptied := recordHolders[3]
		s.crashNodes(emptied)
		s.runFor(s.leasePeriod)
		s.healLinks()
		outdated := append(otherHolders, emptied)
		s.dropMessages(recordHolders[:3], outdated)
		s.restoreDisk(emptied, newDisk(s.cluster))
		s.runFor(s.leasePeriod)
		s.requireConfirmations(false, outdated)
	}},
}
