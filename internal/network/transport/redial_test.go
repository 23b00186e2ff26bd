package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/peersocket"
)

func TestHandshakesBackOffUntilTheBootstrap(t *testing.T) {
	sender, receiver := newTestNode(t, Options{NodeID: 1}, 0), newTestNode(t, Options{NodeID: 2}, 0)
	linkNodes(sender, receiver)
	receiver.Start(receiver.recordMessage)
	startedAt := time.Now()
	sender.Send(2, LeaseChannel, buildPayload(1, 1))
	waitUntil(t, "the fourth handshake", func() bool { return sender.connectionSequence.Load() >= 4 })
	require.GreaterOrEqual(t, time.Since(startedAt), (2+4+8)*peersocket.RedialInterval)
	sender.clusterID.Store(testClusterID)
	receiver.requireSequences(t, 1)
}
