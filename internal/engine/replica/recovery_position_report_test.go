package replica

import (
	"testing"

	"github.com/leasekv/leasekv/internal/core/consensus"
)

func TestCopyThatCatchesUpWithoutSnapshotIsPrefixVerified(t *testing.T) {
	c := newTestCluster(t)
	c.requireConvergence()
	holder, leader := c.findNode(consensus.Follower), c.findNode(consensus.Leader)
	// This is the state after a report that was older than the leader's lineage.
	l, subscription := holder.getReplica().findVoterSubscription(holder.engine.getPeer(leader.id)), leader.getReplica().findSubscriber(holder.id)
	l.IsPrefixVerified, subscription.isPrefixVerified, subscription.isCopyChecked = false, false, true
	holder.getVoter().campaign(false)
	c.runUntil("a cover with IsPrefixVerified", func() bool { return l.IsPrefixVerified })
}
