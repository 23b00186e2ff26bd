package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func useSites(voterCount, holderCount int) func(*settings) {
	return func(chosen *settings) { *chosen = getScenarioSettings(voterCount, holderCount) }
}

// requireDeclarationIsNecessary requires a stale read after the restore of the disks that prepareDisks returns, and none
// if their nodes start with serve --restored.
func requireDeclarationIsNecessary(t *testing.T, voterCount int, prepareDisks func(*simulation) map[topology.NodeID]disk) {
	for _, isDeclared := range []bool{false, true} {
		violation := findViolation(t, "stale-read", useSites(voterCount, 0), func(s *simulation) {
			disks := prepareDisks(s)
			for _, id := range slices.Sorted(maps.Keys(disks)) {
				restored := disks[id]
				if restored.isRolledBack = isDeclared; isDeclared {
					restored = restored.cloneDisk()
				}
				s.restoreDisk(id, restored)
			}
			s.runFor(4 * s.leasePeriod)
			if 2*len(disks) > len(s.cluster.GetVoters(0)) {
				s.suspendChecks() // No disk has the writes.
				s.restartChecks()
			}
			s.healLinks()
			for _, n := range s.nodes {
				s.startNode(n)
			}
		})
		assert.Equal(t, isDeclared, violation == nil, "isDeclared %v, violation %v", isDeclared, violation)
	}
}

func TestSnapshotOfAVoterMachineMustBeDeclared(t *testing.T) {
	requireDeclarationIsNecessary(t, 3, func(s *simulation) map[topology.NodeID]disk {
		return map[topology.NodeID]disk{2: s.writeOnlyToRaftLogs(5)}
	})
}

// recoverAfterDiskSnapshot restores voter 2 to a disk without the last writes, which only unreachable nodes still have.
func recoverAfterDiskSnapshot(s *simulation, mode forcedrecovery.Mode) error {
	s.isolateNode(4)
	s.restoreDisk(2, s.writeOnlyToRaftLogs(5).cloneDisk())
	o := s.newOperator()
	o.mode, s.checksEveryRecovery = mode, true
	o.startCommand().waitUntilDone()
	s.startCommand(s.getNode(2).process, s.slots[0], step{kind: getAllStep})
	s.runFor(s.leasePeriod)
	return o.err
}

func TestLosslessRecoveryLosesNoWriteAfterASnapshotOfADisk(t *testing.T) {
	assert.Nil(t, findViolation(t, "not-linearizable", useSites(3, 1), func(s *simulation) {
		assert.ErrorIs(t, recoverAfterDiskSnapshot(s, forcedrecovery.ResumeIfLossless), forcedrecovery.ErrTooFewLogs)
	}))
}

func TestFalseAssumptionOfNoRestoreLosesWrites(t *testing.T) {
	assert.NotNil(t, findViolation(t, "not-linearizable", useSites(3, 1), func(s *simulation) {
		t.Log(recoverAfterDiskSnapshot(s, forcedrecovery.ResumeAssumingNoRestore))
	}))
}

func TestRestoreOfSeveralVotersMustBeDeclared(t *testing.T) {
	requireDeclarationIsNecessary(t, 3, func(s *simulation) map[topology.NodeID]disk {
		backups := s.backUpDisks(1, 2)
		s.writeOnlyToRaftLogs(5)
		return backups
	})
	requireDeclarationIsNecessary(t, 5, (*simulation).writeToFirstThreeVoters)
}

func TestRestoreOfFormerSoleVoterMustBeDeclared(t *testing.T) {
	requireDeclarationIsNecessary(t, 1, func(s *simulation) map[topology.NodeID]disk {
		backups := s.backUpDisks(1)
		s.growToFiveVoters()
		s.repeatWrites(2, time.Second)
		s.isolateNode(1)
		s.runFor(s.leasePeriod)
		return backups
	})
}

// An assumption of docs/guarantees.md: the voters 1 and 2 get the same messages in both runs, and must serve in the first.
func TestDestroyedVotersMustBePoweredOff(t *testing.T) {
	requireNoViolation(t, useSites(3, 2), func(s *simulation) {
		s.crashNodes(3, 4, 5)
		s.requireContinuousService(1)
	})
	assert.NotNil(t, findViolation(t, "stale-read", useSites(3, 2), func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4, 5})
		o := s.declareDestroyed(1, 2)
		o.assumesPoweredOff = true
		o.requireResumption()
		s.repeatWrites(3, time.Second)
	}))
}

