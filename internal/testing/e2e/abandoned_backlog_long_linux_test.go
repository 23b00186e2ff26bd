//go:build long

package e2e

import (
	"bufio"
	"io"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The FIN of a connection waits behind the input that exceeds the receive buffer.
func TestResumedProcessRunsNoWriteOfAClosedConnectionWithAFullSocket(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	client := connectToNode(t, cluster, "a-0")
	node, err := cluster.FindNode("d-0")
	require.NoError(t, err)
	proxy, proxyAddress := startProxyProcess(t, filepath.Join(cluster.Directory, "cluster.toml"), "--site=b")
	require.NoError(t, cluster.PauseNode(t.Context(), node.Name))
	pauseProxy(t, proxy)
	setValue(t, client, "card", "new") // It outlasts the delivery of the node's signal.

	const backlogCount = 100
	sendBacklog := func(address, key string, writeCount int) net.Conn {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).SetWriteBuffer(1<<20))
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(connection, strings.Repeat("SET "+key+" "+strings.Repeat("v", 2<<10)+"\r\n", writeCount))
		require.NoError(t, err)
		return connection
	}
	var openConnections, lateConnections []net.Conn
	for _, address := range []string{node.ClientAddress, proxyAddress} {
		require.NoError(t, sendBacklog(address, "card", backlogCount).Close())
		openConnections = append(openConnections, sendBacklog(address, "other", backlogCount))
		lateConnections = append(lateConnections, sendBacklog(address, "card", 1))
	}
	setValue(t, client, "card", "frozen")
	time.Sleep(4 * time.Second)
	for _, connection := range lateConnections { // Like the close_notify of TLS, these bytes hide the age of the write.
		_, err = io.WriteString(connection, "QUIT\r\n")
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
	require.NoError(t, cluster.ResumeNode(t.Context(), node.Name))
	require.NoError(t, proxy.Signal(syscall.SIGCONT))

	for _, connection := range openConnections { // The refusals of a client that is still connected end.
		reader := bufio.NewReader(connection)
		for index, reply := 0, ""; index <= backlogCount || reply != "+OK\r\n"; index++ {
			if index >= backlogCount {
				time.Sleep(50 * time.Millisecond)
				_, err = io.WriteString(connection, "SET other 1\r\n")
				require.NoError(t, err)
			}
			reply, err = reader.ReadString('\n')
			require.NoError(t, err)
		}
		require.NoError(t, connection.Close())
	}
	requireValue(t, client, "card", "frozen")
}

// A client may time out without closing its connection.
func TestResumedProcessRunsNoLateWriteOfAnOpenConnection(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	client := connectToNode(t, cluster, "a-0")
	node, err := cluster.FindNode("d-0")
	require.NoError(t, err)
	proxy, proxyAddress := startProxyProcess(t, filepath.Join(cluster.Directory, "cluster.toml"), "--site=b")
	require.NoError(t, cluster.PauseNode(t.Context(), node.Name))
	pauseProxy(t, proxy)
	setValue(t, client, "card", "new") // It outlasts the delivery of the node's signal.

	var connections []net.Conn
	for _, address := range []string{node.ClientAddress, proxyAddress} {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(connection, "SET card active\r\n")
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	time.Sleep(protocol.AnswerTimeout)
	setValue(t, client, "card", "frozen")
	require.NoError(t, cluster.ResumeNode(t.Context(), node.Name))
	require.NoError(t, proxy.Signal(syscall.SIGCONT))
	for _, connection := range connections {
		reply, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, reply, "-TRYAGAIN timeout before the write could start")
	}
	requireValue(t, client, "card", "frozen")
}
