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

const horizon = time.Second

// getWallTime converts milliseconds since the start of a test.
func getWallTime(milliseconds int) int64 {
	return int64(time.Hour + time.Duration(milliseconds)*time.Millisecond)
}

// readClocks returns the clocks at milliseconds since the start of a test. The wall clock's bound is 5 ms.
func readClocks(milliseconds int) (*clock.Reading, clock.Interval) {
	return &clock.Reading{Elapsed: second.Add(time.Duration(milliseconds) * time.Millisecond)},
		clock.Interval{Earliest: getWallTime(milliseconds - 5), Latest: getWallTime(milliseconds + 5)}
}

// newSchedule returns a schedule that was chosen at the start of a test.
func newSchedule(milliseconds int) rangelog.Schedule {
	if milliseconds == 0 {
		return rangelog.Schedule{}
	}
	return rangelog.Schedule{VisibleAt: getWallTime(milliseconds), MaxWait: time.Duration(milliseconds) * time.Millisecond}
}

func appendEntry(t testing.TB, c *rangelog.ReplicaState, data []byte) *rangelog.Entry {
	t.Helper()
	next, err := rangelog.DecodeEntry(storage.Position{Term: 2, Index: c.Log.GetLastIndex() + 1}, data)
	require.NoError(t, err)
	c.ExtendLog(next, second)
	return next
}

func encodeWrite(when rangelog.Schedule) []byte {
	return rangelog.EncodeCommand(rangelog.RequestID{}, when, nil, []storage.Write{{Key: []byte("a")}})
}

// testPromiser takes times in milliseconds since its start.
type testPromiser struct {
	Promiser
	copy *rangelog.ReplicaState
}

func newTestPromiser() *testPromiser { return &testPromiser{NewPromiser(second, horizon), newCopy()} }

func (p *testPromiser) makePromiseAt(index uint64, milliseconds int) Promise {
	now, wall := readClocks(milliseconds)
	return p.MakePromise(index, now, wall)
}

func (p *testPromiser) postponeUntil(until, milliseconds int) bool {
	now, wall := readClocks(milliseconds)
	return p.Postpone(p.copy, holderNode, process, getWallTime(until), horizon, now, wall)
}

func TestPromiseTimeNeverDecreases(t *testing.T) {
	p := newTestPromiser()
	require.Equal(t, Promise{Index: 10}, p.makePromiseAt(10, 2000))
	require.True(t, p.postponeUntil(2500, 2000))
	require.False(t, p.postponeUntil(2400, 2100))
	require.Equal(t, getWallTime(2500), p.makePromiseAt(11, 2200).VisibleAt)

	lower := p.makePromiseAt(10, 2200)
	require.Zero(t, lower.VisibleAt, "a promise below an earlier index must not allow a skip")
	require.Greater(t, lower.MaxWait, 300*time.Millisecond)

	p.EnterEpoch()
	p.makePromiseAt(10, 2200)
	require.True(t, p.postponeUntil(2600, 2200))
	require.Equal(t, Promise{Index: 10}, p.makePromiseAt(10, 2605))
}

func TestPostponeConditions(t *testing.T) {
	p := newTestPromiser()
	p.copy.BaseMembership.Roster[0].Process++
	appendEntry(t, p.copy, rangelog.EncodeRosterChange([]rangelog.Member{holder}))
	p.makePromiseAt(10, 2000)
	require.False(t, p.postponeUntil(9000, 2000), "before the promise of the roster entry")
	p.makePromiseAt(11, 2000)

	now, _ := readClocks(2000)
	require.False(t, p.Postpone(p.copy, holderNode, process, getWallTime(9000), horizon, now, clock.Unbounded))
	p.copy.Epoch++
	require.False(t, p.postponeUntil(9000, 2000), "with a copy of an earlier epoch")
	p.copy.Epoch--

	require.True(t, p.postponeUntil(9000, 2000))
	promise := p.makePromiseAt(11, 2000)
	require.Equal(t, getWallTime(2995), promise.VisibleAt)
	require.GreaterOrEqual(t, promise.MaxWait, horizon)
}

func TestPromisesAfterRestart(t *testing.T) {
	p := newTestPromiser()
	promise := p.makePromiseAt(10, 400)
	require.Zero(t, promise.VisibleAt)
	require.Greater(t, promise.MaxWait, 600*time.Millisecond)
	require.False(t, p.postponeUntil(900, 400))
	require.True(t, p.postponeUntil(1100, 400))
}

// testHolder takes times in milliseconds since the start of a test, when it receives all promises.
type testHolder struct {
	PromiseTable
	*rangelog.ReplicaState
}

func newTestHolder(voterCount int) *testHolder {
	h := &testHolder{ReplicaState: newCopy()}
	h.Visible, h.StoredIndex = h.Log.Base, h.Log.Base.Index
	h.BaseMembership.Voters = []topology.NodeID{1, 2, 3, 4, 5}[:voterCount]
	return h
}

