package replica

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

const expandedValueSize, expandingWriteCount, expansionMemoryBytes = 1_000_000, 40, 16 << 20

const expandingScriptFormat = "EVAL return(redis.call('SETRANGE',KEYS[1],ARGV[1],'x')) 1 key%d 999999"

// overloadLeader executes count writes, and then has one refused for the size of its entry.
func (c *testCluster) overloadLeader(format string, count int) {
	submitWrite := func(index int) string {
		return c.awaitReply(c.nodes[testVoterCount].submitCommand(bytes.Fields(fmt.Appendf(nil, format, index))...))
	}
	for index := range count {
		submitWrite(index)
	}
	if count > 0 {
		expansions := &c.findNode(consensus.Leader).engine.leadership.largeExpansions
		expansions.totalBytes += math.MaxInt32
		require.Equal(c.t, string(replyLeaderOverloaded), submitWrite(count))
		expansions.totalBytes -= math.MaxInt32
	}
}

// measureAcceptedValueBytes submits a burst of writes that each create a value of expandedValueSize bytes, and returns the
// total size of those that the origin does not refuse at once. format has a verb for the number of the key. earlierCount is for overloadLeader, which precedes the burst.
func measureAcceptedValueBytes(t *testing.T, format string, earlierCount int) (size int) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	origin := c.nodes[testVoterCount]
	origin.engine.options.MemoryBytes = expansionMemoryBytes
	c.overloadLeader(format, earlierCount)
	var replies []*string
	for index := range expandingWriteCount {
		replies = append(replies, origin.submitCommand(bytes.Fields(fmt.Appendf(nil, format, index))...))
	}
	for _, reply := range replies {
		if !strings.HasPrefix(*reply, "-TRYAGAIN too many commands") {
			size += expandedValueSize
		}
	}
	require.Equal(t, fmt.Sprintf(":%d\r\n", expandedValueSize), c.awaitReply(replies[0]))
	return size
}

func TestOriginCountsTheValueOfSetRange(t *testing.T) {
	assert.Less(t, measureAcceptedValueBytes(t, "SETRANGE key%d 999999 x", 0), expansionMemoryBytes)
}

func TestOriginLimitsScriptsThatWriteLargeValues(t *testing.T) {
	assert.Less(t, measureAcceptedValueBytes(t, expandingScriptFormat, 2), expansionMemoryBytes)

	firstBurstBytes := measureAcceptedValueBytes(t, expandingScriptFormat, 0)
	if firstBurstBytes >= expansionMemoryBytes {
		require.Equal(t, expandingWriteCount*expandedValueSize, firstBurstBytes, "an unknown script counts as small")
	}
	assert.Less(knownissue.ExpectFailure(t, "first-large-scripts-get-uncertain"), firstBurstBytes, expansionMemoryBytes)
}

func TestLargeEntriesOfOneScriptLimitNoOtherScript(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	origin := c.nodes[testVoterCount]
	origin.engine.options.MemoryBytes = expansionMemoryBytes
	var replies []*string
	c.overloadLeader(expandingScriptFormat, 2)
	for range expandingWriteCount {
		replies = append(replies, origin.submitCommand(bytes.Fields([]byte("EVAL return(redis.call('SET',KEYS[1],'x')) 1 small"))...))
	}
	for _, reply := range replies {
		require.Equal(t, "+OK\r\n", c.awaitReply(reply))
	}
}

func TestLargeEntriesWithoutAnOverloadGetNoCallRefused(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	origin := c.nodes[testVoterCount]
	origin.engine.options.MemoryBytes = expansionMemoryBytes
	for index := range 3 {
		c.awaitReply(origin.submitCommand(bytes.Fields(fmt.Appendf(nil, expandingScriptFormat, index))...))
	}
	var replies []*string
	for range expandingWriteCount {
		replies = append(replies, origin.submitCommand(bytes.Fields([]byte(strings.Replace(expandingScriptFormat, "key%d 999999", "small 0", 1)))...))
	}
	for _, reply := range replies {
		require.Equal(t, ":1\r\n", c.awaitReply(reply))
	}
}

// The origin cannot foresee the size of a script's first entries.
func TestLeaderLimitsUnforeseenLargeEntries(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	for _, n := range c.nodes {
		n.engine.options.MemoryBytes = 4 * expansionMemoryBytes
	}
	origin := c.nodes[testVoterCount]
	var replies []*string
	for index := range expandingWriteCount {
		replies = append(replies, origin.submitCommand(bytes.Fields(fmt.Appendf(nil, expandingScriptFormat, index))...))
	}
	for slices.ContainsFunc(replies, func(reply *string) bool { return *reply == "" }) {
		c.runFor(time.Millisecond)
		for _, n := range c.nodes {
			require.Less(t, n.engine.leadership.proposalBytes, n.engine.getWriteMemoryLimit(command.PipelinedPriority, false))
		}
	}
	require.Equal(t, fmt.Sprintf(":%d\r\n", expandedValueSize), *replies[0])
	for _, reply := range replies {
		require.NotContains(t, *reply, "UNCERTAIN")
	}
}

// The origin has the value, so it could foresee the size of the replies.
func TestOriginCountsTheRepliesOfLoggedReads(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	origin, value := c.nodes[testVoterCount], make([]byte, expandedValueSize)
	require.Equal(t, command.ReplyOK, c.awaitReply(origin.submitSet(value)))
	origin.engine.options.MemoryBytes = expansionMemoryBytes
	read, err := command.Parse(2, bytes.Fields([]byte("GET card")))
	require.NoError(t, err)
	logged, err := command.NewLoggedRead(read)
	require.NoError(t, err)
	var replies []*string
	for range expandingWriteCount {
		replies = append(replies, origin.submitRequest(logged))
	}
	acceptedBytes := 0
	for _, reply := range replies {
		if !strings.HasPrefix(*reply, "-TRYAGAIN too many commands") {
			acceptedBytes += expandedValueSize
		}
	}
	require.True(t, bytes.Equal(command.AppendBulk(nil, string(value)), logged.ConvertReply([]byte(c.awaitReply(replies[0])))))
	if acceptedBytes >= expansionMemoryBytes {
		require.Equal(t, expandingWriteCount*expandedValueSize, acceptedBytes, "a logged read counts as small")
	}
	assert.Less(knownissue.ExpectFailure(t, "logged-reads-exceed-memory-limit"), acceptedBytes, expansionMemoryBytes)
}
