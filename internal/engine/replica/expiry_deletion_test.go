package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/engine/expiryscan"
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
	const rate, keysPerEntry, secondCount = 16000, 400, 4
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	for firstIndex := 0; firstIndex < secondCount*rate; firstIndex += keysPerEntry {
		leader.createExpiringKeys(firstIndex, keysPerEntry)
		c.runFor(time.Second * keysPerEntry / rate)
	}
	require.Less(t, leader.store.CountKeys(0), int64(rate))
}

func TestLastingOverloadDelaysDeletionsInsteadOfStoppingThem(t *testing.T) {
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	c.runFor(5 * time.Second)
	request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("counter")})
	require.NoError(t, err)
	r, startedAt := leader.getReplica(), c.now
	admitBesideWaitingWrite := func() bool {
		waiting, now := leader.engine.newOperation(request, message.FromClient, time.Hour, func([]byte, message.Outcome) {}), r.getCurrentArrival().Time
		waiting.arrival.Time, r.forwardedWrites = now-clientTimeout.Milliseconds(), []*operation{waiting}
		defer func() { r.forwardedWrites = nil }()
		return r.admitDeletions(now)
	}
	c.runUntil("admitted deletions", admitBesideWaitingWrite)
	require.Greater(t, c.now.Sub(startedAt), clientTimeout, "a single waiting write must stop every deletion")
	c.runFor(clientTimeout)
	require.True(t, r.admitDeletions(r.getCurrentArrival().Time))
	require.Zero(t, r.expiry.scanProgress.DeletionLag)
}

func TestLateScanMayDeleteWhatWasCreatedMeanwhile(t *testing.T) {
	const rate = 50000
	pacer := deletionPacer{creationRate: expiryscan.Volume{KeyCount: rate}}
	scan := &expiryscan.Scan{StartedAt: pacer.scannedAt.Add(time.Second / 2)}
	pacer.setLimits(scan)
	require.GreaterOrEqual(t, scan.Extra.KeyCount, rate/2)
}
