package adminhttp

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

func TestDialEndsWithItsRequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	endpoint := Endpoint{Address: listener.Addr().String(), Access: security.ClientAccess{TLSConfig: &tls.Config{}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requestErrors := make(chan error, 1)
	go func() {
		_, err := endpoint.OpenResponse(ctx, http.MethodGet, "/status", nil)
		requestErrors <- err
	}()

	// Like a paused node, the server never answers the handshake.
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	cancel()
	require.ErrorIs(t, <-requestErrors, context.Canceled)

	require.NoError(t, connection.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err = io.Copy(io.Discard, connection)
	assert.NoError(t, err, "the client did not close the connection")
}
