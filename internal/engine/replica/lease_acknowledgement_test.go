package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestAcknowledgementsAreDueTogetherOnlyAtVotersThatShareRanges(t *testing.T) {
	e := &Engine{peers: map[topology.NodeID]*peer{}}
	for id := range topology.NodeID(8) {
		e.peerList = append(e.peerList, &peer{id: id})
	}
	requireAcknowledgement := func(dueAt clock.Instant, voters ...topology.NodeID) {
		r := &replica{engine: e}
		for _, id := range voters {
			r.voterSubscriptions = append(r.voterSubscriptions, voterSubscription{peer: e.peerList[id]})
		}
		e.requireArrival(&r.mergeGroups().flushDueAt, dueAt, 0)
	}
	listDueVoters := func(now clock.Instant) (voters []topology.NodeID) {
		e.clock.now, e.nextFlushAt = now, now+1
		e.selectDueAcknowledgements()
		for _, p := range e.peerList {
			if e.leases.acknowledger.hasDueAcknowledgements(p) {
				voters = append(voters, p.id)
			}
		}
		return voters
	}
	requireAcknowledgement(30, 0, 1)
	requireAcknowledgement(10, 2, 3)
	requireAcknowledgement(20, 4, 5)
	requireAcknowledgement(40, 1, 2, 6)
	require.Empty(t, listDueVoters(5))
	require.Equal(t, []topology.NodeID{0, 1, 2, 3, 6}, listDueVoters(10))
	require.Equal(t, []topology.NodeID{4, 5}, listDueVoters(20))
	require.Empty(t, listDueVoters(40))

	e.lastTickAt = 50
	require.Len(t, listDueVoters(50), len(e.peerList))
	requireAcknowledgement(60, 0, 1)
	require.Equal(t, []topology.NodeID{0, 1}, listDueVoters(60), "a tick separates the groups")
}
