package sim

import (
	"slices"
	"testing"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

var laterVoterScenarios = []scenario{
	{"restored-voters-forget-voter-moves", 3, 4, nil, func(s *simulation) {
		original, backups := s.cluster, s.backUpDisks(1, 2, 3)
		s.moveVoterRoles(4, 5, 6)
		s.partitionNodes(1, 2, 3)
		s.runFor(s.leasePeriod)
		s.restoreDisks(backups)
		o := s.newOperator(4, 5, 6, 7)
		o.knownCluster = original
		o.requireRefusal(forcedrecovery.ErrUnconfirmedVoters)
		s.requireWriteWithin(4, s.leasePeriod)
	}},
}

// runRecoveryAfterRandomMoves moves voter roles away from sites that are cut off, and empties some of their disks. An operator then
// runs leasekv recover at those sites, with the original file.
func (s *simulation) runRecoveryAfterRandomMoves() {
	s.waitUntilServing()
	original, voters := s.cluster, slices.Clone(s.cluster.GetVoters(0))
	var side, others []topology.NodeID
	for _, index := range s.random.Perm(len(s.nodes) - len(voters)) {
		others = append(others, s.nodes[len(voters)+index].id)
	}
	for range 1 + s.random.IntN(len(others)) {
		side, voters, others = append(side, voters[0]), append(voters[1:], others[0]), others[1:]
		if s.drawChance(0.5) { // This voter misses its move.
			s.crashNodes(side[len(side)-1])
		}
		s.assignVoterRoles(voters...)
		s.runFor(8 * s.leasePeriod)
		if 2*len(side) >= len(s.nodes)-len(voters)-2 { // The next move needs over half of the non-voter sites.
			s.startNodes(side[1:]...)
		}
	}
	s.partitionNodes(side...)
	s.runFor(s.leasePeriod)
	o := s.newOperator(slices.Concat(voters, others)...)
	o.knownCluster, s.checksEveryRecovery = original, true
	for _, id := range side {
		if s.startNodes(id); s.drawChance(0.7) {
			s.restoreDisk(id, newDisk(original))
		} else if known := s.getNode(id).disk.cluster; known.IsNewerThan(o.knownCluster) {
			o.knownCluster = known // The command uses the newest configuration of a node that answers.
		}
	}
	if o.startCommand().waitUntilDone(); len(o.outcome.Resumed) > 0 {
		s.failf("split-epoch", "the nodes %v resume the range beside the voters %v", side, voters)
	}
	s.requireWriteWithin(voters[0], s.leasePeriod)
}

func TestRecoveryWithTheOriginalFileAfterVoterMoves(t *testing.T) {
	runSeeds(t, max(*seedCount/30, 1), func(seed uint64) {
		chosen := getScenarioSettings(3+2*int(seed%2), 6+int(seed%3))
		if violation := runScript(seed, getTraceOutput(), chosen, (*simulation).runRecoveryAfterRandomMoves).Violation; violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	})
}
