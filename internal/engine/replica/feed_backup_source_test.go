package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestSilenceDependsOnDensityOfMessages(t *testing.T) {
	for _, test := range []struct {
		usualGap, lastGap time.Duration
		isSilent          bool
	}{
		{40 * time.Millisecond, 62 * time.Millisecond, false}, // A renewal that is answered one flush late.
		{40 * time.Millisecond, 75 * time.Millisecond, true},
		{10 * time.Millisecond, 25 * time.Millisecond, true},
	} {
		e := newTestCluster(t).nodes[testVoterCount].engine
		source, other := e.getPeer(1), e.getPeer(2)
		e.recordArrival(source)
		source.lastFeedAt, source.silence.usualGap = e.clock.now, test.usualGap
		for range test.lastGap / time.Millisecond {
			e.clock.now = e.clock.now.Add(time.Millisecond)
			e.recordArrival(other)
		}
		require.Equal(t, test.isSilent, source.silence.isSilent, "%+v", test)
	}
}
