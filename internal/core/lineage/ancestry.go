package lineage

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// Ballot is the term of the position at which an epoch begins. Its nonce is that of one run of leasekv recover, so it
// distinguishes two epochs with the same number.
type Ballot uint64

// NewBallot returns the ballot of epoch for a random nonce.
func NewBallot(epoch Epoch, nonce uint64) Ballot {
	return Ballot(GetNextTerm(epoch.GetFirstTerm(), 0, nonce))
}

// Ancestry has the ballot of each epoch of a history, in ascending order. It is empty in epoch 0, and unknown, and so
// empty, in an epoch that a node of wire version 6 began or relayed. It is immutable.
type Ancestry []Ballot

// GetBallot returns the ballot of the last epoch, or zero.
func (a Ancestry) GetBallot() Ballot {
	if len(a) == 0 {
		return 0
	}
	return a[len(a)-1]
}

// DivergesFrom reports whether neither history contains the start of the other's epoch. One of the two recoveries has then
// given up the epoch of the other, and the epoch numbers do not say which.
func (a Ancestry) DivergesFrom(other Ancestry) bool {
	return len(a) > 0 && len(other) > 0 && !slices.Contains(a, other.GetBallot()) && !slices.Contains(other, a.GetBallot())
}

// AppendTo appends the encoding of a, which is part of the disk and wire formats.
func (a Ancestry) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(a)))
	for _, ballot := range a {
		buffer = wire.AppendUvarints(buffer, uint64(ballot))
	}
	return buffer
}

// ReadAncestry decodes the output of AppendTo. It returns nil at the end of the input, where wire version 6 ends.
func ReadAncestry(reader *wire.Reader) (a Ancestry) {
	if !reader.HasMore() {
		return nil
	}
	for range reader.ReadCount() {
		a = append(a, Ballot(reader.ReadUvarint()))
	}
	return a
}
