package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestSnapshotTellsALaterPositionFromAnotherHistory(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	r := holder.getReplica()
	holder.submitWrite(func([]byte, bool) {})
	c.runUntil("an intent", func() bool { return !r.state.Intents.IsEmpty() })
	wall := clock.Interval{Earliest: 1.8e18, Latest: 1.8e18}
	holder.engine.clock.quorum.SetEstimate(clock.Estimate{At: c.now, Causal: wall, Symmetric: wall})
	announced := r.state.Intents.GetFirst().Position
	for position, expected := range map[storage.Position]bool{
		announced: false,
		{Term: announced.Term + 1, Index: r.state.Visible.Index}:                true,
		{Term: lineage.Epoch(1).GetFirstTerm() + 1, Index: announced.Index + 9}: true,
	} {
		var results []Snapshot
		holder.engine.OpenSnapshot(0, position, func(opened Snapshot) { results = append(results, opened) })
		require.Equal(t, []Snapshot{{IsReplaced: expected}}, results, "position %+v", position)
	}
}
