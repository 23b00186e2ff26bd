package peersocket

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"

	"github.com/leasekv/leasekv/internal/base/timer"
)

// testGroup is a UDP that sends packets to itself. Its scheduler does not run until a test starts it.
type testGroup struct {
	*UDP
	scheduler  *timer.Scheduler
	sendPacket func(index SocketIndex, sequence byte)
}

func newTestGroup(t *testing.T) testGroup {
	listener, group, err := BindPort("127.0.0.1:0")
	require.NoError(t, err)
	scheduler, err := timer.NewScheduler()
	require.NoError(t, err)
	t.Cleanup(func() {
		scheduler.Stop()
		require.NoError(t, listener.Close())
		require.NoError(t, group.Close())
	})
	return testGroup{group, scheduler, func(index SocketIndex, sequence byte) {
		_, err := group.writePackets(PacketBatch{Address: listener.Addr().(*net.TCPAddr).AddrPort(), Packets: []byte{byte(index), sequence}, PacketSize: 2})
		require.NoError(t, err)
	}}
}

func receiveValue[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(time.Minute):
		t.Fatal("timeout while waiting for a packet")
	}
	return value
}

func TestPrioritySocketReceivesWhileOthersOverflow(t *testing.T) {
	group := newTestGroup(t)
	require.NoError(t, group.SetReadBuffer(16<<10))
	for index := PrioritySocket + 1; index < SocketCount; index++ {
		for range 1000 {
			group.sendPacket(index, 0)
		}
		require.NotZero(t, group.sockets[index].getDropCount())
	}
	received := make(chan SocketIndex)
	go group.ReadUntilClosed(ReadOptions{Scheduler: group.scheduler, GetPollInterval: func() time.Duration { return 0 }, Receive: func(batch PacketBatch) {
		if t.Context().Err() == nil {
			received <- SocketIndex(batch.Packets[0])
		}
		<-t.Context().Done()
	}})
	for range SocketCount - 1 {
		receiveValue(t, received)
	}
	group.sendPacket(PrioritySocket, 0)
	require.Equal(t, PrioritySocket, receiveValue(t, received))
}

func TestPrioritySocketReceivesDuringSlowHandlerOfSmallBatch(t *testing.T) {
	group := newTestGroup(t)
	received := make(chan SocketIndex, SocketCount)
	handlerContext, releaseHandler := context.WithCancel(t.Context())
	defer releaseHandler()
	go group.ReadUntilClosed(ReadOptions{Scheduler: group.scheduler, GetPollInterval: func() time.Duration { return 0 }, Receive: func(batch PacketBatch) {
		received <- SocketIndex(batch.Packets[0])
		<-handlerContext.Done()
	}})
	group.sendPacket(PrioritySocket+1, 0)
	require.Equal(t, PrioritySocket+1, receiveValue(t, received))
	group.sendPacket(PrioritySocket, 0)
	assert.Eventually(knownissue.ExpectFailure(t, "slow-message-delays-lease-packets"), func() bool { return len(received) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	releaseHandler()
	require.Equal(t, PrioritySocket, receiveValue(t, received), "the packet may wait only for the handler")
}

func TestPollsKeepTheOrderOfEachSocket(t *testing.T) {
	group := newTestGroup(t)
	group.readBufferSize = 4 * maxArrivalBytes
	go group.scheduler.RunUntilStopped()
	var received [SocketCount]chan byte
	for index := range received {
		received[index] = make(chan byte, 256)
	}
	go group.ReadUntilClosed(ReadOptions{Scheduler: group.scheduler, GetPollInterval: func() time.Duration { return 4 * PollInterval }, Receive: func(batch PacketBatch) {
		received[batch.Packets[0]] <- batch.Packets[1]
	}})
	// The bursts cover single wake-ups, polls and the workers, and the pauses end the polls.
	for round := range 100 {
		for sequence := range byte(round) {
			for index := range SocketIndex(SocketCount) {
				group.sendPacket(index, sequence)
			}
		}
		for _, sequences := range received {
			for sequence := range byte(round) {
				require.Equal(t, sequence, receiveValue(t, sequences))
			}
		}
		time.Sleep(time.Duration(round%3) * 4 * PollInterval)
	}
}

func TestFrequentPacketsArePolledUntilTheSocketIsEmpty(t *testing.T) {
	for _, row := range []struct {
		interval      time.Duration
		bufferSize    int32
		allowsPolling bool
	}{{0, maxArrivalBytes, false}, {PollInterval, maxArrivalBytes - 1, false}, {PollInterval, maxArrivalBytes, true}} {
		group, allowsPolling := newTestGroup(t), row.allowsPolling
		group.readBufferSize = row.bufferSize
		packetCount := 0
		reader := newPacketReader(group.UDP, ReadOptions{
			Scheduler: group.scheduler, GetPollInterval: func() time.Duration { return row.interval }, Receive: func(PacketBatch) { packetCount++ },
		})
		reader.handleSockets(1 << PrioritySocket)
		require.False(t, reader.isPolling, "after one wake-up")
		reader.lastWakeAt, reader.meanGap = time.Hour, 0
		reader.handleSockets(1 << PrioritySocket)
		require.Equal(t, allowsPolling, reader.isPolling)
		if allowsPolling {
			group.sendPacket(PrioritySocket, 0)
			reader.pollSockets()
			require.Equal(t, 1, packetCount)
			require.True(t, reader.isPolling, "after a poll with a packet")
			reader.pollSockets()
			require.False(t, reader.isPolling, "after an empty poll")
			require.Zero(t, reader.disarmed)
		}
	}
}
