package e2e

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/resp"
)

// sendAndCloseWrite looks to the server like a client that has given up, but can still read the replies.
func sendAndCloseWrite(t *testing.T, address, commands string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(connection, commands)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	return connection
}

func pauseProxy(t *testing.T, proxy *os.Process) {
	require.NoError(t, proxy.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { require.NoError(t, proxy.Signal(syscall.SIGCONT)) })
	_, err := syscall.Wait4(proxy.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
}

func TestResumedProcessRunsNoWriteOfAClosedConnection(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	client := connectToNode(t, cluster, "a-0")
	node, err := cluster.FindNode("d-0")
	require.NoError(t, err)
	proxy, proxyAddress := startProxyProcess(t, filepath.Join(cluster.Directory, "cluster.toml"), "--site=b")
	require.NoError(t, cluster.PauseNode(t.Context(), node.Name))
	pauseProxy(t, proxy)
	setValue(t, client, "card", "new") // It outlasts the delivery of the node's signal.

	const commands = "SET card active\r\nMULTI\r\nSET card active\r\nEXEC\r\nDEL card other\r\n"
	abandoned := []net.Conn{sendAndCloseWrite(t, node.ClientAddress, commands), sendAndCloseWrite(t, proxyAddress, commands)}
	setValue(t, client, "card", "frozen")
	time.Sleep(resp.MaxClosedInputAge * 5 / 4)
	require.NoError(t, cluster.ResumeNode(t.Context(), node.Name))
	require.NoError(t, proxy.Signal(syscall.SIGCONT))
	for _, connection := range abandoned {
		replies, err := io.ReadAll(connection)
		require.NoError(t, err)
		requireValue(t, client, "card", "frozen")
		require.Regexp(t, `^-TRYAGAIN .*\n\+OK\r\n\+QUEUED\r\n-TRYAGAIN .*\n-TRYAGAIN .*\n$`, string(replies))
	}
}
