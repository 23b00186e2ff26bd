package message

import "github.com/leasekv/leasekv/internal/cluster/topology"

// SilentVotersKind is a record of the lease channel. Wire version 9 skips it.
const SilentVotersKind Kind = 46

// SilentVoters lists the voters that do not answer the sender. It follows each VoterReport to another voter.
type SilentVoters []topology.NodeID

// AppendTo appends the record, or nothing for an empty list.
func (m SilentVoters) AppendTo(buffer []byte) []byte {
	if len(m) == 0 {
		return buffer
	}
	return appendNodeList(buffer, SilentVotersKind, m)
}

// ReadSilentVoters decodes the current record.
func (d *Decoder) ReadSilentVoters() SilentVoters { return d.readNodeList() }
