package replica

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// stalledHolder is a node whose request messages stay in the transport's queue.
type stalledHolder struct {
	*testNode
	queuedBytes    map[topology.NodeID]int
	largeLoadCount int
	sequence       uint64
}

const stalledMemoryBytes, stalledValueSize = 64 << 20, 256 << 10

func newStalledHolder(t *testing.T) *stalledHolder {
	c := newTestCluster(t)
	require.Equal(t, command.ReplyOK, c.awaitReply(c.nodes[0].submitSet(make([]byte, stalledValueSize))))
	c.runFor(time.Second)
	h := &stalledHolder{testNode: c.nodes[0], queuedBytes: map[topology.NodeID]int{}}
	options := &h.engine.options
	options.Network, options.Host, options.MemoryBytes = h, h, stalledMemoryBytes
	return h
}

func (h *stalledHolder) Send(to topology.NodeID, channel transport.Channel, payload []byte) {
	if channel == transport.RequestChannel {
		h.queuedBytes[to] += len(payload)
	} else {
		h.testNode.Send(to, channel, payload)
	}
}

func (h *stalledHolder) GetQueuedBytes(to topology.NodeID, channel transport.Channel) int {
	if channel != transport.RequestChannel {
		return 0
	}
	return h.queuedBytes[to]
}

func (h *stalledHolder) Run(queue Queue, work, done func()) {
	if queue == LargeReadQueue {
		h.largeLoadCount++
	}
	h.testNode.Run(queue, work, done)
}

// serveReads executes readCount forwarded reads, each of which names the key keyCount times.
func (h *stalledHolder) serveReads(origin *testNode, readCount, keyCount int) {
	for range readCount {
		request, err := command.Parse(2, append([][]byte{[]byte("MGET")}, slices.Repeat([][]byte{[]byte("card")}, keyCount)...))
		h.cluster.requireNoError(err)
		h.sequence++
		h.getReplica().receiveForward(h.engine.getPeer(origin.id), message.Forward{
			RequestID: rangelog.RequestID{Origin: origin.engine.processID, Sequence: h.sequence}, Hop: message.FromRemoteSite, Timeout: time.Second,
			OldestPredecessor: math.MaxUint64,
		}, request)
		h.engine.publishChanges()
	}
	h.cluster.runFor(100 * time.Millisecond)
}

func TestRepliesToForwardedReadsStayWithinTheQueueLimit(t *testing.T) {
	const keyCount, readCount = 28, 8
	h := newStalledHolder(t)
	origin := h.cluster.nodes[testVoterCount]
	h.serveReads(origin, readCount, keyCount)
	assert.Equal(t, 2, h.queuedBytes[origin.id]/(keyCount*stalledValueSize), "replies in a queue with a limit of 8 MiB")
	assert.Equal(t, 2, h.largeLoadCount, "the replies are built one at a time, and only if they can be sent")
}

func TestQueuesOfAllPeersShareTheLimitForLargeReplies(t *testing.T) {
	const keyCount = 6
	for otherQueueBytes, expectedReplyCount := range map[int]int{stalledMemoryBytes / 8: 4, stalledMemoryBytes / 4: 1} {
		h := newStalledHolder(t)
		h.queuedBytes[h.cluster.nodes[1].id] = otherQueueBytes
		origin := h.cluster.nodes[testVoterCount]
		h.serveReads(origin, 4, keyCount)
		assert.Equal(t, expectedReplyCount, h.queuedBytes[origin.id]/(keyCount*stalledValueSize), "beside a queue of %d bytes", otherQueueBytes)
	}
}

func TestLocalReadsWithLargeRepliesAreAllAnswered(t *testing.T) {
	const keyCount, readCount = 8, 10
	h := newStalledHolder(t)
	var replies []*string
	for range readCount {
		replies = append(replies, h.submitCommand(bytes.Fields(append([]byte("MGET"), bytes.Repeat([]byte(" card"), keyCount)...))...))
	}
	for _, reply := range replies {
		require.Equal(t, keyCount, len(h.cluster.awaitReply(reply))/stalledValueSize)
	}
	assert.Equal(t, readCount, h.largeLoadCount)
}