// recoverAfterUnknownGrowth adds the voters 3 and 4 to the voter 1, returns the nodes 1 and 2 to their state before that, and
// runs leasekv recover at those two with the first configuration. Only the nodes in cutOff get no message of a later voter.
func recoverAfterUnknownGrowth(s *simulation, cutOff nodeIDs) error {
	original, sites, nodes := s.cluster, slices.Clone(s.cluster.Sites), slices.Clone(s.cluster.Nodes)
	backup := s.backUpDisk(2)
	for _, name := range []string{"site-3", "site-4"} {
		site := sites[0]
		site.Name = name
		sites, nodes = append(sites, site), append(nodes, s.createNode(name))
	}
	s.applyConfiguration(sites, nodes)
	s.runFor(5 * s.leasePeriod)
	s.crashNodes(1, 2)
	s.dropMessages(cutOff, nodeIDs{3, 4})
	s.requireWriteWithin(3, 2*s.leasePeriod)
	s.keepsOldFiles = true
	s.restoreDisk(1, newDisk(original))
	s.restoreDisk(2, backup)
	o := s.newOperator(3, 4)
	o.knownCluster, s.checksEveryRecovery = original, true
	o.startCommand().waitUntilDone()
	s.repeatWrites(3, time.Second)
	s.runFor(s.leasePeriod)
	s.keepsOldFiles = false
	return o.err
}

func TestRecoveryNoticesLaterVotersThatTryToConnect(t *testing.T) {
	requireNoViolation(t, useSites(1, 1), func(s *simulation) {
		assert.ErrorContains(t, recoverAfterUnknownGrowth(s, nodeIDs{1}), "joined after")
	})
}

// An assumption of docs/guarantees.md: every node of the file answers, with the state of a cluster that has never grown.
func TestRecoveryNeedsAFileOrNodeThatKnowsTheLaterVoters(t *testing.T) {
	assert.NotNil(t, findViolation(t, "stale-read", useSites(1, 1), func(s *simulation) {
		t.Log(recoverAfterUnknownGrowth(s, nodeIDs{1, 2}))
	}))
}

// The nodes that answer have the same state as if the voters 1 and 2 were merely down.
func TestRecoveryNeedsBothSilentVotersBesideAnEmptyOne(t *testing.T) {
	requireNoViolation(t, useSites(5, 1), func(s *simulation) {
		original, nodes := s.cluster, slices.Clone(s.cluster.Nodes)
		s.dropMessages(nodeIDs{1, 2, 3, 7}, nodeIDs{4, 5, 6})
		nodes[3] = s.createNode(nodes[3].Site)
		s.configureCluster(s.cluster.Sites, nodes)
		s.giveConfiguration(s.getNode(1).process)
		s.runFor(10 * s.leasePeriod)
		s.crashNodes(3)
		s.healLinks()
		s.dropMessages(nodeIDs{1, 2, 7}, nodeIDs{3, 4, 5, 6})
		s.runFor(s.leasePeriod)
		s.restoreDisk(3, newDisk(original))
		o := s.newOperator(1, 2, 7)
		o.knownCluster = original
		o.requireRefusal(forcedrecovery.ErrMissingNodes)
		assert.Equal(t, []topology.NodeID{1, 2}, o.outcome.Blocked[0].MissingNodes)
		s.requireWriteWithin(1, s.leasePeriod)
		s.retireNode(4)
	})
}

// findOutage returns the violation of awaitService, which must have expectedKind, and after which hasCause must hold. injectFault must have none.
func findOutage(t *testing.T, expectedKind string, adjustSettings func(*settings), injectFault, awaitService func(*simulation), hasCause func(*simulation) bool) *Violation {
	var faulted *simulation
	violation := findViolation(t, expectedKind, adjustSettings, func(s *simulation) {
		injectFault(s)
		faulted = s
		awaitService(s)
	})
	require.True(t, violation == nil || faulted != nil && hasCause(faulted), "another cause of %+v", violation)
	return violation
}

func TestAbandonedEpochWithoutAncestryStopsNoRange(t *testing.T) {
	assert.Nil(knownissue.ExpectFailure(t, "abandoned-epoch-at-old-release"), findOutage(t, "availability", useSites(3, 1), func(s *simulation) {
		backup := s.backUpDisk(3)
		s.suspendChecks()
		recoverFromBackup := func() {
			s.restoreDisk(1, newDisk(s.cluster))
			s.restoreDisk(2, newDisk(s.cluster))
			s.restoreDisk(3, backup.cloneDisk())
			s.resumeRanges()
			s.repeatWrites(1, time.Second)
		}
		recoverFromBackup()
		abandoned := s.backUpDisk(4)
		s.crashNodes(4)
		recoverFromBackup()
		states, err := abandoned.store.LoadRanges()
		s.requireNoError(err)
		metadata, err := rangelog.DecodeMetadata(states[0].Metadata)
		s.requireNoError(err)
		metadata.Membership.Origin = rangelog.EpochOrigin{} // Release 5fa2a26 stores no ancestry.
		s.requireNoError(abandoned.store.Apply([]storage.Update{{Metadata: metadata.Encode()}}))
		s.restoreDisk(4, abandoned)
		s.runFor(3 * s.leasePeriod)
	}, func(s *simulation) {
		s.requireWriteWithin(1, s.leasePeriod)
	}, func(s *simulation) bool {
		return s.getNode(1).process.engine.GetStatus().HistoryConflictCount > 0
	}))
}

