package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
