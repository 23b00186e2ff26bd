package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// claimedNode has got the request of another command since it answered the query.
type claimedNode struct{ *fakeNode }

func (claimedNode) Bootstrap(BootstrapRequest) error { return errors.New("another cluster ID") }

func TestBootstrapThatLosesTheFirstVoterChangesNoOther(t *testing.T) {
	configuration, nodes := newFakeCluster(t)
	nodes[0].server.Config.Handler = newFakeHandler(claimedNode{nodes[0]})
	startServers(nodes)
	_, err := BootstrapCluster(t.Context(), configuration)
	require.ErrorContains(t, err, "another cluster ID")
	for _, node := range nodes {
		require.Empty(t, node.GetStatus().ClusterID)
	}
}