// The nodes that answer have the same state as in recoverAfterDiskSnapshot.
func TestTwoRebootedVotersOfThreeWaitForTheThird(t *testing.T) {
	requireNoViolation(t, useSites(3, 1), func(s *simulation) {
		s.crashNodes(3)
		s.rebootNodes(1, 2)
		s.runFor(5 * s.leasePeriod)
		s.requireBlockage(1, "node-3 does not answer")
	})
}

func TestOutagesEndWithoutAnOperator(t *testing.T) {
	assert.Nil(knownissue.ExpectFailure(t, "restored-short-lease-period"), findOutage(t, "availability", useSites(3, 0), func(s *simulation) {
		s.restoreDisks(backUpShortLeasePeriod(s))
	}, func(s *simulation) {
		s.requireWriteWithin(1, 5*s.leasePeriod)
	}, func(s *simulation) bool {
		state := s.getNode(1).process.engine.GetStatus()
		isTooDistant := func(peer status.Peer) bool { return peer.IsAnswering && peer.RoundTripMs > state.MaxRoundTripMs }
		return state.LeasedRangeCount == 0 && isTooDistant(state.Peers[0]) && isTooDistant(state.Peers[1])
	}))
	assert.Nil(knownissue.ExpectFailure(t, "cuts-need-majority-of-clocks"), findOutage(t, "stalled-stream", useSites(3, 0), func(s *simulation) {
		s.crashNodes(3)
		s.restartWithSourceError(1, 0)
		s.restartWithSourceError(2, -time.Hour)
		s.startChangeReaders()
	}, (*simulation).waitForChangeReaders, func(s *simulation) bool {
		engine := s.getNode(1).process.engine
		return engine.GetStatus().IsReady && !engine.ReadWallTime(0).IsBounded()
	}))
}

func TestRecoveryOfASoleVoterNeedsEveryNodeThatMayHaveItsRole(t *testing.T) {
	requireNoViolation(t, useSites(1, 3), func(s *simulation) {
		original := s.cluster
		s.crashNodes(3, 4)
		s.assignVoterRoles(2)
		s.runFor(5 * s.leasePeriod)
		s.crashNodes(1)
		s.isolateNode(2)
		s.runFor(s.leasePeriod)
		s.keepsOldFiles = true
		s.restoreDisk(1, newDisk(original))
		s.startNodes(3, 4)
		o := s.newOperator(2)
		o.knownCluster = original
		o.requireRefusal(forcedrecovery.ErrMissingNodes)
		assert.Equal(t, []topology.NodeID{2}, o.outcome.Blocked[0].MissingNodes)
		s.requireWriteWithin(2, s.leasePeriod)
		s.keepsOldFiles = false
	})
}

// Node 1 chooses its grant duration as the only voter. As the source of the recovery, it keeps its role until its lease is stable.
func TestFormerVoterBecomesReadyAfterRecoveryDuringItsMove(t *testing.T) {
	t.Parallel()
	chosen := getScenarioSettings(1, 1)
	chosen.leasePeriod, chosen.minLatency, chosen.maxLatency, chosen.jitter = time.Second, 37*time.Millisecond, 38*time.Millisecond, 18*time.Millisecond
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.repeatWrites(1, s.leasePeriod) // The stored commit index lags, so the log of node 1 is ahead of the copy of node 2.
		s.crashNodes(1)
		backup := s.getNode(1).disk.cloneDisk()
		backup.isRolledBack = true
		s.suspendChecks()
		s.restoreDisk(1, backup)
		s.restoreDisk(2, newDisk(s.cluster))
		s.runFor(3 * s.leasePeriod)
		s.assignVoterRoles(2)
		s.runFor(3 * s.leasePeriod)
		s.resumeRanges()
		s.runFor(10 * s.leasePeriod)
		assert.Zero(t, s.getNode(1).process.engine.GetStatus().VoterRangeCount)
		s.waitUntilServing()
		s.restartChecks()
		s.checkWrites()
	})
	assert.Nil(t, result.Violation)
}
