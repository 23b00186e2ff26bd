package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// createExpiringKeys writes keyCount new keys of one range, in one entry.
func (n *testNode) createExpiringKeys(firstIndex, keyCount int) {
	var operations [][][]byte
	for index := range keyCount {
		operations = append(operations, [][]byte{[]byte("SET"), fmt.Append(nil, "{t}", firstIndex+index), nil, []byte("PX"), []byte("100")})
	}
	request, err := command.ParseTransaction(2, nil, operations)
	n.cluster.requireNoError(err)
	n.submitRequest(request)
}

func TestDeletionKeepsPaceWithCreationInOneRange(t *testing.T) {
	const rate, keysPerEntry, secondCount = 20000, 500, 6
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	for firstIndex := 0; firstIndex < secondCount*rate; firstIndex += keysPerEntry {
		leader.createExpiringKeys(firstIndex, keysPerEntry)
		c.runFor(time.Second * keysPerEntry / rate)
	}
	require.Less(t, leader.store.CountKeys(0), int64(3*rate/2))
}

func TestOverloadDoesNotStopDeletion(t *testing.T) {
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	r, keyCount := leader.getReplica(), leader.store.CountKeys(0)
	request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("counter")})
	require.NoError(t, err)
	// One forward stands for a series of writes, each of which has waited for 2 s.
	waiting := leader.engine.newOperation(request, message.FromClient, time.Hour, func([]byte, message.Outcome) {})
	leader.createExpiringKeys(0, 10)
	c.runUntil("the keys", func() bool { return leader.store.CountKeys(0) > keyCount })
	r.forwardedWrites, r.forwardPeer = []*operation{waiting}, leader.engine.self
	c.runUntil("the deletion", func() bool {
		waiting.arrival.Time = r.getCurrentArrival().Time - 2000
		return leader.store.CountKeys(0) == keyCount
	})
}
