package replica

import (
	"leasekv/internal/core/lineage"
	"leasekv/internal/storage"
	"leasekv/internal/wire"
)

// metadataVersion 1 has no term of exactFrom, no isForming and no lineage.
const metadataVersion = 2

// metadata is stored with the keys of a range, and sent with its snapshots.
type metadata struct {
	membership *membership
	// exactFrom is the position of the last snapshot that was being installed. Until the applied position reaches it,
	// some keys may be ahead of the applied position. Replaying the log corrects that.
	exactFrom storage.Position
	lineage   lineage.Lineage
}

func (m metadata) encode() []byte {
	buffer := wire.AppendUvarints(nil, metadataVersion, m.exactFrom.Index, uint64(m.membership.removedVoter))
	buffer = appendMembers(appendVoters(buffer, m.membership.voters), m.membership.roster)
	return m.lineage.AppendTo(wire.AppendUvarints(buffer, m.exactFrom.Term, wire.EncodeBool(m.membership.isForming)))
}

func decodeMetadata(data []byte) (metadata, error) {
	reader := wire.NewReader(data)
	version := reader.ReadUvarint()
	decoded := metadata{exactFrom: storage.Position{Index: reader.ReadUvarint()}}
	decoded.membership = &membership{removedVoter: readNodeID(&reader), voters: readVoters(&reader), roster: readMembers(&reader)}
	if version >= 2 {
		decoded.exactFrom.Term, decoded.membership.isForming, decoded.lineage = reader.ReadUvarint(), reader.ReadBool(), lineage.Read(&reader)
	}
	if version < 1 || version > metadataVersion || len(decoded.membership.voters) == 0 {
		reader.Fail()
	}
	return decoded, reader.GetError()
}

func (r *replica) encodeMetadata() []byte {
	return metadata{membership: r.getMembership(r.visible.Index), exactFrom: r.exactFrom, lineage: r.lineage.GetPrefix(r.visible)}.encode()
}
