package rangelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestQueriesMatchEntriesAfterAnyChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c, term := ReplicaState{IsLoaded: true, BaseMembership: &Membership{}}, uint64(1)
	for range 5000 {
		log, keptCount := &c.Log, random.IntN(c.Log.GetLength()+1)
		switch random.IntN(12) {
		case 0:
			log.DropSuffix(log.Base.Index + uint64(keptCount))
		case 1:
			index := log.Base.Index + uint64(keptCount)
			c.BaseMembership = c.GetMembership(index)
			log.DropPrefix(index)
		case 2:
			term++
		case 3:
			c.ExtendLog(&Entry{Position: storage.Position{Term: term, Index: log.GetLastIndex() + 1}, Kind: RosterEntry, Change: &MembershipChange{}}, 0)
		default:
			c.ExtendLog(&Entry{Position: storage.Position{Term: term, Index: log.GetLastIndex() + 1}}, 0)
		}
		for _, e := range log.Decoded {
			require.Equal(t, e.Position, log.GetPosition(e.Index))
			require.Same(t, e.Membership, c.GetMembership(e.Index))
		}
	}
}

func TestMembershipPoolSharesOnlyEqualSlices(t *testing.T) {
	var pool MembershipPool
	buildShared := func(process ProcessID) *Membership {
		m := &Membership{Voters: []topology.NodeID{1, 2}, Roster: []Member{{Node: 1, Process: process}}}
		pool.ShareSlices(m)
		require.Equal(t, []Member{{Node: 1, Process: process}}, m.Roster)
		return m
	}
	first := buildShared(100)
	for process := range ProcessID(20) {
		m := buildShared(process)
		require.Same(t, &first.Voters[0], &m.Voters[0])
		require.Same(t, &m.Roster[0], &buildShared(process).Roster[0])
	}
}
