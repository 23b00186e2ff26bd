package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyCurrentFileOfMovedNodeChangesAddresses(t *testing.T) {
	buildNode := func(id NodeID, name, host string) Node {
		return Node{ID: id, Name: name, Site: "a", PeerAddress: host + ":1", ClientAddress: host + ":2", AdminAddress: host + ":3"}
	}
	stored, err := NewCluster(4, 1, []Site{{Name: "a", Region: "a", IsVoter: true}}, []Node{buildNode(1, "a-0", "old"), buildNode(2, "a-1", "other")})
	require.NoError(t, err)
	edited, err := stored.AdoptAddresses([]Node{buildNode(1, "a-0", "new")}, stored.Version)
	require.NoError(t, err)
	applyMove := func(base, file *Cluster, id NodeID) *Cluster {
		result, err := base.ApplyMove(file, id)
		require.NoError(t, err)
		return result
	}
	moved := applyMove(stored, edited, 1)
	require.True(t, moved.IsNewerThan(stored))
	require.Equal(t, []string{"old:1", "new:1"}, []string{stored.GetNode(1).PeerAddress, moved.GetNode(1).PeerAddress})
	require.Same(t, stored, applyMove(stored, edited, 2))
	require.Same(t, moved, applyMove(moved, stored, 1))

	withClientAddress := *stored.GetNode(1)
	withClientAddress.ClientAddress = "new:2"
	edited, err = stored.AdoptAddresses([]Node{withClientAddress}, stored.Version)
	require.NoError(t, err)
	require.Equal(t, withClientAddress, *applyMove(stored, edited, 1).GetNode(1))
}
