package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

func TestWriteThatNeedsVersion9AtAnEmptiedNodeWaitsForTheSettings(t *testing.T) {
	for version, expectedReply := range map[topology.ClusterVersion]string{8: command.ReplyNeedsVersion9, 9: command.ReplyOK} {
		c, emptied := startEmptiedNode(t, version)
		request, err := command.Parse(2, [][]byte{[]byte("SET"), []byte("card"), []byte("frozen")})
		require.NoError(t, err)
		request.NeedsVersion9 = true
		require.Equal(t, expectedReply, c.awaitReply(emptied.submitRequest(request)))
	}
}

func TestSubmittedReadThatNeedsVersion9IsRefusedAtVersion8(t *testing.T) {
	for version, expectedReply := range map[topology.ClusterVersion]string{8: command.ReplyNeedsVersion9, 9: "$0\r\n\r\n"} {
		c, emptied := startEmptiedNode(t, version)
		c.runFor(3 * time.Second)
		request, err := command.Parse(2, bytes.Fields([]byte("GETRANGE card 0 1")))
		require.NoError(t, err)
		require.Equal(t, expectedReply, c.awaitReply(emptied.submitRequest(request)))
	}
}

func startEmptiedNode(t *testing.T, version topology.ClusterVersion) (*testCluster, *testNode) {
	c := newTestCluster(t)
	c.nodes[0].engine.SetSettings(&settings.Settings{Timestamp: 10, ClusterVersion: version})
	c.runFor(time.Second)
	emptied := c.nodes[testVoterCount]
	c.configuration, emptied.store = c.configuration.WithClusterVersion(0), memory.NewStore()
	require.NoError(t, emptied.startEngine())
	return c, emptied
}