func (h *testHolder) addPromises(index uint64, until int, voters ...topology.NodeID) {
	for _, voter := range voters {
		h.AddPromise(voter, Promise{index, newSchedule(until)}, second)
	}
}

func (h *testHolder) getShowableIndex(milliseconds int) int {
	now, wall := readClocks(milliseconds)
	h.Evaluate(h.ReplicaState, now, wall)
	return int(h.ShowableIndex)
}

func (h *testHolder) findBlockerIndex(milliseconds int) int {
	now, wall := readClocks(milliseconds)
	h.Evaluate(h.ReplicaState, now, wall)
	v := View{Intents: h.Intents, Entries: h.Log.Decoded, StoredIndex: 10, VisibleIndex: 10, ReleasedIndex: h.ReleasedIndex, Postponement: h.Postponement}
	return int(v.FindBlocker([]rangelog.KeyHash{rangelog.HashKey([]byte("a"))}, v.GetVisibleIndex(wall), wall).Index)
}

func TestPromisePasses(t *testing.T) {
	waitOnly := rangelog.Schedule{MaxWait: time.Second}
	for name, test := range map[string]struct {
		when                             rangelog.Schedule
		milliseconds                     int
		isUnbounded, isResumed, isPassed bool
	}{
		"within the clock bound":      {when: newSchedule(1000), milliseconds: 1001},
		"before earliest":             {when: rangelog.Schedule{VisibleAt: getWallTime(500), MaxWait: time.Second}, milliseconds: 505, isPassed: true},
		"within the drift margin":     {when: newSchedule(1000), milliseconds: 1001, isUnbounded: true},
		"wait has elapsed":            {when: newSchedule(1000), milliseconds: 1003, isUnbounded: true, isPassed: true},
		"wait spans a suspend":        {when: newSchedule(1000), milliseconds: 3000, isUnbounded: true, isResumed: true},
		"wait without a time":         {when: waitOnly, milliseconds: 900},
		"wait without a time elapsed": {when: waitOnly, milliseconds: 1003, isPassed: true},
	} {
		h := newTestHolder(1)
		if !test.isResumed {
			h.addPromises(10, 1, 1) // It has passed, so Evaluate visits every promise.
		}
		h.AddPromise(1, Promise{11, test.when}, second)
		now, wall := readClocks(test.milliseconds)
		if test.isUnbounded {
			wall = clock.Unbounded
		}
		if test.isResumed {
			now.ResumedAt = now.Elapsed
		}
		require.Equal(t, test.isPassed, h.Evaluate(h.ReplicaState, now, wall) == 0, name)
		require.Equal(t, test.isPassed, h.ShowableIndex == 11, name)
	}
}

func TestPassedPromisesDoNotAccumulateWithoutCopy(t *testing.T) {
	h := &testHolder{ReplicaState: &rangelog.ReplicaState{}}
	h.addPromises(11, 100, 1)
	require.Zero(t, h.getShowableIndex(200))
	require.Equal(t, []voterPromises{{voter: 1, passedIndex: 11, pending: []receivedPromise{}}}, h.voters)
}

// A roster change or a seal gives the pending entries another Membership than the visible ones.
func BenchmarkEvaluateAfterRosterChange(b *testing.B) {
	h := newTestHolder(5)
	appendEntry(b, h.ReplicaState, rangelog.EncodeRosterChange([]rangelog.Member{{Node: 9, Process: 9}}))
	for range 100 {
		appendEntry(b, h.ReplicaState, encodeWrite(newSchedule(500)))
	}
	h.ReleasedIndex = h.Log.GetLastIndex()
	for now, wall := readClocks(100); b.Loop(); {
		h.Evaluate(h.ReplicaState, now, wall)
	}
}

func TestShowableIndex(t *testing.T) {
	t.Run("half of the voters", func(t *testing.T) {
		for voterCount := 1; voterCount <= 5; voterCount++ {
			h := newTestHolder(voterCount)
			h.addPromises(11, 0, holderNode)
			for index, voter := range h.BaseMembership.Voters {
				h.addPromises(11, 0, voter)
				require.Equal(t, 2*(index+1) >= voterCount, h.getShowableIndex(0) == 11, "%d of %d voters", index+1, voterCount)
			}
		}
	})
	t.Run("separate pairs", func(t *testing.T) {
		h := newTestHolder(1)
		h.addPromises(11, 100, 1)
		h.addPromises(12, 200, 1)
		require.Equal(t, []int{0, 11, 12}, []int{h.getShowableIndex(50), h.getShowableIndex(150), h.getShowableIndex(250)})
	})
	t.Run("change of the voter set", func(t *testing.T) {
		h := newTestHolder(3)
		appendEntry(t, h.ReplicaState, encodeWrite(newSchedule(10)))
		appendEntry(t, h.ReplicaState, rangelog.EncodeVoterChange(3, []topology.NodeID{1, 2}))
		h.ReleasedIndex = 11
		h.addPromises(11, 0, 1)
		require.Zero(t, h.getShowableIndex(50))
		h.ReleasedIndex = 12
		require.Equal(t, 12, h.getShowableIndex(50))
	})
	t.Run("rollback", func(t *testing.T) {
		h := newTestHolder(1)
		h.addPromises(11, 0, 1)
		h.addPromises(12, 100, 1)
		require.EqualValues(t, 12, h.GetReleasedIndex())
		h.ForgetPromisesAfter(10)
		require.Equal(t, 10, h.getShowableIndex(200))
	})
}

