package message

import (
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// The records of the lease channel between a relay and its follower. They need cluster version 9.
const (
	RelayFollowKind   Kind = iota + 36
	RelayUnfollowKind      // Has no body.
	RelayEndKind           // Has no body. The relay refuses the range, or sends no further entry of it.
)

// The records of the lease channel that form a region.
const (
	RegionMemberKind Kind = iota + 34 // Has no body. It follows each HolderReport to a voter of the holder's nearest voter site.
	RegionRelaysKind
)

// RelayFollow asks a holder for the entries after a position, as it receives them.
type RelayFollow storage.Position

// AppendTo implements Record.
func (m RelayFollow) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, RelayFollowKind, rangeID, m.Term, m.Index)
}

// RegionRelays has a node of each site that relays to the voter's region. It follows each VoterReport to a member.
type RegionRelays []topology.NodeID

// AppendTo appends the record.
func (m RegionRelays) AppendTo(buffer []byte) []byte {
	return appendNodeList(buffer, RegionRelaysKind, m)
}

func appendNodeList(buffer []byte, kind Kind, nodes []topology.NodeID) []byte {
	buffer, offset := beginRecord(buffer, kind, 0, uint64(len(nodes)))
	for _, id := range nodes {
		buffer = wire.AppendUvarints(buffer, uint64(id))
	}
	return finishRecord(buffer, offset, 0)
}

// ReadRegionRelays decodes the current record.
func (d *Decoder) ReadRegionRelays() RegionRelays { return d.readNodeList() }

func (d *Decoder) readNodeList() (m []topology.NodeID) {
	for count := d.ReadNumber(); count > 0 && d.IsValid(); count-- {
		m = append(m, topology.NodeID(d.ReadNumber()))
	}
	return m
}
