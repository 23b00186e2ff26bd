package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestFullQueueDropsNewMessages(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{}.newPair(t, nil)
	for sequence := uint64(1); sequence <= 6; sequence++ {
		sender.Send(2, LeaseChannel, buildPayload(sequence, 1<<17))
	}
	if queuedBytes := sender.GetQueuedBytes(2, LeaseChannel); queuedBytes != leaseQueueLimit {
		t.Fatalf("%d bytes are queued, expected %d", queuedBytes, leaseQueueLimit)
	}
	receiver.Start(receiver.recordMessage)
	receiver.requireSequences(t, 1, 2, 3, 4)
	sender.Send(2, LeaseChannel, buildPayload(7, 1))
	receiver.requireSequences(t, 1, 2, 3, 4, 7)
}

func TestMessagesExpireWithoutConnection(t *testing.T) {
	t.Parallel()
	sender, _ := testMode{}.newPair(t, nil)
	sender.timeouts.message, sender.timeouts.handshake = time.Millisecond, 10*time.Millisecond
	sender.Send(2, RaftChannel, buildPayload(1, 1))
	waitUntil(t, "the message expires", func() bool {
		return sender.GetQueuedBytes(2, RaftChannel) == 0 && sender.GetStatistics().DroppedMessageCount == 1
	})
}

func TestBlockedChannelDoesNotDelayAnother(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{}.newPair(t, nil)
	receiver.Start(func(peer topology.NodeID, channel Channel, payload []byte) {
		if channel == SnapshotChannel {
			<-t.Context().Done()
			return
		}
		receiver.recordMessage(peer, channel, payload)
	})
	for range 16 {
		sender.Send(2, SnapshotChannel, buildPayload(9, 1<<17))
	}
	sender.Send(2, LeaseChannel, buildPayload(1, 1))
	receiver.requireSequences(t, 1)
}

func TestShortCutDelaysOnlyMessagesSentDuringIt(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		emulator := newTestEmulator(t, "a", 60)
		sender, receiver := testMode{}.newPair(t, emulator)
		receiver.Start(receiver.recordMessage)
		start := time.Now()
		sender.Send(2, LeaseChannel, buildPayload(1, 1))
		receiver.requireSequences(t, 1)
		require.GreaterOrEqual(t, time.Since(start), 30*time.Millisecond)
		sender.Send(2, LeaseChannel, buildPayload(2, 1))
		require.NoError(t, emulator.SetFaults(wan.Faults{Cuts: []wan.Link{{From: "a", To: "b"}}}))
		sender.Send(2, LeaseChannel, buildPayload(3, 1))
		time.Sleep(100 * time.Millisecond)
		receiver.requireSequences(t, 1, 2)
		require.NoError(t, emulator.SetFaults(wan.Faults{Cuts: []wan.Link{{From: "b", To: "a"}}}))
		sender.Send(2, LeaseChannel, buildPayload(4, 1))
		receiver.requireSequences(t, 1, 2, 3, 4)
	})
}

func BenchmarkSend(b *testing.B) {
	sender, receiver := testMode{}.newPair(b, nil)
	receiver.Start(func(topology.NodeID, Channel, []byte) {})
	payload := make([]byte, 100)
	sender.Send(2, FeedChannel, payload)
	waitUntil(b, "the sender connects", func() bool { return sender.GetQueuedBytes(2, FeedChannel) == 0 })
	for b.Loop() {
		sender.Send(2, FeedChannel, payload)
	}
}

func TestSendBudgetLeavesEachQueueItsReserve(t *testing.T) {
	t.Parallel()
	sender, _ := testMode{}.newPair(t, nil)
	sender.sendMemory.limitBytes = 2 * reservedQueueBytes
	payload := make([]byte, 1<<20)
	for _, channel := range []Channel{FeedChannel, RaftChannel} {
		for range 3 * reservedQueueBytes / len(payload) {
			sender.Send(2, channel, payload)
		}
	}
	require.Equal(t, 2*reservedQueueBytes, sender.GetQueuedBytes(2, FeedChannel))
	require.Equal(t, reservedQueueBytes, sender.GetQueuedBytes(2, RaftChannel))
}
