package wan

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

func startScheduler(t *testing.T) *timer.Scheduler {
	scheduler, err := timer.NewScheduler()
	require.NoError(t, err)
	go scheduler.RunUntilStopped()
	t.Cleanup(scheduler.Stop)
	return scheduler
}

// dialEmulatedStream returns both ends of a connection from site a to site b.
func dialEmulatedStream(t *testing.T) (*delayedStream, net.Conn) {
	emulator, err := NewEmulator(&Topology{Sites: []topology.Site{{Name: "a"}, {Name: "b"}}, RoundTripMilliseconds: [][]float64{{0, 4}, {4, 0}}}, "a")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := emulator.WrapNetwork(peersocket.SystemNetwork{}, startScheduler(t)).DialStream(t.Context(), peersocket.DialRequest{Site: "b", Address: listener.Addr().String(), Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, dialled.Close()) })
	for { // A slow DialStream opens several connections.
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, accepted.Close()) })
		if accepted.RemoteAddr().String() == dialled.LocalAddr().String() {
			require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
			require.NoError(t, dialled.FinishHandshake())
			return dialled.(*delayedStream), accepted
		}
	}
}

func TestFullWindowBlocksWritesAndLosesNoByte(t *testing.T) {
	stream, accepted := dialEmulatedStream(t)
	stream.userTimeout = time.Hour
	expected := make([]byte, streamWindowBytes+1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	require.NoError(t, stream.network.emulator.SetFaults(Faults{Cuts: []Link{{From: "a", To: "b"}}}))
	byteCount, err := stream.TryWrite(expected)
	require.NoError(t, err)
	require.Equal(t, streamWindowBytes, byteCount)
	writeResult := make(chan error, 1)
	go func() {
		_, err := stream.Write(expected[byteCount:])
		writeResult <- err
	}()
	require.NoError(t, stream.network.emulator.SetFaults(Faults{}))
	require.Eventually(t, func() bool {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return stream.retryInterval > 0 || stream.bufferedBytes == 0
	}, time.Minute, time.Millisecond)
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(accepted, actual)
	require.NoError(t, err)
	require.NoError(t, <-writeResult)
	require.True(t, bytes.Equal(expected, actual))
}

func TestCutInEitherDirectionEndsAndPreventsConnections(t *testing.T) {
	for cut, expected := range map[Link]string{{From: "a", To: "b"}: "", {From: "b", To: "a"}: "data"} {
		stream, accepted := dialEmulatedStream(t)
		stream.userTimeout = 2 * maxRetryInterval
		require.NoError(t, stream.network.emulator.SetFaults(Faults{Cuts: []Link{cut}}))
		_, err := stream.Write([]byte("data"))
		require.NoError(t, err)
		actual, err := io.ReadAll(accepted)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		_, err = stream.Write([]byte("data"))
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
		_, err = stream.network.DialStream(t.Context(), peersocket.DialRequest{Site: "b", Address: accepted.LocalAddr().String(), Timeout: time.Minute})
		require.ErrorContains(t, err, "cuts the path to site b")
	}
}

func TestLossDropsWholePackets(t *testing.T) {
	const packet, packetCount = "abc", 10_000
	batch := peersocket.PacketBatch{Packets: bytes.Repeat([]byte(packet), packetCount), PacketSize: len(packet)}
	delivered := appendDeliveredPackets(nil, batch, Path{LossProbability: 0.25})
	require.True(t, bytes.HasPrefix(batch.Packets, delivered))
	require.InDelta(t, 0.75*packetCount, len(delivered)/len(packet), 0.05*packetCount)
}

// recordingNetwork stores the packets that reach the socket.
type recordingNetwork struct {
	peersocket.SystemNetwork
	written []byte
}

func (n *recordingNetwork) WritePackets(_ string, batch peersocket.PacketBatch) (bool, error) {
	n.written = append(n.written, batch.Packets...)
	return false, nil
}

func TestPacketsInFlightSurviveTheirSender(t *testing.T) {
	const delay = 50 * time.Millisecond
	sites := &Topology{Sites: []topology.Site{{Name: "a"}, {Name: "b"}}, RoundTripMilliseconds: [][]float64{{0, 100}, {100, 0}}}
	wrapNetwork := func(site string, underlying peersocket.Network) peersocket.Network {
		emulator, err := NewEmulator(sites, site)
		require.NoError(t, err)
		return emulator.WrapNetwork(underlying, startScheduler(t))
	}
	var socket recordingNetwork
	batch := peersocket.PacketBatch{Packets: []byte("abcdef"), PacketSize: 3}
	_, err := wrapNetwork("a", &socket).WritePackets("b", batch)
	require.NoError(t, err)
	require.Equal(t, "abcdef", string(socket.written), "the packets must reach the socket before WritePackets returns")

	received, start := make(chan string, 1), time.Now()
	wrapNetwork("b", peersocket.SystemNetwork{}).DeliverPackets("a", batch, func(batch peersocket.PacketBatch) { received <- string(batch.Packets) })
	clear(batch.Packets)
	require.Equal(t, "abcdef", <-received)
	require.GreaterOrEqual(t, time.Since(start), delay)
}
