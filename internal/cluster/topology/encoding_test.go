package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Nodes of different releases compare digests, so this encoding must survive Decode and Encode unchanged.
func TestEncodingOfWireVersion6(t *testing.T) {
	const encoded = "\x01" + `{"version":2,"range_count":4,"copies_per_site":1,"sites":[{"name":"a","region":"r","voter":true}],` +
		`"nodes":[{"id":1,"name":"a-0","site":"a","peer_addr":"a:9000","client_addr":"a:7000","admin_addr":"a:8000"}],` +
		`"holder_intervals":{"a":[{"first_range":0,"nodes":[1]}]},"voter_intervals":[{"first_range":0,"sites":["a"]}],` +
		`"last_node_id":2,"timestamp":3}`
	for _, input := range []string{encoded, strings.Replace(encoded, "{", `{"later_field":1,`, 1)} {
		cluster, err := Decode([]byte(input))
		require.NoError(t, err)
		require.Equal(t, []byte(encoded), cluster.Encode())
		require.Equal(t, ConfigurationID{Rank: 5, Digest: 0xb57d942c18aefe3b}, cluster.GetID())
	}
}
