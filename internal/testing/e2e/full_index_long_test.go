//go:build long

package e2e

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestFullIndexRefusesNoOverwrite(t *testing.T) {
	t.Parallel()
	const keyCount, writesPerSecond, writeCount, valueSize = 1000, 2400, 19200, 2048
	node, client := startSmallNode(t, 1024)
	var commands []string
	for index := range keyCount {
		setValue(t, client, fmt.Sprint("card:", index), strings.Repeat("a", valueSize))
		commands = append(commands, fmt.Sprintf("SET card:%d %s", index, strings.Repeat("b", valueSize)))
	}
	fillIndex(t, client)
	var connections [64]net.Conn
	for index := range connections {
		connection, err := net.Dial("tcp", node.ClientAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(2*time.Minute)))
		connections[index] = connection
	}

	startedAt := time.Now()
	for index := range writeCount {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / writesPerSecond)))
		_, err := connections[index%len(connections)].Write(protocol.EncodePipeline(commands[index%keyCount]))
		require.NoError(t, err)
	}
	replyCounts := map[string]int{}
	for _, connection := range connections {
		reader := bufio.NewReader(connection)
		for range writeCount / len(connections) {
			reply, err := reader.ReadString('\n')
			require.NoError(t, err)
			replyCounts[strings.TrimSpace(reply)]++
		}
	}
	// The counts depend on the machine's speed, and a stall of its disk times out the writes in progress.
	for reply := range replyCounts {
		require.Regexp(t, `^(\+OK$|-TRYAGAIN |-UNCERTAIN timeout )`, reply, "replies: %v", replyCounts)
	}
	assert.Equal(knownissue.ExpectIntermittentFailure(t, "full-index-refuses-overwrites"), writeCount, replyCounts["+OK"], "replies: %v", replyCounts)
}
