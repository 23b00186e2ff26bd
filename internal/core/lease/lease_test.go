package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	second      = clock.Instant(time.Second)
	pauseMargin = 33 * second / 1000 // Of a grant of one second.
	holderNode  = 9
	process     = 77
)

var holder = rangelog.Member{Node: holderNode, Process: process, GrantDuration: time.Second}

// newCopy returns a copy with three voters and one holder, released up to index 10.
func newCopy() *rangelog.ReplicaState {
	return &rangelog.ReplicaState{
		IsLoaded: true, Log: rangelog.Log{Base: storage.Position{Term: 2, Index: 10}}, ReleasedIndex: 10,
		BaseMembership: &rangelog.Membership{Voters: []topology.NodeID{1, 2, 3}, Roster: []rangelog.Member{holder}},
	}
}

func TestLeaseExpiry(t *testing.T) {
	restrict := func(restriction rangelog.Restriction) func(*rangelog.ReplicaState, []Cover) {
		return func(c *rangelog.ReplicaState, _ []Cover) {
			c.RestrictingIntents = rangelog.NewIntentList(rangelog.Intent{Restriction: &restriction})
		}
	}
	for name, test := range map[string]struct {
		adjust    func(*rangelog.ReplicaState, []Cover)
		expiresAt clock.Instant
	}{
		"second latest grant":  {func(*rangelog.ReplicaState, []Cover) {}, 21*second - pauseMargin},
		"base not reached":     {func(_ *rangelog.ReplicaState, covers []Cover) { covers[2].base = 11 }, 11*second - pauseMargin},
		"copy not vouched for": {func(_ *rangelog.ReplicaState, covers []Cover) { covers[2].IsPrefixVerified = false }, 11*second - pauseMargin},
		"minority covers": {func(_ *rangelog.ReplicaState, covers []Cover) {
			covers[0].IsCovering, covers[1].IsCovering = false, false
		}, 0},
		"earlier process":      {func(c *rangelog.ReplicaState, _ []Cover) { c.BaseMembership.Roster[0].Process++ }, 0},
		"discarded intents":    {func(c *rangelog.ReplicaState, _ []Cover) { c.MinLeasePosition = storage.Position{Term: 2, Index: 11} }, 0},
		"pending removal":      {restrict(rangelog.Restriction{}), 0},
		"pending shortening":   {restrict(rangelog.Restriction{GrantDuration: time.Second / 2}), 41*second/2 - 31*second/1000},
		"pending fourth voter": {restrict(rangelog.Restriction{Voters: []topology.NodeID{1, 2, 3, 4}}), 11*second - pauseMargin},
	} {
		c, covers := newCopy(), make([]Cover, 3)
		for index := range covers {
			covers[index] = Cover{Voter: &ReplyTimes{grantAt: clock.Instant(index+1) * 10 * second}, IsCovering: true, IsPrefixVerified: true}
		}
		test.adjust(c, covers)
		q, _ := SelectQuorum(c, holderNode, process, func(id topology.NodeID) *Cover { return &covers[id-1] })
		requireExpiry(t, test.expiresAt, NewHolder().MoveRange(nil, q, 0), name)
	}
}

// The only voter covers from base 10, which is the committed index. It grants at 10 s, 20 s and so on: once before each
// cover of bases, and once after the last.
func TestGrantsFromBeforeRaisedBase(t *testing.T) {
	const uncover = 0
	for name, test := range map[string]struct {
		bases      []uint64
		finalIndex uint64 // The committed index after the last grant.
		expiresAt  clock.Instant
	}{
		"raised base not reached":     {[]uint64{20}, 10, 11*second - pauseMargin},
		"raised base reached":         {[]uint64{20}, 20, 21*second - pauseMargin},
		"log ends below earlier base": {[]uint64{20}, 9, 0},
		"base raised twice":           {[]uint64{20, 30}, 10, 11*second - pauseMargin},
		"cover interrupted":           {[]uint64{uncover, 20}, 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, leases := newCopy(), NewHolder()
			c.BaseMembership.Voters = []topology.NodeID{1}
			cover := Cover{Voter: &ReplyTimes{grantAt: 10 * second}, IsCovering: true, IsPrefixVerified: true, base: 10}
			var group *Group
			updateLease := func() {
				q, _ := SelectQuorum(c, holderNode, process, func(topology.NodeID) *Cover { return &cover })
				group = leases.MoveRange(group, q, 0)
			}
			for _, base := range test.bases {
				updateLease()
				cover.ReplaceCover(base != uncover, base, group, c.Log.GetLastIndex())
				updateLease()
				leases.recordGrant(cover.Voter, cover.Voter.grantAt+10*second, 0)
			}
			c.Log.Base.Index = test.finalIndex
			updateLease()
			requireExpiry(t, test.expiresAt, group, name)
		})
	}
}

