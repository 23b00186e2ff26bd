package rangelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestDecodeMetadataRejectsBytesThatNoReleaseWrites(t *testing.T) {
	version1 := []byte{1, 0, 0, 1, 7, 0}
	version2 := Metadata{Membership: &Membership{Voters: []topology.NodeID{7}, Seals: Seals{{1, 1}}}}.Encode()
	for _, encoded := range [][]byte{version1, version2} {
		_, err := DecodeMetadata(encoded)
		require.NoError(t, err)
		_, err = DecodeMetadata(append(encoded, 0))
		require.Error(t, err)
	}
	_, err := DecodeMetadata([]byte{1, 0, 0, 2, 7, 3, 0})
	require.Error(t, err, "unsorted voters")
}
