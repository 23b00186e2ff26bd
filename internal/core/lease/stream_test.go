package lease

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// newSingleVoterLease returns a lease that lasts one second from each grant of voter.
func newSingleVoterLease(h *Holder, voter *ReplyTimes) *Group {
	q := Quorum{peerCount: 1, requiredCount: 1, grantDuration: time.Second}
	q.peers[0] = voter
	return h.MoveRange(nil, q, 0)
}

func TestGrantCountsOnlyAfterItsRecords(t *testing.T) {
	const token, now = 5, 10 * second
	for name, test := range map[string]struct {
		reply          Reply
		isMalformed    bool
		expectedResult ReplyResult
		expectedSteps  []string
	}{
		"next reply":       {Reply{token, 1, now, now}, false, ReplyAccepted, []string{"pause", "records", "views"}},
		"earlier stream":   {Reply{token - 1, 1, now, now}, false, ReplyIgnored, nil},
		"gap":              {Reply{token, 2, now, now}, false, StreamBroken, []string{"pause"}},
		"malformed record": {Reply{token, 1, now, now}, true, StreamBroken, []string{"pause", "records"}},
		"future grant":     {Reply{token, 1, now, now + 1}, false, StreamBroken, []string{"pause", "records"}},
	} {
		h, s, voter := NewHolder(), NewStream(token), &ReplyTimes{}
		group := newSingleVoterLease(h, voter)
		var calledSteps []string
		recordStep := func(step string) {
			calledSteps = append(calledSteps, step)
			require.False(t, group.IsValid(now) || group.GetConfirmationTime() != 0, "%s: the reply counts before the step %q", name, step)
		}
		steps := ReplySteps{
			DetectPause:  func() { recordStep("pause") },
			ApplyRecords: func() bool { recordStep("records"); return !test.isMalformed },
			PublishViews: func() { recordStep("views") },
		}
		require.Equal(t, test.expectedResult, h.ReceiveReply(&s, voter, test.reply, now, steps), name)
		require.Equal(t, test.expectedSteps, calledSteps, name)
		if test.expectedResult == StreamBroken {
			require.Equal(t, StreamBroken, h.ReceiveReply(&s, voter, Reply{token, 2, now, now}, now, steps), name)
		}
		require.Equal(t, test.expectedResult == ReplyAccepted, group.IsValid(now), name)
		require.Equal(t, test.expectedResult == ReplyAccepted, group.GetConfirmationTime() == now, name)
	}
}

func TestReplyHasLastGrantAndAllRecords(t *testing.T) {
	g := NewGrantor(second, time.Minute)
	s := g.OpenStream(5, holderNode, process, second)
	s.AnswerRequest(100, true, 2*second)
	s.AnswerRequest(200, false, 3*second)
	s.Records = []byte("intent")
	reply, records := s.TakeReply()
	require.Equal(t, Reply{Token: 5, Sequence: 1, EchoAt: 200, GrantAt: 100}, reply)
	require.Equal(t, "intent", string(records))
	require.Empty(t, s.Records)
	require.Equal(t, []GrantAge{{process, 2 * time.Second}}, g.ListGrantAges(&clock.Reading{Elapsed: 4 * second}, 0))
}

func TestPruningNeverRaisesGrantAge(t *testing.T) {
	g := NewGrantor(second, 5*time.Second)
	pruneAll := func(now clock.Instant) {
		g.PruneGrantees(&clock.Reading{Elapsed: now}, 0, func(topology.NodeID, rangelog.ProcessID) bool { return true })
	}
	s := g.OpenStream(5, holderNode, process, second)
	pruneAll(20 * second)
	s.AnswerRequest(100, true, 20*second)
	s.CloseStream()
	pruneAll(21 * second)
	g.TrackGrantee(holderNode, process, 21*second)
	require.Equal(t, []GrantAge{{process, time.Second}}, g.ListGrantAges(&clock.Reading{Elapsed: 21 * second}, 0))
	pruneAll(25 * second)
	require.Empty(t, g.grantees)
}

// scriptedClock is read between the two loads of LoadLeasedView.
type scriptedClock func() clock.Instant

func (c scriptedClock) Read() clock.Reading     { return clock.Reading{Elapsed: c()} }
func (c scriptedClock) ReadFast() clock.Reading { return c.Read() }

func TestLoadLeasedView(t *testing.T) {
	group := newSingleVoterLease(NewHolder(), &ReplyTimes{grantAt: second})
	first, next := &View{Lease: group}, &View{Lease: group}
	loadView := func(now clock.Instant, replacement *View) *View {
		var published atomic.Pointer[View]
		published.Store(first)
		return LoadLeasedView(&published, scriptedClock(func() clock.Instant { published.Store(replacement); return now }), new(clock.Reading))
	}
	require.Same(t, next, loadView(second, next))
	require.Nil(t, loadView(2*second, next), "after the expiry")
	require.Nil(t, loadView(second, &View{}), "after the range has left the group")
}