// Entries 11 and 12 and intent 13 write the key, and were due at 10 ms. There are four voters, and the read is at 100 ms.
func TestReadSkipsPostponedWrites(t *testing.T) {
	postponeAll := func(h *testHolder) { h.addPromises(10, 200, 1, 2, 3) }
	for name, test := range map[string]struct {
		adjust        func(*testHolder)
		expectedIndex int
	}{
		"majority":               {postponeAll, 0},
		"half":                   {func(h *testHolder) { h.addPromises(10, 200, 1, 2, holderNode) }, 13},
		"within the clock bound": {func(h *testHolder) { h.addPromises(10, 105, 1, 2, 3) }, 13},
		"earlier entry remains":  {func(h *testHolder) { h.addPromises(10, 200, 1, 2); h.addPromises(11, 200, 3) }, 11},
		"separate pairs":         {func(h *testHolder) { h.addPromises(10, 103, 1, 2, 3); h.addPromises(12, 200, 1, 2, 3) }, 12},
		"falling indexes":        {func(h *testHolder) { h.addPromises(12, 103, 1, 2, 3); postponeAll(h) }, 0},
		"unscheduled intent":     {func(h *testHolder) { postponeAll(h); h.Intents.GetFirst().Schedule = rangelog.Schedule{} }, 13},
		"released by one voter":  {func(h *testHolder) { h.addPromises(12, 0, 1); h.ReleasedIndex = 12; h.ClearIntents() }, 12},
		"announced change of the voter set": {func(h *testHolder) {
			postponeAll(h)
			h.InsertIntent(rangelog.Intent{Position: storage.Position{Term: 2, Index: 14}, Restriction: &rangelog.Restriction{Voters: []topology.NodeID{1, 2, 3}}})
		}, 13},
		"committed change of the voter set": {func(h *testHolder) {
			postponeAll(h)
			appendEntry(t, h.ReplicaState, rangelog.EncodeVoterChange(4, []topology.NodeID{1, 2, 3}))
			h.RemoveResolvedIntents()
		}, 12},
		"snapshot with other voters": {func(h *testHolder) {
			postponeAll(h)
			h.getShowableIndex(50)
			h.BaseMembership.Voters = []topology.NodeID{3, 4, 5}
			h.ForgetMajority()
		}, 13},
	} {
		h := newTestHolder(4)
		first := appendEntry(t, h.ReplicaState, encodeWrite(newSchedule(10)))
		appendEntry(t, h.ReplicaState, first.Data)
		h.Intents = rangelog.NewIntentList(rangelog.Intent{Position: storage.Position{Term: 2, Index: 13}, Schedule: first.Schedule, Keys: first.Keys})
		test.adjust(h)
		require.Equal(t, test.expectedIndex, h.findBlockerIndex(100), name)
	}
}

// Entries 11 and 12 are due at 100 and 200 ms.
func TestAdvanceVisibility(t *testing.T) {
	for name, test := range map[string]struct {
		releasedIndex, promisedIndex uint64
		raftBase                     storage.Position
		milliseconds                 int
		expectedIndex                uint64
	}{
		"before the second time":    {12, 12, storage.Position{}, 150, 11},
		"after both times":          {12, 12, storage.Position{}, 300, 12},
		"one is released":           {11, 12, storage.Position{}, 300, 11},
		"one is promised":           {12, 11, storage.Position{}, 300, 11},
		"one precedes the base":     {12, 10, storage.Position{Term: 2, Index: 11}, 300, 11},
		"base of a conflicting log": {12, 10, storage.Position{Term: 3, Index: 11}, 300, 10},
	} {
		h := newTestHolder(1)
		appendEntry(t, h.ReplicaState, encodeWrite(newSchedule(100)))
		appendEntry(t, h.ReplicaState, encodeWrite(newSchedule(200)))
		h.ReleasedIndex, h.ShowableIndex = test.releasedIndex, test.promisedIndex
		now, wall := readClocks(test.milliseconds)
		stored := h.Visible
		h.AdvanceVisibility(h.ReplicaState, test.raftBase, now, wall, func(next *rangelog.Entry, previous storage.Position) {
			require.Equal(t, stored, previous, name)
			stored = next.Position
		})
		require.Equal(t, stored, h.Visible, name)
		require.Equal(t, test.expectedIndex, stored.Index, name)
	}
}
