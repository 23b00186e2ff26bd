package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

// createFollower returns one of three voters, and its two peers.
func createFollower(t *testing.T) (_ *voter, first, second *peer) {
	follower := newTestCluster(t).findNode(consensus.Follower)
	v := follower.getVoter()
	others := slices.DeleteFunc(slices.Clone(v.appliedVoters), func(id topology.NodeID) bool { return id == follower.id })
	require.Len(t, others, 2)
	return v, follower.engine.getPeer(others[0]), follower.engine.getPeer(others[1])
}

func TestProcessNeverCampaignsTwiceForOneTerm(t *testing.T) {
	v, _, _ := createFollower(t)
	initialLog, terms := v.log, map[uint64]bool{}
	for range 3 {
		v.campaign(false)
		require.NotContains(t, terms, v.getTerm())
		terms[v.getTerm()] = true
		// The process continues with an earlier log, as after a recovery that abandons its epoch.
		v.stopRaft()
		v = v.replica.createVoter(v.epoch, recovery.Intact)
		v.log = initialLog
		v.startRaft()
	}
}
