package message

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// The records of the lease channel between a relay and its follower. They need cluster version 9.
const (
	RelayFollowKind   Kind = iota + 36
	RelayUnfollowKind      // Has no body.
	RelayEndKind           // Has no body. The relay refuses the range, or sends no further entry of it.
)

// RelayFollow asks a holder for the entries after a position, as it receives them.
type RelayFollow storage.Position

// AppendTo implements Record.
func (m RelayFollow) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, RelayFollowKind, rangeID, m.Term, m.Index)
}
