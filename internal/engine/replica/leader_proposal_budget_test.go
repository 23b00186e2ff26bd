package replica

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// submitCommand returns the reply, which is empty until the command ends.
func (n *testNode) submitCommand(arguments ...[]byte) *string {
	request, err := command.Parse(2, arguments)
	n.cluster.requireNoError(err)
	return n.submitRequest(request)
}

func (n *testNode) submitRequest(request *command.Request) *string {
	reply := new(string)
	n.engine.Submit(request, func(encoded []byte, _ bool) { *reply = string(encoded) })
	return reply
}

func (c *testCluster) awaitReply(reply *string) string {
	c.runUntil("a reply", func() bool { return *reply != "" })
	return *reply
}

func TestSmallCommandsOnALargeValueStayWithinTheMemoryLimit(t *testing.T) {
	const memoryBytes, commandCount = 64 << 20, 400
	for _, text := range []string{"SET card 1 NX GET", "SETNX card 1"} {
		c := newTestCluster(t)
		for _, n := range c.nodes {
			n.engine.options.MemoryBytes = memoryBytes
		}
		origin := c.nodes[testVoterCount]
		require.Equal(t, command.ReplyOK, c.awaitReply(origin.submitSet(make([]byte, 256<<10))))
		c.runFor(2 * time.Second)
		var replies []*string
		for range commandCount {
			replies = append(replies, origin.submitCommand(bytes.Fields([]byte(text))...))
		}
		c.runUntil("the last reply", func() bool {
			for _, n := range c.nodes[:testVoterCount] {
				size := 0
				for _, p := range n.getVoter().proposals {
					size += command.GetValueSize(p.records)
				}
				for _, pending := range n.getVoter().log.GetEntriesAfter(n.getReplica().state.Visible.Index) {
					size += len(pending.Data)
				}
				require.Less(t, size, memoryBytes/4, text)
			}
			return *replies[commandCount-1] != ""
		})
		require.False(t, strings.HasPrefix(*replies[0], "-"), "%.80s", *replies[0])
		for _, reply := range replies {
			require.Regexp(t, "^([:$]|-TRYAGAIN)", c.awaitReply(reply))
		}
	}
}

func TestSmallWriteSucceedsAfterALargeOne(t *testing.T) {
	c := newTestCluster(t)
	arguments := [][]byte{[]byte("MSET")}
	for index := range 10 {
		arguments = append(arguments, fmt.Append(nil, "{large}", index), make([]byte, command.MaxValueSize))
	}
	require.Equal(t, command.ReplyOK, c.awaitReply(c.nodes[0].submitCommand(arguments...)))
	require.Equal(t, command.ReplyOK, c.awaitReply(c.nodes[testVoterCount].submitSet(nil)))
}

func TestOneStepEvaluatesABoundedNumberOfKeys(t *testing.T) {
	const commandCount, keyCount = 60, 1000
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	require.Equal(t, command.ReplyOK, c.awaitReply(leader.submitCommand([]byte("SET"), []byte("{t}777"), nil)))
	c.runFor(2 * time.Second)
	arguments := [][]byte{[]byte("DEL")}
	for index := range keyCount {
		arguments = append(arguments, fmt.Append(nil, "{t}", index))
	}
	leader.getVoter().leader.pausedUntil = c.now.Add(500 * time.Millisecond)
	var replies []*string
	for range commandCount {
		replies = append(replies, leader.submitCommand(arguments...))
	}
	lastIndex := leader.getVoter().log.GetLastIndex()
	c.runUntil("the last reply", func() bool {
		previousIndex := lastIndex
		lastIndex = leader.getVoter().log.GetLastIndex()
		require.Less(t, int(lastIndex-previousIndex), commandCount/4)
		return *replies[commandCount-1] != ""
	})
	require.Equal(t, ":1\r\n", *replies[0])
	for _, reply := range replies[1:] {
		require.Equal(t, ":0\r\n", *reply)
	}
}
