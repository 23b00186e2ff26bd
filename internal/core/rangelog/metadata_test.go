package rangelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestMetadataKeepsTheBoundOfReplacedExpirations(t *testing.T) {
	newDeletion := func(expiresAt int64) *Entry {
		return &Entry{Kind: CommandEntry, ExpirationEffects: ExpirationEffects{PassedExpirations: []int64{expiresAt}}}
	}
	sealed := (&Membership{Voters: []topology.NodeID{7}}).applyEntry(&Entry{Kind: SealEntry, SealedUntil: 1000})
	require.Same(t, sealed, sealed.applyEntry(newDeletion(1000)))
	raised := sealed.applyEntry(newDeletion(1001))
	require.Same(t, raised, raised.applyEntry(newDeletion(1001+unsealedBoundStep)))
	raised = raised.applyEntry(&Entry{Kind: RosterEntry, Change: &MembershipChange{}})
	decoded, err := DecodeMetadata(Metadata{Membership: raised}.Encode())
	require.NoError(t, err)
	require.EqualValues(t, 1001+unsealedBoundStep, decoded.Membership.GetReplacedBound())
}

func TestDecodeMetadataRejectsBytesThatNoReleaseWrites(t *testing.T) {
	version1 := []byte{1, 0, 0, 1, 7, 0}
	version2 := Metadata{Membership: &Membership{Voters: []topology.NodeID{7}, Expiry: Expiry{Seals: Seals{{1, 1}}}}}.Encode()
	for _, encoded := range [][]byte{version1, version2} {
		_, err := DecodeMetadata(encoded)
		require.NoError(t, err)
		_, err = DecodeMetadata(append(encoded, 0))
		require.Error(t, err)
	}
	_, err := DecodeMetadata([]byte{1, 0, 0, 2, 7, 3, 0})
	require.Error(t, err, "unsorted voters")
}
