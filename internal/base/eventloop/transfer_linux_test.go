package eventloop

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Each of these ends a read early, and its event may coincide with that of the earlier input.
func TestHandlerThatStopsWhenDrainedMissesNothing(t *testing.T) {
	for name, scenario := range map[string]struct {
		endInput      func(client *net.TCPConn) error
		expectedInput string
		expectedError error
	}{
		"FIN":   {(*net.TCPConn).CloseWrite, "a", io.EOF},
		"reset": {func(client *net.TCPConn) error { return errors.Join(client.SetLinger(0), client.Close()) }, "a", unix.ECONNRESET},
		"urgent data": {func(client *net.TCPConn) error {
			raw, err := client.SyscallConn()
			require.NoError(t, err)
			return callWithDescriptor(raw, "send", func(descriptor int) error {
				return errors.Join(unix.Send(descriptor, []byte("!"), unix.MSG_OOB), unix.Send(descriptor, []byte("b"), 0))
			})
		}, "ab", nil},
	} {
		s, client := connectSocket(t, startPoller(t))
		_, err := client.Write([]byte("a"))
		require.NoError(t, errors.Join(err, scenario.endInput(client.(*net.TCPConn)), s.SetReadDeadline(time.Now().Add(testTimeout))))
		s.poller.AwaitDispatch() // No event remains for a second call of the handler.
		input, buffer := "", make([]byte, 64)
		s.HandleInput(func(int, bool) bool {
			for size, isDrained := 0, false; !isDrained && err == nil; input += string(buffer[:size]) {
				size, isDrained, err = s.ReceiveBytes(buffer)
			}
			if errors.Is(err, unix.EAGAIN) {
				err = nil
			}
			return err != nil || input == "ab"
		})
		require.Equal(t, scenario.expectedInput, input, name)
		require.Equal(t, scenario.expectedError, err, name)
	}
}

func TestClosedSocketSendsNothingOnItsReusedDescriptor(t *testing.T) {
	p := startPoller(t)
	closed, _ := connectSocket(t, p)
	require.NoError(t, closed.Close())
	successor, _ := connectSocket(t, p)
	closed.descriptor = successor.descriptor
	require.Zero(t, closed.SendBytes([]byte("a")))
	require.Equal(t, 1, successor.SendBytes([]byte("a")))
}
