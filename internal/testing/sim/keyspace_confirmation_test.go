package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/network/transport"
)

func (s *simulation) forbidSites(ids ...topology.NodeID) {
	for _, id := range ids {
		s.forbiddenSites = append(s.forbiddenSites, s.getNode(id).site)
	}
}

// restartWithOldConfiguration keeps the node from receiving the current configuration, and gives it commands of the keyspace from its start on.
func (s *simulation) restartWithOldConfiguration(id topology.NodeID, backup disk) {
	s.dropMessages(nodeIDs{id}, append(nodeIDs{7}, allNodes...), transport.SnapshotChannel)
	s.restoreDisk(id, backup)
	s.startRegionalCommands(id)
}

func (s *simulation) startRegionalCommands(id topology.NodeID) {
	for range 10 {
		for _, kind := range []stepKind{getAllStep, incrementStep} {
			s.startCommand(s.getNode(id).process, s.slots[0], step{kind: kind})
		}
		s.runFor(50 * time.Millisecond)
	}
	s.runFor(4 * time.Second)
}

func useVersion8(chosen *settings) { chosen.startsAtVersion8 = true }

// missFirstSettings stores the first settings while the absent voters are down, and then leaves only the voters 2 to 4 running.
func (s *simulation) missFirstSettings(absent ...topology.NodeID) {
	s.crashNodes(absent...)
	s.finishUpgrade(s.getNode(1))
	s.runFor(s.leasePeriod)
	s.retireNode(1)
	s.retireNode(5)
	s.runFor(s.leasePeriod)
	s.startNodes(absent...)
}

func (s *simulation) restartAfterMissedSettings(id topology.NodeID) {
	s.missFirstSettings(3)
	s.waitUntilServing()
	s.crashNodes(id)
	s.startNodes(id)
	s.requireWriteWithin(id, 3*s.leasePeriod)
}

var keyspaceConfirmationScenarios = []scenario{
	{"needed-voter-missed-the-first-settings", 5, 0, useVersion8, func(s *simulation) {
		s.missFirstSettings(3)
		s.waitUntilServing()
		s.waitForCommands()
	}},
	{"two-needed-voters-missed-the-first-settings", 5, 0, useVersion8, func(s *simulation) {
		s.missFirstSettings(3, 4)
		s.waitUntilServing()
		s.waitForCommands()
	}},
	{"voter-that-missed-the-first-settings-restarts", 5, 0, useVersion8, func(s *simulation) { s.restartAfterMissedSettings(3) }},
	{"holder-restarts-beside-voter-that-missed-the-first-settings", 5, 1, useVersion8, func(s *simulation) { s.restartAfterMissedSettings(6) }},
	{"emptied-voter-confirms-no-configuration", 3, 0, nil, func(s *simulation) {
		s.crashNodes(1, 2, 3)
		s.restoreDisk(1, newDisk(s.cluster))
		s.startNodes(2) // The voters 1 and 3 may have stored a change without it.
		if s.runFor(2 * s.leasePeriod); s.getNode(2).process.engine.IsConfigurationConfirmed(topology.GlobalKeyspace) {
			s.failf("residency", "node 2 has confirmed its configuration with the emptied node 1")
		}
	}},
	{"emptied-node-lacks-a-keyspace", 3, 3, useLaterKeyspace, func(s *simulation) {
		initial := s.cluster
		s.createKeyspace()
		s.forbidSites(1, 2, 3)
		s.restartWithOldConfiguration(6, newDisk(initial))
	}},
	{"emptied-node-forwards-to-its-neighbor", 3, 3, func(chosen *settings) {
		useLaterKeyspace(chosen)
		chosen.siteNodeCounts[5], chosen.copiesPerSite, chosen.rangeCount = 2, 2, 2
	}, func(s *simulation) {
		initial := s.cluster
		s.createKeyspace()
		s.forbidSites(1, 2, 3)
		s.dropFeed(6) // Without a copy, the neighbor can only forward the reads again.
		s.restoreDisk(6, newDisk(s.cluster))
		s.runFor(s.leasePeriod)
		s.restartWithOldConfiguration(7, newDisk(initial))
	}},
	{"emptied-node-has-former-keyspace-voters", 3, 3, func(chosen *settings) {
		useKeyspace(chosen)
		chosen.keyspaceSiteIndexes = []int{0, 3, 4, 5}
	}, func(s *simulation) {
		initial := s.cluster
		s.moveKeyspace(2, 4, 5, 6)
		s.forbidSites(1)
		s.restartWithOldConfiguration(6, newDisk(initial))
	}},
	{"forwarding-node-misses-a-configuration", 3, 3, func(chosen *settings) {
		useKeyspace(chosen)
		chosen.allowsForwarding = true
	}, func(s *simulation) {
		s.runFor(s.leasePeriod)
		s.dropMessages(nodeIDs{1}, allNodes, transport.SnapshotChannel)
		s.areClientsStopped = true
		s.runFor(4 * time.Second)
		next, err := s.cluster.ChangeKeyspace(1, s.cluster.Keyspaces[0].Sites, s.cluster.Keyspaces[0].VoterSites, true)
		s.requireNoError(err)
		s.adoptCluster(next)
		s.giveConfiguration(s.getNode(4).process)
		s.runFor(s.leasePeriod)
		s.forbidSites(4, 5, 6) // Node 1 cannot know which of them the configuration has removed.
		s.startRegionalCommands(1)
		s.forbiddenSites, s.areClientsStopped = nil, false
	}},
	{"idle-forwarding-site-is-cut-off-with-the-region", 3, 4, func(chosen *settings) {
		useKeyspace(chosen)
		chosen.allowsForwarding = true
	}, func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2, 3}, nodeIDs{4, 5, 6, 7})
		s.runFor(20 * s.leasePeriod)
		if s.getNode(7).process.engine.GetKeyspaceConfirmation(1) != settingssync.Confirmed {
			s.failf("unavailable", "node 7 has not confirmed its users with the voters of the keyspace")
		}
	}},
}
