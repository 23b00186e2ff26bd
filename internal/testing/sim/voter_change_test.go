package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// voterChangeScenarios fail a minority of the voters during a change of the voter set (rule R7).
var voterChangeScenarios = []scenario{
	{"departing-voter-is-cut-off-while-another-is-down", 3, 1, nil, func(s *simulation) {
		s.crashNodes(3)
		s.assignVoterRoles(1, 3, 4)
		s.runFor(3 * s.leasePeriod)
		for _, duration := range []time.Duration{s.leasePeriod / 4, 4 * s.leasePeriod} {
			s.isolateNode(2)
			s.runFor(duration)
			s.healLinks()
			s.runFor(3 * s.leasePeriod)
			s.requireWriteWithin(1, s.leasePeriod)
		}
	}},
	{"site-fails-during-its-node-addition-while-a-voter-is-down", 5, 0, func(chosen *settings) { chosen.rangeCount, chosen.slotCount = 2, 2 }, func(s *simulation) {
		s.crashNodes(5)
		s.applyConfiguration(s.cluster.Sites, append(slices.Clone(s.cluster.Nodes), s.createNode("site-4")))
		s.runFor(6 * s.leasePeriod)
		s.crashNodes(4, 6)
		s.runFor(2 * s.leasePeriod)
		if status := s.getNode(1).process.engine.GetStatus(); status.LeasedRangeCount < status.RangeCount {
			s.failf("unavailable", "node 1 has leases on %d of %d ranges with three of five voter sites", status.LeasedRangeCount, status.RangeCount)
		}
	}},
	{"voter-fails-once-an-aborted-move-is-reported-complete", 3, 1, nil, func(s *simulation) {
		s.assignVoterRoles(1, 3, 4)
		leader := s.getNode(1).process
		s.runUntil(func() bool {
			return slices.ContainsFunc(leader.engine.ListCopies()[0].VoterSets, func(voters []topology.NodeID) bool { return len(voters) == 4 })
		})
		s.stallMessages(s.leasePeriod/10, nodeIDs{1}, allNodes, transport.RaftChannel)
		s.assignVoterRoles(1, 2, 3)
		s.giveConfiguration(leader)
		s.runUntil(func() bool { return leader.engine.GetStatus().MovingRangeCount == 0 })
		s.retireNode(3)
		s.waitUntilServing()
	}},
	{"candidate-reboots-while-a-voter-is-down", 5, 0, nil, func(s *simulation) {
		s.crashNodes(5)
		s.isolateNode(4)
		candidate, term := s.getNode(4), s.getStoredTerm(1)
		candidate.policyFault = policyFault{share: 0.1, endsAt: s.now + 2*s.leasePeriod} // It campaigns, whatever the reports say.
		s.runFor(2 * s.leasePeriod)
		s.runUntil(func() bool { return s.getStoredTerm(4) > term })
		s.cutPower(candidate, s.leasePeriod/10)
		s.healLinks()
		s.runFor(5 * s.leasePeriod)
		s.crashNodes(3)
		s.requireWriteWithin(1, 3*s.leasePeriod)
	}},
}

// TestFaultAtEachStepOfVoterMove moves the voter role from node 2 to node 4. Node 2 is distant, so its acknowledgements are the last.
func TestFaultAtEachStepOfVoterMove(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*simulation, topology.NodeID){
		"crash":     func(s *simulation, id topology.NodeID) { s.crashNodes(id) },
		"lost disk": func(s *simulation, id topology.NodeID) { s.restoreDisk(id, newDisk(s.cluster)) },
	} {
		for id := topology.NodeID(1); id <= 4; id++ {
			for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
				result := runScript(*firstSeed, getTraceOutput(), getScenarioSettings(3, 2), func(s *simulation) {
					s.addLinkFault(time.Hour, linkFault{delay: 60 * time.Millisecond, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == 2 || to.id == 2 }})
					s.waitUntilServing()
					s.checkWrites()
					s.assignVoterRoles(1, 3, 4)
					for range stepCount {
						previous := s.describeVoterStates()
						s.runUntil(func() bool { return s.describeVoterStates() != previous || s.findMembershipProblem() == "" })
					}
					isComplete = s.findMembershipProblem() == ""
					injectFault(s, id)
					s.runFor(4 * s.leasePeriod)
					s.requireWriteWithin(5, s.leasePeriod)
					s.startNodes(id)
					s.waitUntil("unavailable", s.getConvergenceTimeout(), s.findMembershipProblem)
				})
				require.Nil(t, result.Violation, "%s of node %d after %d steps", name, id, stepCount)
			}
		}
	}
}

// describeVoterStates returns a text that changes with any node's voter sets or log state in range 0.
func (s *simulation) describeVoterStates() (description string) {
	for _, p := range s.listProcesses() {
		described := p.engine.ListCopies()[0]
		description += fmt.Sprintln(described.State, described.VoterSets)
	}
	return description
}

func TestAbortAtEachStepOfVoterMove(t *testing.T) {
	t.Parallel()
	abortAtEachStep(t, func(*simulation) {})
}

// abortAtEachStep takes the voter role back from node 4 when a voter crashes, so an addition may be in flight.
func abortAtEachStep(t *testing.T, runAfterAbort func(*simulation)) {
	for id := topology.NodeID(1); id <= 3; id++ {
		for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
			result := runScript(*firstSeed, getTraceOutput(), getScenarioSettings(3, 2), func(s *simulation) {
				s.addLinkFault(time.Hour, linkFault{delay: 60 * time.Millisecond, isAffected: func(_, to *node, _ transport.Channel) bool { return to.id == 4 }})
				s.waitUntilServing()
				s.checkWrites()
				s.assignVoterRoles(1, 3, 4)
				for range stepCount {
					previous := s.describeVoterStates()
					s.runUntil(func() bool { return s.describeVoterStates() != previous || s.findMembershipProblem() == "" })
				}
				isComplete = s.findMembershipProblem() == ""
				s.crashNodes(id)
				s.assignVoterRoles(1, 2, 3)
				s.giveConfiguration(s.getNode(4).process)
				runAfterAbort(s)
				s.runFor(4 * s.leasePeriod)
				s.requireWriteWithin(5, s.leasePeriod)
				s.startNodes(id)
				s.waitUntil("unavailable", s.getConvergenceTimeout(), s.findMembershipProblem)
				s.runFor(3 * s.leasePeriod)
				require.Zero(t, s.getNode(4).process.engine.GetStatus().VoterRangeCount)
			})
			require.Nil(t, result.Violation, "crash of node %d after %d steps", id, stepCount)
		}
	}
}
