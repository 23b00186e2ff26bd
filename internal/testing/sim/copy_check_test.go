package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

func useShortCheckpoints(chosen *settings) {
	chosen.checkpointInterval, chosen.digestInterval = time.Second, time.Second/2
}

// copyScenarios leave the voters 1 and 2 as the only majority, and let voter 2 give up its copy if it may (rule R7).
var copyScenarios = []scenario{
	{"restarted-voter-is-offered-whole-snapshot", 3, 0, useSnapshots, func(s *simulation) {
		s.isolateNode(3)
		s.getNode(2).diskStalledUntil[replica.StateQueue] = time.Hour
		s.runTemplate(1, "SET key id")
		s.runTemplate(1, "DEL key")
		s.runFor(5 * time.Second) // Voter 1 compacts its log.
		s.getNode(1).disk.store.PurgeTombstones()
		s.getNode(2).diskStalledUntil[replica.StateQueue] = 0
		s.dropMessages(allNodes, allNodes, transport.RaftChannel) // Rule R6 does not end.
		s.restartNode(s.getNode(2), 0)
		s.runFor(2 * s.leasePeriod)
	}},
	{"voter-without-copy-gets-appends", 3, 0, useShortCheckpoints, func(s *simulation) {
		s.discardCorruptCopy()
		s.writeWithoutThirdVoter()
	}},
	{"restarted-voter-without-copy-gets-appends", 3, 0, useShortCheckpoints, func(s *simulation) {
		s.discardCorruptCopy()
		s.requireNoError(s.getNode(2).disk.store.Sync())
		s.restartNode(s.getNode(2), 0)
		s.runFor(2 * s.leasePeriod)
		s.writeWithoutThirdVoter()
	}},
	{"voter-that-lost-its-store-crashes-once-ready", 3, 0, func(chosen *settings) { chosen.checkpointInterval = 10 * time.Second }, func(s *simulation) {
		s.isolateNode(3)
		s.runTemplate(1, "SET key id")
		s.runFor(25 * time.Second) // The voters compact their logs.
		voter := s.getNode(2)
		restored := voter.disk
		restored.store = newDisk(s.cluster).store
		s.stallMessages(s.leasePeriod, allNodes, nodeIDs{2}, transport.SnapshotChannel) // The first checkpoint precedes the copy.
		s.restoreDisk(2, restored)
		s.runUntil(func() bool { return voter.process.engine.GetStatus().IsReady })
		s.restoreDisk(2, voter.disk.copyDisk()) // It lacks the unsynced part of the store.
		voter.disk.isReplacedByScript = false
		s.checkUsableCopies(0)
	}},
	{"source-of-three-loses-disk-during-deltas", 3, 1, useSnapshots, func(s *simulation) { s.loseSourceDuringInstall(false, 3) }},
	{"source-of-five-loses-disk-during-deltas", 5, 1, useSnapshots, func(s *simulation) { s.loseSourceDuringInstall(false, 4, 5) }},
	{"source-of-three-loses-disk-during-whole-snapshots", 3, 1, useSnapshots, func(s *simulation) { s.loseSourceDuringInstall(true, 3) }},
	{"source-of-five-loses-disk-during-whole-snapshots", 5, 1, useSnapshots, func(s *simulation) { s.loseSourceDuringInstall(true, 4, 5) }},
}

// loseSourceDuringInstall lets the voters absent and the non-voter miss writes. Node 1 begins an epoch with the other voters, and
// loses its disk once those have a part of its snapshot. A second recovery must keep the writes.
func (s *simulation) loseSourceDuringInstall(isWhole bool, absent ...topology.NodeID) {
	nonVoter, acceptors := topology.NodeID(len(s.nodes)), s.nodes[1:len(s.nodes)-1-len(absent)]
	s.crashNodes(append(absent, nonVoter)...)
	s.runTemplate(1, "SET key id")
	s.startWrite(1, 0)
	s.runFor(s.leasePeriod)
	s.dropMessages(nodeIDs{1}, allNodes, transport.RaftChannel) // Only the log of node 1 gets the entries that make up the delta.
	s.submitValues(32, 1)                                       // Each key is a chunk, and they exceed the flow window.
	s.startCommand(s.getNode(1).process, s.slots[0], step{kind: deleteStep})
	s.runFor(s.leasePeriod / 20)
	for _, n := range s.nodes[:1+len(acceptors)] {
		s.cutPower(n, 0)
	}
	s.runFor(s.leasePeriod / 20)
	s.healLinks()
	s.startNodes(nonVoter)
	s.checksEveryRecovery = true
	startRecovery := func() *operator {
		previous, o := s.appliedStates[0].epochStart, s.newOperator().startCommand()
		s.runUntil(func() bool { return s.appliedStates[0].epochStart != previous })
		for _, n := range s.selectNodes(func(*node) bool { return isWhole }) {
			n.disk.store.PurgeTombstones()
		}
		return o
	}
	for _, n := range acceptors {
		n.disk.hasReceivedChunk = false
	}
	startRecovery().isInterrupted = true
	s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(_, to *node, channel transport.Channel) bool {
		return channel == transport.SnapshotChannel && to.disk.hasReceivedChunk
	}})
	for _, n := range acceptors {
		s.runUntil(func() bool { return n.disk.hasReceivedChunk })
		if s.getNode(1).process.engine.GetStatus().ResumedRangeCount == 0 || n.process.engine.GetStatus().SnapshotCount > 0 {
			s.failf("precondition", "node %d is not receiving a snapshot from node 1", n.id)
		}
	}
	s.getNode(1).messagesLostUntil = s.now + 1
	s.restoreDisk(1, newDisk(s.cluster))
	s.healLinks()
	s.startNodes(absent...)
	s.requireNoError(startRecovery().waitUntilDone().err)
}

