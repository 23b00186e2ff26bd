package message

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestRecordOfAnotherShardIsRejected(t *testing.T) {
	const unknownKind = 255
	for _, test := range []struct {
		kind       Kind
		rangeID    topology.RangeID
		isAccepted bool
	}{{RaftKind, 3, true}, {RaftKind, 2, false}, {RaftKind, 0, false}, {LeaseRequestKind, 0, true}, {unknownKind, 0, true}} {
		d := NewDecoder(test.kind.AppendTo(nil, test.rangeID), 4)
		d.Shard = topology.Shard{Index: 1, Count: 2}
		require.Equal(t, test.isAccepted, d.ReadNext(), "%+v", test)
		require.Equal(t, test.isAccepted, d.IsValid(), "%+v", test)
	}
}
