package peersocket

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortCanBeBoundAfterDialConnectedToItself(t *testing.T) {
	// No other test uses this address, so no other socket can take the port.
	listener, socket, err := BindPort("127.46.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	require.NoError(t, socket.Close())

	dialer := net.Dialer{LocalAddr: listener.Addr(), Control: DialRequest{}.configureSocket}
	connection, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	require.Equal(t, connection.LocalAddr(), connection.RemoteAddr())
	require.NoError(t, connection.Close()) // The port is now in TIME_WAIT.

	listener, socket, err = BindPort(listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	require.NoError(t, socket.Close())
}