// discardCorruptCopy leaves voter 2 with a compacted Raft log and without a copy.
func (s *simulation) discardCorruptCopy() {
	s.runFor(5 * time.Second)
	s.dropMessages(nodeIDs{2}, allNodes, transport.SnapshotChannel)
	s.corruptRange(s.getNode(2), 0)
	s.runUntil(func() bool { return !s.hasCorruptKey(s.getNode(2), 0) })
}

func (s *simulation) writeWithoutThirdVoter() {
	s.isolateNode(3)
	s.startWrite(1, 0)
	s.runFor(2 * s.leasePeriod)
}

func (s *simulation) clearCopy(n *node) {
	s.isHistoryIgnored = true // The engine still serves reads from the copy.
	s.requireNoError(observedStore{n.disk.store, n.process}.Apply([]storage.Update{{Clear: true}}))
}

func TestClearingSecondCopyIsViolation(t *testing.T) {
	for name, prepareCluster := range map[string]func(*simulation){
		"first configuration":  func(*simulation) {},
		"after a voter change": func(s *simulation) { s.moveVoterRoles(1, 2, 4) },
		"after a recovery": func(s *simulation) {
			s.recoverWithout(3)
			s.startNodes(3)
		},
		"after the repair of a corrupt copy": func(s *simulation) {
			s.discardCorruptCopy()
			s.healLinks()
		},
	} {
		chosen, clearedCount := getScenarioSettings(3, 1), 0
		useShortCheckpoints(&chosen)
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			prepareCluster(s)
			s.checkWrites()
			s.runFor(5 * time.Second) // The Raft logs are compacted.
			for _, n := range s.nodes[:2] {
				clearedCount++
				s.clearCopy(n)
			}
		})
		require.Regexp(t, `only \[[34]\] can rebuild`, fmt.Sprint(result.Violation), name)
		require.Equal(t, 2, clearedCount, name)
	}
}

func TestDiscardOfCorruptCopyBesideLaggingVoterIsNoViolation(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		chosen := getScenarioSettings(3, 1)
		chosen.checkpointInterval = time.Second
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.runFor(5 * time.Second)
			s.isolateNode(3)
			s.repeatWrites(1, 5*time.Second)
			if isCorrupt {
				s.corruptRange(s.getNode(2), 0)
			}
			s.clearCopy(s.getNode(2))
			s.failf("end-of-script", "the discard was accepted")
		})
		require.Equal(t, chooseValue(isCorrupt, "end-of-script", "too-few-copies"), result.Violation.Kind, result.Violation)
	}
}

func TestSoleVoterMayDiscardItsCopyOnlyOnceItsSuccessorHasLoggedTheRemoval(t *testing.T) {
	for _, isRemovalLogged := range []bool{false, true} {
		chosen := getScenarioSettings(1, 1)
		useShortCheckpoints(&chosen)
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.checkWrites()
			s.runFor(5 * time.Second) // The Raft log is compacted.
			for _, n := range s.nodes {
				n.diskStalledUntil[replica.StateQueue] = time.Hour
			}
			if !isRemovalLogged {
				s.isolateNode(2)
			}
			s.assignVoterRoles(2)
			s.runFor(10 * time.Second)
			require.Equal(t, []topology.NodeID{1}, s.appliedStates[0].voters)
			s.clearCopy(s.getNode(1))
			s.failf("end-of-script", "the discard was accepted")
		})
		require.Equal(t, chooseValue(isRemovalLogged, "end-of-script", "too-few-copies"), result.Violation.Kind, result.Violation)
	}
}
