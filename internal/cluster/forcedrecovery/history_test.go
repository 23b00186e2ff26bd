package forcedrecovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// appendTerm returns the history with entryCount committed entries of a further term.
func (h History) appendTerm(nonce, entryCount uint64) History {
	last := storage.Position{Term: lineage.GetNextTerm(h.Resumable.Term, 0, nonce<<40), Index: h.Resumable.Index + entryCount}
	return History{last, last, h.Lineage.AddTermEnd(h.Resumable), h.Ancestry}
}

func (h History) beginEpoch(epoch lineage.Epoch, nonce uint64) History {
	ballot := lineage.NewBallot(epoch, nonce<<40)
	start := storage.Position{Term: uint64(ballot), Index: h.Resumable.Index + indexMargin}
	return History{start, start, h.Lineage.AddTermEnd(h.Resumable), append(h.Ancestry[:len(h.Ancestry):len(h.Ancestry)], ballot)}
}

func TestChoiceOfHistory(t *testing.T) {
	common := History{Resumable: storage.Position{Term: 1, Index: 1}}.appendTerm(1, 10)
	short, long := common.appendTerm(1, 5), common.appendTerm(2, 90).appendTerm(2, 1)
	first, equal, higher := common.beginEpoch(1, 1).appendTerm(1, 5), common.beginEpoch(1, 2).appendTerm(2, 90), common.beginEpoch(2, 1).appendTerm(1, 5)
	begun := common.beginEpoch(1, 3)
	// Nodes 1 to 3 are the voters. A zero expected history means that the operator must choose.
	for name, test := range map[string]struct {
		histories []History
		kept      []topology.NodeID
		expected  History
	}{
		"longest copy of one history":              {[]History{common, common, common, long}, nil, long},
		"majority against a longer history":        {[]History{short, short, common, long}, nil, short},
		"majority against an equal epoch":          {[]History{first, first, equal}, nil, first},
		"majority against a higher epoch":          {[]History{first, first, higher}, nil, first},
		"no majority":                              {[]History{short, common, common, long}, nil, History{}},
		"no majority for divergent epochs":         {[]History{first, {}, higher}, nil, History{}},
		"outnumbered majority":                     {[]History{short, short, long, long, long}, nil, History{}},
		"epoch of one voter":                       {[]History{long, common, first, long}, nil, first},
		"majority against the epoch of one voter":  {[]History{long, long, first}, nil, History{}},
		"epoch of one non-voter":                   {[]History{long, {}, {}, first}, nil, first},
		"majority with an epoch that never served": {[]History{begun, begun, higher}, nil, higher},
		"kept node against the majority":           {[]History{short, short, short, long}, []topology.NodeID{4}, long},
		"kept node with the common prefix":         {[]History{short, common, common, long}, []topology.NodeID{2}, History{}},
		"first kept node that has a branch":        {[]History{short, common, common, long}, []topology.NodeID{2, 1, 4}, short},
	} {
		var copies []Copy
		for index, history := range test.histories {
			copies = append(copies, Copy{Node: topology.NodeID(index + 1), History: history, Known: history.Resumable})
		}
		s := newSurvey(t, copies...)
		s.kept = test.kept
		if plan := s.buildPlan(recovery.Blockage{}); test.expected.Resumable.Index == 0 {
			require.Len(t, plan.Conflict, 2, name)
		} else {
			require.Empty(t, plan.Conflict, name)
			require.Equal(t, test.expected, plan.Best.History, name)
		}
	}
}

func TestEntriesOfAnEarlierEpochCountAsDropped(t *testing.T) {
	common := History{Resumable: storage.Position{Term: 1, Index: 1}}.appendTerm(1, 10)
	earlier, later := common.appendTerm(1, 5), common.beginEpoch(1, 1).appendTerm(1, 5)
	s := newSurvey(t, Copy{Node: 1, History: earlier, Known: earlier.Resumable}, Copy{Node: 2, History: later, Known: later.Resumable})
	require.NotZero(t, s.buildPlan(recovery.Blockage{}).DroppedEntryCount)
}

func TestVotersOfDivergentEpochsAreNoRunningMajority(t *testing.T) {
	s := newSurvey(t, newCopy(1, recovery.Running, 2, 5, 5), Copy{Node: 2, Blockage: recovery.Blockage{Cause: recovery.VoterMissing, Node: 3}}, newCopy(3, recovery.Running, 3, 5, 5))
	require.Zero(t, s.findBlockage())
	s.copies[0].Ancestry, s.copies[2].Ancestry = lineage.Ancestry{1}, lineage.Ancestry{2}
	require.Equal(t, recovery.VoterMissing, s.findBlockage().Cause)
}
