//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// replaceVoter is leasekv node replace for a node that has just failed.
func (s *simulation) replaceVoter(id topology.NodeID) {
	s.retireNode(id)
	nodes := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(member topology.Node) bool { return member.ID == id })
	s.applyConfiguration(s.cluster.Sites, append(nodes, s.createNode(s.getNode(id).site)))
}

// requireChangeSurvivesFault calls injectFault after each number of steps of a change, which must then end without an operator.
func requireChangeSurvivesFault(t *testing.T, voterCount int, beginChange func(*simulation), injectFault func(*simulation, topology.NodeID), targets ...topology.NodeID) {
	for _, id := range targets {
		for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
			result := runScript(*firstSeed, getTraceOutput(), getScenarioSettings(voterCount, 2), func(s *simulation) {
				s.waitUntilServing()
				s.checkWrites()
				beginChange(s)
				for range stepCount {
					previous := s.describeVoterStates()
					s.runUntil(func() bool { return s.describeVoterStates() != previous || s.findMembershipProblem() == "" })
				}
				isComplete = s.findMembershipProblem() == ""
				injectFault(s, id)
				s.isOperatorOnCall = false
				s.waitUntil("unavailable", s.getConvergenceTimeout(), s.findMembershipProblem)
			})
			require.Nil(t, result.Violation, "node %d after %d steps", id, stepCount)
		}
	}
}

func TestFaultAtEachStepOfVoterChanges(t *testing.T) {
	t.Parallel()
	moveVoter := func(s *simulation) { s.assignVoterRoles(1, 3, 4) }
	for name, injectFault := range map[string]func(*simulation, topology.NodeID){
		"replacement": (*simulation).replaceVoter,
		"lost disk":   func(s *simulation, id topology.NodeID) { s.restoreDisk(id, newDisk(s.cluster)) },
		"reboot":      func(s *simulation, id topology.NodeID) { s.rebootNodes(id) },
		"partition": func(s *simulation, id topology.NodeID) {
			s.isolateNode(id)
			s.runFor(4 * s.leasePeriod)
			s.healLinks()
		},
	} {
		t.Run(name+" during a move", func(t *testing.T) {
			t.Parallel()
			requireChangeSurvivesFault(t, 3, moveVoter, injectFault, 1, 2, 3, 4)
		})
		t.Run(name+" during a replacement", func(t *testing.T) {
			t.Parallel()
			requireChangeSurvivesFault(t, 5, func(s *simulation) { s.replaceVoter(2) }, injectFault, 1, 3, 8)
		})
	}
}

func TestAbortedVoterRestartsInAPartition(t *testing.T) {
	t.Parallel()
	abortAtEachStep(t, func(s *simulation) {
		s.runFor(time.Millisecond)
		s.crashNodes(4)
		s.isolateNode(4)
		s.startNodes(4)
		s.runFor(4 * s.leasePeriod)
		s.healLinks()
	})
}