// requireExpiry requires that the lease of group ends at expiresAt, or is never valid if expiresAt is zero.
func requireExpiry(t *testing.T, expiresAt clock.Instant, group *Group, caseName string) {
	t.Helper()
	require.Equal(t, expiresAt != 0, group.IsValid(max(expiresAt-1, 0)), caseName)
	require.False(t, group.IsValid(expiresAt), caseName)
}

func TestRelease(t *testing.T) {
	position := storage.Position{Term: 2, Index: 11}
	silentAck := func(voter topology.NodeID, term uint64) DurableAck {
		return DurableAck{Position: storage.Position{Term: term, Index: 11}, Voter: voter, ReceivedAt: 10 * second, GrantAges: []GrantAge{{process, 2 * time.Second}}}
	}
	for name, test := range map[string]struct {
		acknowledged storage.Position
		acks         []DurableAck
		age          time.Duration
		isReleased   bool
	}{
		"unacknowledged":               {},
		"acknowledged":                 {acknowledged: position, isReleased: true},
		"acknowledged in another term": {acknowledged: storage.Position{Term: 1, Index: 12}},
		"within the drift margin":      {age: time.Second + time.Millisecond},
		"expired since the commit":     {age: 2 * time.Second, isReleased: true},
		"expired at a minority":        {acks: []DurableAck{silentAck(1, 2)}},
		"expired at a majority":        {acks: []DurableAck{silentAck(1, 2), silentAck(3, 2)}, isReleased: true},
		"expired in another term":      {acks: []DurableAck{silentAck(1, 2), silentAck(3, 1)}},
	} {
		c, tracker := newCopy(), ReleaseTracker{durableAcks: test.acks}
		c.ExtendLog(&rangelog.Entry{Position: position}, 10*second)
		releasedIndex, _ := tracker.FindReleasedIndex(c, clock.Reading{Elapsed: (10 * second).Add(test.age)},
			func(rangelog.Member, int) Acknowledgements {
				return Acknowledgements{Process: process, latest: test.acknowledged}
			})
		require.Equal(t, test.isReleased, releasedIndex == position.Index, name)
	}
}

func TestReadWaitsOnlyForItsKeysNearTheirVisibility(t *testing.T) {
	const visibleAt = 5 * int64(time.Second)
	position := storage.Position{Term: 2, Index: 11}
	schedule := rangelog.Schedule{VisibleAt: visibleAt, MaxWait: time.Second}
	pending, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(rangelog.RequestID{}, schedule, nil, []storage.Write{{Key: []byte("a")}}))
	require.NoError(t, err)
	v := View{Entries: []*rangelog.Entry{pending}, StoredIndex: 10, VisibleIndex: 10, ReleasedIndex: 11, Postponement: Postponement{ShowableIndex: 11}}
	findBlocker := func(key string, earliest, latest int64) storage.Position {
		now := clock.Interval{Earliest: visibleAt + earliest, Latest: visibleAt + latest}
		return v.FindBlocker([]rangelog.KeyHash{rangelog.HashKey([]byte(key))}, v.GetVisibleIndex(now), now)
	}
	require.Zero(t, findBlocker("a", -2, -1))
	require.Equal(t, position, findBlocker("a", -1, 0))
	require.Zero(t, findBlocker("b", -1, 0))
	require.Zero(t, findBlocker("a", 0, 1))
	v.ReleasedIndex = 10
	require.Equal(t, position, findBlocker("a", 0, 1))
}

func TestDiscardGrantsIncludesThoseInFlight(t *testing.T) {
	voter, leases := &ReplyTimes{grantAt: 10 * second}, NewHolder()
	q := Quorum{peerCount: 1, requiredCount: 1, grantDuration: 5 * time.Second}
	q.peers[0] = voter
	group := leases.MoveRange(nil, q, 0)
	leases.DiscardGrants(voter, 12*second)
	requireExpiry(t, 0, group, "received grant")
	leases.recordGrant(voter, 11*second, 13*second)
	requireExpiry(t, 0, group, "grant in flight")
	leases.recordGrant(voter, 13*second, 14*second)
	requireExpiry(t, 18*second-49*second/1000, group, "later request")
}
