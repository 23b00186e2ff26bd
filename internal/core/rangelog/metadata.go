package rangelog

import (
	"cmp"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

// metadataVersion 1 has no term of ConsistentFrom, no IsAwaitingQuorum and no Lineage. In version 2, Origin and Seals are optional.
const metadataVersion = 2

// Metadata is stored with the keys of a range, and sent with its snapshots.
type Metadata struct {
	Membership *Membership
	// ConsistentFrom is the position of the last snapshot that was being installed. Until the applied position reaches it,
	// some keys may be ahead of the applied position. Replaying the log corrects that.
	ConsistentFrom storage.Position
	Lineage        lineage.Lineage
}

func (m Metadata) Encode() []byte {
	buffer := wire.AppendUvarints(nil, metadataVersion, m.ConsistentFrom.Index, uint64(m.Membership.RemovedVoter))
	buffer = appendMembers(field.AppendVoters(buffer, m.Membership.Voters), m.Membership.Roster)
	buffer = m.Lineage.AppendTo(wire.AppendUvarints(buffer, m.ConsistentFrom.Term, wire.EncodeBool(m.Membership.IsAwaitingQuorum), uint64(m.Membership.UnsealedBound)))
	origin, seals := m.Membership.Origin, m.Membership.Seals
	if len(origin.Ancestry)+len(seals) > 0 {
		buffer = origin.Ancestry.AppendTo(buffer)
	}
	if len(origin.Ancestry) > 0 {
		buffer = wire.AppendUvarints(field.AppendVoters(buffer, origin.Acceptors), origin.Generation)
	}
	if len(seals) > 0 {
		buffer = seals.appendTo(buffer)
	}
	return buffer
}

func DecodeMetadata(data []byte) (Metadata, error) {
	reader := wire.NewReader(data)
	version := reader.ReadUvarint()
	decoded := Metadata{ConsistentFrom: storage.Position{Index: reader.ReadUvarint()}}
	decoded.Membership = &Membership{RemovedVoter: field.ReadNodeID(&reader), Voters: field.ReadVoters(&reader), Roster: readMembers(&reader)}
	if version >= 2 {
		decoded.ConsistentFrom.Term, decoded.Membership.IsAwaitingQuorum = reader.ReadUvarint(), reader.ReadBool()
		decoded.Membership.UnsealedBound = int64(reader.ReadUvarint())
		decoded.Lineage = lineage.Read(&reader)
		if ancestry := lineage.ReadAncestry(&reader); len(ancestry) > 0 {
			decoded.Membership.Origin = EpochOrigin{ancestry, field.ReadVoters(&reader), reader.ReadUvarint()}
		}
		if reader.HasMore() {
			decoded.Membership.Seals = readSeals(&reader)
		}
	} else if !slices.IsSorted(decoded.Membership.Voters) || !slices.IsSortedFunc(decoded.Membership.Roster, func(a, b Member) int { return cmp.Compare(a.Node, b.Node) }) {
		reader.Fail()
	}
	// The bytes with which an earlier release overwrote metadata often have a valid prefix.
	if version < 1 || version > metadataVersion || len(decoded.Membership.Voters) == 0 || reader.HasMore() {
		reader.Fail()
	}
	return decoded, reader.GetError()
}
