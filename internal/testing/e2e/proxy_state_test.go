package e2e

import (
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// connectionStateScripts each run on a new connection.
var connectionStateScripts = []string{
	"EXEC; DISCARD; UNWATCH; MULTI; EXEC",
	"MULTI; MULTI; SET k 1; EXEC; GET k",
	"MULTI; SET k 1; WATCH k; EXEC; GET k",
	"MULTI; WATCH k; DISCARD; MULTI; SET k 1; EXEC",
	"MULTI; SET k 1; DISCARD; GET k",
	"MULTI; SET k; SET k 1; EXEC",
	"MULTI; UNKNOWN; EXEC",
	"MULTI; SET k 1; EXEC x; EXEC",
	"MULTI; SET k 1; DISCARD x; EXEC",
	"MULTI; SET k a; INCR k; GET k; PING; UNWATCH; EXEC",
	"MULTI; SET k 1; SET other 1; EXEC",
	"MULTI; GET k; EXISTS k; EXEC",
	"MULTI; HELLO 3; EXEC; GET k",
	"MULTI; CLIENT SETNAME a; EXEC; CLIENT GETNAME",
	"MULTI; SET k 1; RESET; EXEC; GET k",
	"WATCH k; MULTI; SET k 1; EXEC",
	"WATCH k; SET k 1; MULTI; SET k 2; EXEC; MULTI; INCR k; EXEC",
	"WATCH k; SET k 1; UNWATCH; MULTI; INCR k; EXEC",
	"WATCH k; SET k 1; MULTI; DISCARD; MULTI; INCR k; EXEC",
	"WATCH k; SET k 1; RESET; MULTI; INCR k; EXEC",
	"WATCH k; SET k 1; EXEC; DISCARD; MULTI; EXEC",
	"WATCH k; CLIENT PRIORITY LOW; CLIENT SETNAME a; HELLO 2; MULTI; INCR k; EXEC",
	"WATCH; MULTI; SET k 1; EXEC",
	"WATCH k other; MULTI; SET k 1; EXEC",
	"HELLO; HELLO 3; GET k; CLIENT GETNAME; WATCH k; SET k 1; MULTI; EXEC; HELLO; HELLO 2; CLIENT GETNAME",
	"HELLO 4; HELLO x; HELLO +3; HELLO 3 SETNAME; HELLO 3 OPTION x; GET k; CLIENT GETNAME",
	"HELLO 3 SETNAME a; CLIENT GETNAME; RESET; CLIENT GETNAME; GET k",
	"HELLO 3 AUTH app secret; AUTH secret; AUTH app secret; AUTH a b c; GET k",
	"CLIENT SETNAME a; CLIENT SETNAME ä; CLIENT SETNAME; CLIENT GETNAME x; CLIENT GETNAME",
	"CLIENT SETINFO LIB-NAME a; CLIENT SETINFO LIB-VER 1; CLIENT SETINFO LIB-NAME ä; CLIENT SETINFO OPTION 1",
	"CLIENT PRIORITY; CLIENT PRIORITY LOW; CLIENT PRIORITY x; CLIENT PRIORITY; CLIENT PRIORITY NORMAL; CLIENT PRIORITY; CLIENT PRIORITY LOW x",
	"CLIENT PRIORITY LOW; RESET; CLIENT PRIORITY",
	"CLIENT; CLIENT UNKNOWN; CLIENT DEADLINE; CLIENT DEADLINE -1",
	"CLIENT CACHING YES; GET k; GET k; CLIENT CACHING YES; MULTI; GET k; EXEC",
	"SELECT 0; SELECT 1; MULTI; QUIT",
}

// serverDescription is the part of the reply to HELLO in which the proxy differs from a node.
var serverDescription = regexp.MustCompile(`id :\d+ \$4 mode \$\d+ \w+`)

// runCommandScript returns each command with its reply.
func runCommandScript(t *testing.T, address, script string) (transcript []string) {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	commands := strings.Split("DEL k; "+script, "; ")
	_, err = connection.Write(protocol.EncodePipeline(commands...))
	require.NoError(t, err)
	reader := protocol.Reader{Source: connection, AcceptsRESP3: true}
	for _, text := range commands {
		reply, err := reader.ReadEncodedReply()
		require.NoError(t, err, script)
		transcript = append(transcript, text+": "+serverDescription.ReplaceAllString(strings.ReplaceAll(string(reply), "\r\n", " "), ""))
	}
	return transcript[1:]
}

func TestProxyKeepsTheConnectionStateOfANode(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	nodeAddress, proxyAddress := connectToNode(t, cluster, "a-0").Options().Addr, startProxy(t, cluster.GetConfigPath(), "--site=a")
	for _, script := range connectionStateScripts {
		assert.Equal(t, runCommandScript(t, nodeAddress, script), runCommandScript(t, proxyAddress, script))
	}
}
