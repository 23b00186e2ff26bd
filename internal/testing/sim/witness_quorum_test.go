package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
)

// The membership commands refuse the second replacement, which this script applies directly. The nodes that answer
// leasekv recover have the same state as if the voters had never changed and node 5 were merely down, so a wrong --absent
// is enough for a split.
func TestVoterChangesKnownToOnlyHalfOfTheNonVoterSitesCanSplitARange(t *testing.T) {
	require.NotNil(t, findViolation(t, "stale-read", useSites(3, 2), func(s *simulation) {
		original := s.cluster
		s.repeatWrites(3, time.Second)
		s.crashNodes(4)
		for _, id := range (nodeIDs{1, 2}) {
			s.crashNodes(id)
			s.configureCluster(s.cluster.Sites, append(slices.Clone(s.cluster.Nodes[1:]), s.createNode(original.GetNode(id).Site)))
			s.giveConfiguration(s.getNode(3).process)
			s.runFor(10 * s.leasePeriod)
		}
		s.crashNodes(3)
		s.dropMessages(nodeIDs{1, 2, 3, 4}, nodeIDs{5, 6, 7})
		s.requireWriteWithin(6, 2*s.leasePeriod)
		s.keepsOldFiles = true
		for _, id := range (nodeIDs{1, 2, 3}) {
			s.restoreDisk(id, newDisk(original))
		}
		s.startNodes(4)
		o := s.newOperator(5, 6, 7)
		o.knownCluster, s.checksEveryRecovery = original, true
		o.requireRefusal(forcedrecovery.ErrUnconfirmedVoters)
		o = s.newOperator(5, 6, 7)
		o.knownCluster, o.assumesCurrentFile = original, true
		o.requireResumption()
		s.repeatWrites(6, time.Second)
		s.runFor(s.leasePeriod)
	}))
}
