package resp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestBackpressureDoesNotExpireTheWriteOfAHalfClosedConnection(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		site := startSite(t, Options{AnswerTimeout: time.Hour, MaxPipelineDepth: 1})
		site.holdRequests()
		site.update(func() { site.hasNoLease = true })
		client := site.dialServer(t, 0)
		client.sendCommands("GET a", "SET b 1")
		require.NoError(t, client.socket.CloseWrite())
		read := site.takeRequests(t, 1)
		time.Sleep(MaxClosedInputAge * 5 / 4)
		site.completeRequests(read...)
		write := site.takeRequests(t, 1)
		site.completeRequests(write...)
		require.Greater(t, write[0].request.Deadline, testElapsedTime)
	})
}

func dialIdleSocket(t *testing.T) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	return socket
}

func TestOnlyTheBacklogOfAStallIsSuspected(t *testing.T) {
	socket := dialIdleSocket(t)
	now := time.Now()
	minuteAgo := now.Add(-time.Minute)
	isSuspected := func(state stallState, size int, waitStartedAt time.Time) bool {
		detector := AbandonmentDetector{Socket: socket, Stalls: new(StallMonitor), lastReadSize: size}
		detector.Stalls.state.Store(&state)
		detector.evaluateStall(waitStartedAt, now)
		return detector.isSuspected.Load()
	}
	stalled, resumed := stallState{ranAt: minuteAgo}, stallState{ranAt: now, resumedAt: minuteAgo}
	require.True(t, isSuspected(stalled, minFullSocketSize, minuteAgo), "a read before the first heartbeat")
	require.True(t, isSuspected(resumed, minFullSocketSize, now), "a backlog behind backpressure")
	require.False(t, isSuspected(stalled, minFullSocketSize-1, minuteAgo), "input that cannot hide a FIN")
	require.False(t, isSuspected(resumed, minFullSocketSize, minuteAgo), "input after the stall")
	require.False(t, isSuspected(resumed, minFullSocketSize, time.Time{}), "a connection after the stall")
	require.False(t, isSuspected(stallState{ranAt: now}, minFullSocketSize, minuteAgo), "no stall")
}

// Only a reply makes the kernel of a client that has closed its socket reset the connection.
func TestBacklogOfAStallIsSuspectedUntilAReplyIsSent(t *testing.T) {
	t.Parallel()
	detector := AbandonmentDetector{Socket: dialIdleSocket(t), Stalls: new(StallMonitor), lastReadSize: minFullSocketSize}
	detector.Stalls.state.Store(&stallState{ranAt: time.Now().Add(time.Hour), resumedAt: time.Now()})
	require.True(t, detector.MayBeAbandoned())
	time.Sleep(maxResetDelay * 5 / 4)
	require.True(t, detector.MayBeAbandoned(), "before the first reply")
	detector.RecordReply()
	time.Sleep(maxResetDelay * 5 / 4)
	detector.RecordReply()
	require.False(t, detector.MayBeAbandoned(), "maxResetDelay after the first reply")
}

func TestBacklogOfAnUnreachableClientIsRefusedUntilItAcknowledges(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	client, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer client.Close()
	rawClient, err := client.SyscallConn()
	require.NoError(t, err)
	detector := AbandonmentDetector{Socket: socket, Stalls: new(StallMonitor)}
	detector.Stalls.state.Store(&stallState{ranAt: time.Now().Add(time.Hour)})

	require.NoError(t, rawClient.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	require.False(t, detector.MayBeAbandoned())
	sentAt := time.Now()
	_, err = socket.Write([]byte("+OK\r\n"))
	require.NoError(t, err)
	require.Eventually(t, detector.MayBeAbandoned, 30*time.Second, 10*time.Millisecond)
	require.Greater(t, time.Since(sentAt), 2*time.Second, "a brief loss refuses no write")

	require.NoError(t, rawClient.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	require.Eventually(t, func() bool { return !detector.MayBeAbandoned() }, time.Minute, 10*time.Millisecond)
}
