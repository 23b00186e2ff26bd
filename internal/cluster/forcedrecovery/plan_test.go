package forcedrecovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// newSurvey describes range 0 of a cluster with the voters 1 to 3 and the non-voters 4 and 5.
func newSurvey(t *testing.T, copies ...Copy) survey {
	var sites []topology.Site
	var nodes []topology.Node
	for id := topology.NodeID(1); id <= 5; id++ {
		name := fmt.Sprint("site-", id)
		sites, nodes = append(sites, topology.Site{Name: name, Region: name, IsVoter: id <= 3}), append(nodes, topology.Node{ID: id, Name: name + "-0", Site: name})
	}
	cluster, err := topology.NewCluster(64, 1, sites, nodes)
	require.NoError(t, err)
	answers := map[topology.NodeID][]Copy{}
	for _, next := range copies {
		answers[next.Node] = []Copy{next}
	}
	return (&Coordinator{Cluster: cluster}).buildSurveys(answers)[0]
}

func newCopy(node topology.NodeID, state recovery.State, term, committedIndex, lastIndex uint64) Copy {
	last := storage.Position{Term: term, Index: lastIndex}
	return Copy{
		Node: node, State: state, History: History{Committed: storage.Position{Term: term, Index: committedIndex}, Resumable: last}, Known: last,
		VoterSets: [][]topology.NodeID{{1, 2, 3}},
	}
}

func TestPlan(t *testing.T) {
	for name, test := range map[string]struct {
		copies     []Copy
		best       topology.NodeID
		isLossless bool
		missing    []topology.NodeID
	}{
		"uncommitted entries of a voter": {[]Copy{newCopy(1, recovery.Unproven, 2, 5, 9), newCopy(2, recovery.Unproven, 2, 7, 7), newCopy(4, recovery.Lost, 2, 8, 8)}, 1, true, nil},
		"non-voter ahead":                {[]Copy{{Node: 1}, {Node: 2}, newCopy(3, recovery.Running, 2, 5, 5), newCopy(5, recovery.Lost, 2, 8, 8)}, 5, false, nil},
		"longer of two histories":        {[]Copy{newCopy(1, recovery.Intact, 2, 90, 90), newCopy(2, recovery.Intact, 2, 80, 80), newCopy(4, recovery.Lost, 9, 8, 8)}, 1, false, nil},
		"voters may still serve":         {[]Copy{newCopy(1, recovery.Running, 2, 5, 5)}, 1, false, []topology.NodeID{2, 3}},
		"only copy may be unreachable":   {[]Copy{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}, 1, false, []topology.NodeID{5}},
	} {
		s := newSurvey(t, test.copies...)
		plan := s.buildPlan(s.findBlockage())
		require.Equal(t, test.best, plan.Best.Node, name)
		require.Equal(t, test.isLossless, plan.IsLossless, name)
		require.Equal(t, test.missing, plan.MissingNodes, name)
	}
}

func TestVoterThatReportsNoCopyCountsAsLost(t *testing.T) {
	s := newSurvey(t, newCopy(4, recovery.Lost, 2, 5, 5))
	s.isAnswered[1], s.isAnswered[2] = true, true
	require.Equal(t, recovery.DisksLost, s.findBlockage().Cause)
}

func TestRunningMajorityNeedsNoPlanUnlessFenced(t *testing.T) {
	blocked := newCopy(3, recovery.Unproven, 2, 5, 5)
	blocked.Blockage = recovery.Blockage{Cause: recovery.VoterMissing, Node: 1}
	s := newSurvey(t, newCopy(1, recovery.Running, 2, 5, 5), newCopy(2, recovery.Running, 2, 5, 5), blocked)
	require.Zero(t, s.findBlockage())
	s.copies[0].MinEpoch = 3
	require.NotZero(t, s.findBlockage())
	require.EqualValues(t, 4, s.buildPlan(s.findBlockage()).Epoch)
}

