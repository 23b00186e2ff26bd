//go:build long

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	changeserver "github.com/leasekv/leasekv/internal/changestream/server"
	"github.com/leasekv/leasekv/internal/storage"
)

// TestFollowerOmitsRecordOfReplacedHistory gives a node with a lease a retained record that its copy no longer has.
func TestFollowerOmitsRecordOfReplacedHistory(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		source := s.nodes[0].process
		heads, _ := source.changes.CopyHeads(nil)
		head := heads[0]
		for term, expectedProgressCount := range map[uint64]int{head.Term: 1, head.Term + 1: 0} {
			log := changelog.NewLog(s.rangeCount, make([]byte, changeHistoryBytes), nil)
			log.Append(0, []changelog.Record{{Position: storage.Position{Term: term, Index: head.Index}, PreviousTerm: head.Term}}, source.engine.GetEngine(0).ReadWallTime)
			cursors := []changestream.Progress{{RangeCursor: changestream.RangeCursor{Term: head.Term, Index: head.Index - 1}}}
			follower := changeserver.NewFollower(source.engine, log, cursors, func(*storage.Write) bool { return true })
			follower.StartRound(false)
			frame, _, err := follower.ReadFrame()
			require.NoError(t, err)
			require.Len(t, frame.Progress, expectedProgressCount, "term %d", term)
		}
	})
}
