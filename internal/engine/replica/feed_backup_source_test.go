package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/core/consensus"
)

// The source has announced a snapshot, and then fails. The backup source has the missing entries, so it sends none.
func TestVoterRecoversAfterBackupSourceReplacesSnapshotSource(t *testing.T) {
	c := newTestCluster(t)
	voter := c.findNode(consensus.Follower)
	r := voter.getReplica()
	voter.getVoter().markLogLost()
	c.runUntil("a remote source", func() bool { return r.follower.source != nil && r.follower.source != r.engine.self })
	c.runFor(4 * stepDuration)
	backup := r.voterSubscriptions[slices.IndexFunc(r.voterSubscriptions, func(l voterSubscription) bool { return l.peer != r.follower.source && l.peer != r.engine.self })].peer
	r.follower.isSnapshotPending, r.follower.backupSource = true, backup
	r.writeFollow(backup)
	r.setSource(backup)
	c.runFor(10 * time.Second)
	c.requireConvergence()
}
