package resp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectDetector(t *testing.T) (detector *AbandonmentDetector, client *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	client, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), client.Close() })
	detector = &AbandonmentDetector{Socket: socket, Stalls: new(StallMonitor)}
	detector.Stalls.state.Store(&stallState{ranAt: time.Now().Add(time.Hour)})
	return detector, client
}

func TestBacklogIsRefusedOnceAReplyHasResetTheConnection(t *testing.T) {
	t.Parallel()
	detector, client := connectDetector(t)
	require.NoError(t, client.Close())
	time.Sleep(MaxClosedInputAge * 5 / 4)
	require.False(t, detector.MayBeAbandoned(), "the client may have closed only its side")
	_, err := detector.Socket.Write([]byte("+OK\r\n"))
	require.NoError(t, err)
	require.Eventually(t, detector.MayBeAbandoned, 10*time.Second, 10*time.Millisecond)
}

// The kernel counts probes instead of retransmissions if it cannot send a reply: behind a full window, or without a route.
func TestBacklogIsRefusedIfTheClientAnswersNoProbe(t *testing.T) {
	t.Parallel()
	detector, client := connectDetector(t)
	for err := error(nil); err == nil; {
		require.NoError(t, detector.Socket.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
		_, err = detector.Socket.Write(make([]byte, 1<<20))
	}
	require.False(t, detector.MayBeAbandoned(), "the client only reads slowly")
	rawClient, err := client.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawClient.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	require.Eventually(t, detector.MayBeAbandoned, 3*time.Minute, 10*time.Millisecond)
}
