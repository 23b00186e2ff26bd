package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

type failureRelay struct {
	Relay
	result chan error
}

func (r failureRelay) HandleReplies(_ [][]byte, err error, _ func()) { r.result <- err }

func TestRefusalOfANodeOutranksALaterConnectionFailure(t *testing.T) {
	reader := startReader(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		if request.Node.Site == "a" {
			return "-CLUSTERDOWN no majority\r\n"
		}
		return routingtest.CloseConnection
	}, "a-0", "b-0"))
	read, _ := newRead("GET k")
	relay := failureRelay{result: make(chan error, 1)}
	read.Relay = relay
	reader.StartRead(read)
	require.ErrorContains(t, <-relay.result, "CLUSTERDOWN")
}
