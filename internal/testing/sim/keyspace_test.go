package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// TestKeyspaceSeeds runs a fiftieth of the seeds of TestSeeds, and at least six, with a regional keyspace.
func TestKeyspaceSeeds(t *testing.T) {
	runSeeds(t, max(*seedCount/50, min(*seedCount, 6)), func(seed uint64) {
		if result := runScript(seed, getTraceOutput(), drawKeyspaceSettings(seed), (*simulation).runRandomFaults); result.Violation != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestKeyspaceSeeds -first-seed %d -seed-count 1 -trace-events", seed, result.Violation, seed)
		}
	})
}

// measureWriteTime returns the median latency of writes to the slot through nodes in turn.
func (s *simulation) measureWriteTime(nodes []*node, target *slot, writeCount int) time.Duration {
	latencies := make([]time.Duration, writeCount)
	for index := range latencies {
		s.runFor(s.drawDuration(0, 50*time.Millisecond))
		op := s.startCommand(nodes[index%len(nodes)].process, target, step{kind: setStep})
		if s.runUntil(func() bool { return op.outcome != pending }); op.outcome != succeeded {
			s.failf("unavailable", "%v did not succeed", op)
		}
		latencies[index] = op.returnedAt - op.calledAt
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// The region's round trips take 20 ms, and all others 280 ms. Its first site also votes in the global keyspace.
func TestRegionalWriteTakesOnlyRegionalRoundTrips(t *testing.T) {
	t.Parallel()
	measure := func(siteCount, firstIndex int, keyspace keyspaceSettings) (firstSlotTime, secondSlotTime time.Duration) {
		chosen := getScenarioSettings(3, siteCount-3)
		chosen.keyspaceSettings, chosen.slotCount, chosen.clockBound, chosen.visibility.Mode = keyspace, 2, time.Millisecond, replica.ScheduleAll
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(min(from, to) >= firstIndex && max(from, to) < firstIndex+3, 10*time.Millisecond, 140*time.Millisecond)
		}
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			region := s.nodes[firstIndex:][:3]
			s.waitUntilServing()
			s.measureWriteTime(region, s.slots[0], 9) // The first writes measure the lead.
			s.measureWriteTime(region, s.slots[1], 9)
			s.waitForCommands() // With forwarding, that opens streams from the other sites.
			firstSlotTime, secondSlotTime = s.measureWriteTime(region, s.slots[0], 63), s.measureWriteTime(region, s.slots[1], 21)
		})
		require.Nil(t, result.Violation)
		return firstSlotTime, secondSlotTime
	}
	separate, _ := measure(3, 0, keyspaceSettings{})
	_, baseline := measure(6, 2, keyspaceSettings{})
	for _, allowsForwarding := range []bool{false, true} {
		regional, global := measure(6, 2, keyspaceSettings{keyspaceSiteIndexes: []int{2, 3, 4}, keyspaceVoterCount: 3, allowsForwarding: allowsForwarding})
		t.Logf("forwarding %t: regional %v, in a separate cluster %v; global %v, without a keyspace %v", allowsForwarding, regional, separate, global, baseline)
		require.LessOrEqual(t, regional, separate*115/100)
		require.LessOrEqual(t, global, baseline*11/10)
	}
}

// useKeyspace places the first slot's keyspace at nodes 4 to 6.
func useKeyspace(chosen *settings) {
	chosen.keyspaceSettings, chosen.slotCount = keyspaceSettings{keyspaceSiteIndexes: []int{3, 4, 5}, keyspaceVoterCount: 3}, 2
}

func useLaterKeyspace(chosen *settings) {
	useKeyspace(chosen)
	chosen.createsKeyspaceLater = true
}

func (s *simulation) moveKeyspace(ids ...int) {
	var sites []string
	for _, id := range ids {
		sites = append(sites, s.nodes[id-1].site)
	}
	s.changeKeyspace(sites)
	s.waitForKeyspaceChange()
}

