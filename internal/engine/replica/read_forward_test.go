package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestForwardedReadReturnsToItsSenderLast(t *testing.T) {
	e := newTestCluster(t).nodes[testVoterCount].engine
	request, err := command.Parse(2, [][]byte{[]byte("GET"), []byte("counter")})
	require.NoError(t, err)
	op := e.newOperation(request, message.FromSite, clientTimeout, func([]byte, message.Outcome) {})
	op.sender = op.chooseForwardTarget()
	for index := range testVoterCount {
		target := op.chooseForwardTarget()
		require.NotNil(t, target)
		require.Equal(t, index == testVoterCount-1, target == op.sender, "whether target %d is the sender", index)
		op.triedPeers = append(op.triedPeers, target)
	}
}
