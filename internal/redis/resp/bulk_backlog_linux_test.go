package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestUnreadInputCountsTowardTheSizeOfABulkLoad(t *testing.T) {
	detector, client := connectDetector(t)
	go func() { _, _ = client.Write(make([]byte, MinBulkWriteSize-1)) }()
	waitUntil(t, func() bool { return HasBulkBacklog(detector.Socket, MinBulkWriteSize-minFullSocketSize) })
	require.False(t, HasBulkBacklog(detector.Socket, 0))
}

func TestLoadOfSplitWritesIsDetectedBeforeItHasBeenRead(t *testing.T) {
	detector, client := connectDetector(t)
	_, err := client.Write(make([]byte, minFullSocketSize))
	require.NoError(t, err)
	waitUntil(t, func() bool { return readSocketState(detector.Socket).unreadSize == minFullSocketSize })
	site := startSite(t, Options{AnswerTimeout: time.Hour})
	site.holdRequests()
	c := newConnection(site.servers[0], detector.Socket, 1)
	c.resetAccess()
	c.acquireWorkspace()
	// Two of these commands have slightly less than MinBulkWriteSize.
	arguments, slots := [][]byte{[]byte("DEL")}, map[topology.Slot]bool{}
	for index := 0; len(slots) < 300; index++ {
		if key := fmt.Appendf(nil, "%01250d", index); !slots[topology.HashSlot(key)] {
			slots[topology.HashSlot(key)] = true
			if arguments = append(arguments, key); len(slots)%100 == 0 {
				c.executeCommand(arguments)
				arguments = arguments[:1:1]
			}
		}
	}
	writes := site.takeRequests(t, len(slots))
	site.completeRequests(writes...)
	c.pipeline.waitUntilIdle()
	require.Positive(t, writes[len(writes)-1].request.ExtraTimeout)
	assert.Positive(knownissue.ExpectFailure(t, "multi-key-load-detected-late"), writes[0].request.ExtraTimeout)
}