var keyspaceScenarios = []scenario{
	{"region-is-cut-off", 3, 3, useKeyspace, func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2, 3}, nodeIDs{4, 5, 6})
		s.changeUsers(1)
		s.restartNode(s.getNode(5), time.Second)
		s.runFor(3 * clustersettings.ConfirmationLifetime)
		s.requireConfirmations(false, nodeIDs{4, 5, 6})
		for _, n := range s.nodes[3:] {
			if n.process.engine.GetKeyspaceConfirmation(1) != settingssync.Confirmed || !s.canReadLocally(n.process, s.slots[0]) {
				s.failf("unavailable", "node %d does not serve its keyspace", n.id)
			}
		}
		s.measureWriteTime(s.nodes[3:], s.slots[0], 21)
		s.dropMessages(nodeIDs{4}, nodeIDs{5, 6})
		if s.runFor(2 * clustersettings.ConfirmationLifetime); s.getNode(4).process.engine.GetKeyspaceConfirmation(1) != settingssync.Unconfirmed {
			s.failf("outdated-users", "node 4 confirms its users without the voters of its keyspace")
		}
	}},
	{"other-site-asks-for-regional-key", 3, 3, useKeyspace, func(s *simulation) {
		for _, kind := range []stepKind{getStep, setStep} {
			op := s.startCommand(s.getNode(1).process, s.slots[0], step{kind: kind})
			if s.runFor(time.Second); !strings.HasPrefix(op.reply, "-WRONGSITE keyspace 'region' is served only at site-4, site-5, site-6, and this is site ") {
				s.failf("residency", "%v is not refused", op)
			}
		}
	}},
	{"region-recovers-while-cut-off", 3, 3, useKeyspace, func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2, 3}, nodeIDs{4, 5, 6})
		s.suspendChecks()
		s.restoreDisk(4, newDisk(s.cluster))
		s.restoreDisk(5, newDisk(s.cluster))
		s.newOperator(1, 2, 3).requireRefusal(forcedrecovery.ErrMissingNodes) // The global ranges have no voter that answers.
		regional := s.newOperator(1, 2, 3)
		regional.keyspaces = []topology.KeyspaceID{1}
		s.requireNoError(regional.startCommand().waitUntilDone().err)
		if plans := regional.outcome.Resumed; len(plans) != 1 || plans[0].Range != 1 || plans[0].Best.Resumable.Index <= 1 {
			s.failf("wrong-plan", "the plans are %+v, expected one that keeps the keys of range 1", plans)
		}
		s.restartChecks()
		s.waitUntil("unavailable", s.getConvergenceTimeout(), func() string {
			return chooseValue(s.canReadLocally(s.getNode(4).process, s.slots[0]), "", "node 4 has no lease")
		})
		s.measureWriteTime(s.nodes[3:], s.slots[0], 21)
	}},
	{"keyspace-voters-are-destroyed", 3, 3, func(chosen *settings) {
		useKeyspace(chosen)
		chosen.keyspaceSiteIndexes = append(chosen.keyspaceSiteIndexes, 2)
	}, func(s *simulation) {
		s.retireNode(4)
		s.retireNode(5)
		next, err := s.cluster.RemoveDestroyedNodes(nodeIDs{4, 5}, nil)
		s.requireNoError(err)
		s.adoptCluster(next)
		s.requireNoError(s.newOperator().declareRemovedNodes().startCommand().waitUntilDone().err)
	}},
	{"node-is-restored-from-before-a-keyspace", 3, 3, useLaterKeyspace, func(s *simulation) {
		backup := s.backUpDisk(6)
		s.createKeyspace()
		s.checkWrites()
		s.dropMessages(nodeIDs{6}, allNodes, transport.SnapshotChannel) // It keeps the old configuration.
		s.restoreDisk(6, backup)
		for _, kind := range []stepKind{getAllStep, incrementStep, getAllStep} {
			s.runFor(time.Second)
			s.startCommand(s.getNode(6).process, s.slots[0], step{kind: kind})
		}
		s.runFor(500 * time.Millisecond)
	}},
	{"write-crosses-a-reservation", 3, 3, useLaterKeyspace, func(s *simulation) {
		s.createSlots(500) // Their keys have the prefix, and are still in the global keyspace.
		s.slots[0].rangeID = 0
		s.stallMessages(500*time.Millisecond, nodeIDs{6}, allNodes, transport.RequestChannel)
		op := s.startCommand(s.getNode(6).process, s.slots[0], step{kind: setStep})
		s.storeEverywhere(s.cluster.ReservePrefix(s.buildInitialKeyspace(s.cluster), "reservation"))
		if s.runUntil(func() bool { return op.outcome != pending }); op.outcome != refused {
			s.failf("hidden-key", "%v follows the reservation of its prefix", op)
		}
		s.createKeyspace()
	}},
	{"restore-fence-crosses-a-creation", 3, 3, useLaterKeyspace, func(s *simulation) {
		s.createKeyspace()
		s.checkWrites()
		for _, expected := range [][2]string{{"@" + topology.GlobalKeyspaceName, "-ERR index is of keyspace"}, {"", "-ERR index names no"}, {"@" + keyspaceName, ":1"}} {
			request := s.parseSlotCommand("SETIFUNCHANGED", []byte("99999"+expected[0]), []byte("99999"), []byte("0"), []byte("old"))
			reply := s.submitRequest(4, request, command.PipelinedPriority)
			if s.runUntil(func() bool { return *reply != "" }); !strings.HasPrefix(*reply, expected[1]) {
				s.failf("restore-fence", "the reply for the index suffix %q is %q, expected %q", expected[0], *reply, expected[1])
			}
		}
	}},
	{"crash-loses-a-new-keyspace", 3, 3, useLaterKeyspace, func(s *simulation) {
		s.createKeyspace()
		s.checkWrites()
		for _, n := range s.nodes[3:] { // The log is synced before the configuration.
			s.restartNode(n, time.Millisecond)
			n.disk.cluster = s.reservedCluster
		}
		s.runFor(s.leasePeriod)
	}},
	{"former-keyspace-voter-is-restored", 3, 3, useKeyspace, func(s *simulation) {
		backup := s.backUpDisk(6)
		s.moveKeyspace(3, 4, 5)
		s.measureWriteTime(s.nodes[3:5], s.slots[0], 21)
		s.dropMessages(nodeIDs{6}, allNodes, transport.SnapshotChannel) // It keeps the old configuration, and asks for the feed.
		s.restoreDisk(6, backup)
		s.measureWriteTime(s.nodes[3:5], s.slots[0], 21)
		s.healLinks()
		s.waitUntil("residency", s.getConvergenceTimeout(), s.findForeignCopy)
	}},
}
