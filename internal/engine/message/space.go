package message

import (
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// SpaceKind is a record of the lease channel. Release b1d367f skips it.
const SpaceKind Kind = 56

// Space follows each HolderReport of a node that is paused, or whose disk space is not ample. Its sizes are those of a capacity.Budget.
type Space struct {
	WriteBytes, DeletionBytes uint64
	IsPaused                  bool
}

// AppendTo appends the record.
func (m Space) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, SpaceKind, 0, m.WriteBytes, m.DeletionBytes, wire.EncodeBool(m.IsPaused))
}

// ReadSpace decodes the current record.
func (d *Decoder) ReadSpace() Space {
	return Space{WriteBytes: d.body.ReadUvarint(), DeletionBytes: d.body.ReadUvarint(), IsPaused: d.body.ReadUvarint() != 0}
}

// Shortage names a voter that cannot store a write. It is zero if there is none.
type Shortage struct {
	Node topology.NodeID
	// Resource is a capacity.Resource.
	Resource uint8
	// IsTransient is set if the write would fit without the others in progress.
	IsTransient bool
}
