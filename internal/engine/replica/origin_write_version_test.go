package replica

import (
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
		c := newTestCluster(t)
		c.nodes[0].engine.SetSettings(&settings.Settings{Timestamp: 10, ClusterVersion: version})
		c.runFor(time.Second)
		emptied := c.nodes[testVoterCount]
		c.configuration, emptied.store = c.configuration.WithClusterVersion(0), memory.NewStore()
		require.NoError(t, emptied.startEngine())
		request, err := command.Parse(2, [][]byte{[]byte("SET"), []byte("card"), []byte("frozen")})
		require.NoError(t, err)
		request.NeedsVersion9 = true
		require.Equal(t, expectedReply, c.awaitReply(emptied.submitRequest(request)))
	}
}
