package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReplacedNodeNoticesItsCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		emptied := &Transport{options: Options{NodeID: 1, DeploymentID: 7}, startedAt: time.Now()}
		emptied.membership.Store(&membership{rangeCount: 1})
		time.AfterFunc(maxRedialDelay/2, func() {
			assert.Error(t, emptied.admitPeer(handshake{handshakeHeader: handshakeHeader{Sender: 2, Receiver: 3, ClusterID: 8, DeploymentID: 7}}, nil, nil))
		})
		require.ErrorContains(t, emptied.CheckNoClusterExists(), "the node with ID 2")
		time.Sleep(refusalRetention)
		require.NoError(t, emptied.CheckNoClusterExists())
	})
}
