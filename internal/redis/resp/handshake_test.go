package resp

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandshakeWaitsForTokenWhileClientsAreServed(t *testing.T) {
	site := startTLSSite(t, Options{AuthenticationTimeout: testTimeout})
	established, limiter := site.dialServer(t, 0), site.servers[0].handshakes
	established.runScript("PING => +PONG")
	for range cap(limiter.tokens) {
		<-limiter.tokens
	}
	waiting, result := site.dialServer(t, 0), make(chan error, 1)
	go func() { result <- waiting.socket.(*tls.Conn).Handshake() }()
	waitUntil(t, func() bool {
		isFree := limiter.entryMutex.TryLock()
		if isFree {
			limiter.entryMutex.Unlock()
		}
		return !isFree
	})
	established.runScript("PING => +PONG")
	require.Empty(t, result)
	limiter.tokens <- 0
	require.NoError(t, <-result)
	waiting.runScript("PING => +PONG")
}

func TestHandshakeOfClosedConnectionTakesNoToken(t *testing.T) {
	site := startTLSSite(t, Options{})
	server := site.servers[0]
	for range cap(server.handshakes.tokens) {
		<-server.handshakes.tokens
	}
	server.handshakes.entryMutex.Lock()
	site.clientTLS = nil
	client := site.dialServer(t, 0)
	client.sendText("\x16\x03\x01\x08\x00" + strings.Repeat("h", 2048))
	require.NoError(t, client.socket.CloseWrite())
	waitUntil(t, func() bool {
		connections := server.listConnections()
		return len(connections) == 1 && isClosedByPeer(connections[0].socket.Socket)
	})
	server.handshakes.entryMutex.Unlock()
	client.expectEOF()
}

func TestIncompleteHandshakesHoldNoToken(t *testing.T) {
	site := startTLSSite(t, Options{})
	for range cap(site.servers[0].handshakes.tokens) + 1 {
		socket, err := net.Dial("tcp", site.addresses[0])
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		_, err = socket.Write([]byte{22, 3, 1})
		require.NoError(t, err)
	}
	site.dialServer(t, 0).runScript("PING => +PONG")
}
