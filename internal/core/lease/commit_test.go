package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// The committed log ends at index 10. The Raft log has three more entries, and voters acknowledge in its last term.
func TestFindCommitIndex(t *testing.T) {
	for name, test := range map[string]struct {
		terms                                    [3]uint64
		ackCount                                 topology.NodeID
		ackIndex, voterEntryIndex, expectedIndex uint64
	}{
		"majority":                       {[3]uint64{2, 3, 3}, 2, 12, 0, 12},
		"minority":                       {[3]uint64{3, 3, 3}, 1, 13, 0, 10},
		"beyond the own log":             {[3]uint64{3, 3, 3}, 2, 14, 0, 13},
		"change of the voter set":        {[3]uint64{3, 3, 3}, 2, 13, 12, 11},
		"earlier term before the change": {[3]uint64{2, 2, 3}, 2, 13, 12, 10},
	} {
		c := newCopy()
		raftLog := rangelog.Log{Base: c.Log.Base}
		for _, term := range test.terms {
			next := &rangelog.Entry{Position: storage.Position{Term: term, Index: raftLog.GetLastIndex() + 1}}
			if next.Index == test.voterEntryIndex {
				next.Kind = rangelog.VoterEntry
			}
			raftLog.Decoded = append(raftLog.Decoded, next)
		}
		var tracker ReleaseTracker
		for voter := range test.ackCount {
			tracker.AddAck(DurableAck{Position: storage.Position{Term: raftLog.GetLast().Term, Index: test.ackIndex}, Voter: voter + 1})
		}
		require.Equal(t, test.expectedIndex, tracker.FindCommitIndex(c, &raftLog), name)
	}
}