func TestEqualCopiesShareTheRanges(t *testing.T) {
	s, counts := newSurvey(t, newCopy(4, recovery.Lost, 2, 5, 5), newCopy(5, recovery.Lost, 2, 5, 5)), map[topology.NodeID]int{}
	for s.rangeID = range topology.RangeID(64) {
		counts[s.buildPlan(recovery.Blockage{}).Best.Node]++
	}
	require.Equal(t, map[topology.NodeID]int{4: 32, 5: 32}, counts)
}

func TestPartitionedCopyIsNoSource(t *testing.T) {
	for name, test := range map[string]struct {
		committedIndex, lastIndex uint64
		otherState                recovery.State
		isPartitioned             bool
	}{
		"equal copy":                            {5, 5, recovery.Lost, false},
		"entries that no majority had":          {5, 9, recovery.Unproven, false},
		"entries that a lost disk may have had": {5, 9, recovery.Lost, true},
		"committed entries":                     {9, 9, recovery.Unproven, true},
	} {
		s := newSurvey(t, newCopy(1, recovery.Intact, 2, test.committedIndex, test.lastIndex), newCopy(2, recovery.Unproven, 2, 5, 5), newCopy(3, test.otherState, 2, 5, 5))
		s.copies[0].IsCutOff = true
		plan := s.buildPlan(recovery.Blockage{})
		require.Equal(t, test.isPartitioned, plan.IsPartitioned, name)
		require.Equal(t, test.isPartitioned, plan.Best.Node == 1, name)
	}
}

func TestPartitionedVoterStopsNoRangeThatServes(t *testing.T) {
	s := newSurvey(t, newCopy(1, recovery.Running, 2, 5, 5), newCopy(2, recovery.Running, 2, 5, 5), newCopy(3, recovery.Intact, 2, 5, 5))
	s.copies[0].IsServing, s.copies[2].MinEpoch = true, 1
	require.Equal(t, recovery.StoppedByOperator, s.findBlockage().Cause)
	s.copies[2].IsCutOff = true
	require.Zero(t, s.findBlockage())
}

func TestResumptionHasLongestLeasePeriodOfAnyCopy(t *testing.T) {
	s := newSurvey(t, newCopy(1, recovery.Unproven, 2, 9, 9), newCopy(2, recovery.Unproven, 2, 7, 7), Copy{Node: 4, MaxLeasePeriod: time.Minute})
	plan := s.buildPlan(s.findBlockage())
	require.Equal(t, time.Minute, plan.buildResumption().MaxLeasePeriod)
}

func TestDestroyedVoterDoesNotConfirmTheVoterSet(t *testing.T) {
	s := newSurvey(t, newCopy(1, recovery.Running, 2, 5, 5), newCopy(4, recovery.Lost, 2, 5, 5))
	s.cluster.DestroyedNodeIDs = []topology.NodeID{2}
	require.Equal(t, []topology.NodeID{3}, s.buildPlan(s.findBlockage()).MissingNodes)
}

func TestLosslessRecoveryNeedsFourOfFiveLogs(t *testing.T) {
	for _, test := range []struct {
		logCount, emptyCount         int
		isLossless, assumesNoRestore bool
	}{{4, 0, true, false}, {3, 2, true, false}, {3, 1, true, true}, {3, 0, true, true}, {2, 3, false, false}} {
		var copies []Copy
		for index := range test.logCount + test.emptyCount {
			next := Copy{Node: topology.NodeID(index + 1)}
			if index < test.logCount {
				next = newCopy(next.Node, recovery.Unproven, 2, 5, 5)
				next.VoterSets = [][]topology.NodeID{{1, 2, 3, 4, 5}}
			}
			copies = append(copies, next)
		}
		s := newSurvey(t, copies...)
		plan := s.buildPlan(recovery.Blockage{})
		require.Equal(t, test.isLossless, plan.IsLossless, "%+v", test)
		require.Equal(t, test.assumesNoRestore, plan.AssumesNoRestore, "%+v", test)
	}
}
