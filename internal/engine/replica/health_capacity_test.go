package replica

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// synchronizedNodeClock has the bounded wall clock that ONCE needs.
type synchronizedNodeClock struct{ cluster *testCluster }

func (c synchronizedNodeClock) ReadFast() clock.Reading { return c.Read() }

func (c synchronizedNodeClock) Read() clock.Reading {
	now := 1e18 + int64(c.cluster.now)
	return clock.Reading{Elapsed: c.cluster.now, SystemTime: now, Wall: clock.Interval{Earliest: now, Latest: now}}
}

func TestGrowthIsRefusedWhileHoldersAreExhausted(t *testing.T) {
	c, largeValue := bootstrapTestCluster(t, testVoterCount, 3, stepDuration), strings.Repeat("x", 2*maxValueGrowthBytes)
	for _, n := range c.nodes {
		n.engine.options.Clock = synchronizedNodeClock{c}
	}
	c.requireConvergence()
	setExhausted := func(resource capacity.Resource, nodeIndexes ...int) {
		for _, n := range c.nodes {
			n.engine.SetCapacity(capacity.None, 1<<30)
		}
		for _, index := range nodeIndexes {
			c.nodes[index].engine.SetCapacity(resource, 1<<20)
		}
		for range 20 {
			c.runStep()
		}
	}
	var call *command.Call
	requireReply := func(text, expectedPrefix string) {
		t.Helper()
		request, err := command.Parse(2, bytes.Fields([]byte(text)))
		if call != nil {
			request, err = command.ParseCall(2, call, nil, [][][]byte{bytes.Fields([]byte(text))})
		}
		require.NoError(t, err)
		var actual string
		c.nodes[testVoterCount].engine.Submit(request, func(reply []byte, _ bool) { actual = string(request.ConvertReply(reply)) })
		c.runUntil("a reply", func() bool { return actual != "" })
		require.True(t, strings.HasPrefix(actual, expectedPrefix), "the reply to %.20s is %q, expected %q", text, actual, expectedPrefix)
	}
	setExhausted(capacity.Disk, 0, 3) // A third of the voters, and of the holders.
	requireReply("MSET {a}card ok {a}limit 9 {a}token 1", "+OK")

	setExhausted(capacity.Disk, 1, 2)
	requireReply("SET {a}new 1", "-OOM the command would add data, but node site1 is out of disk space")
	for _, text := range []string{"INCR {a}new", "MSET {a}card no {a}new 1", "SET {a}card " + largeValue} {
		requireReply(text, "-OOM ")
	}
	requireReply("MGET {a}card {a}new", "*2\r\n$2\r\nok\r\n$-1\r\n")
	requireReply("SET {a}card frozen", "+OK")
	requireReply("INCR {a}limit", ":10")
	requireReply("DEL {a}token", ":1")

	setExhausted(capacity.IndexMemory, 3, 4, 5)
	requireReply("SET {a}token 1", "-OOM the command would add data, but node site5 is out of index memory")
	requireReply("SET {a}card "+largeValue, "+OK")

	requireReply("ONCE {a}id1 60 INCR {a}limit", ":11")

	setExhausted(capacity.Disk|capacity.NearPauseFlag, 2, 3, 4, 5) // The other voters are a majority.
	requireReply("ONCE {a}id2 60 INCR {a}limit", ":12")

	setExhausted(capacity.Disk|capacity.NearPauseFlag, 1, 2)
	requireReply("ONCE {a}id3 60 INCR {a}limit", "-OOM the command would add data, but node site1 is out of disk space")
	requireReply("ONCE {a}id2 60 INCR {a}limit", ":12")
	requireReply("SET {a}limit 100", "-OOM ")
	requireReply("SET {a}limit 99", "+OK")
	requireReply("DEL {a}card", ":1")
	requireReply("SET "+command.MembershipKey+" "+largeValue, "+OK")

	setExhausted(capacity.None)
	requireReply("SET {a}new 1", "+OK")

	requireCallReply := func(sessionID string, sequence uint64, text, expectedPrefix string) {
		t.Helper()
		call = &command.Call{RecordKey: keyvalue.NewDeduplicationKey("", []byte(sessionID)), Sequence: sequence}
		requireReply(text, expectedPrefix)
	}
	setExhausted(capacity.IndexMemory, 1, 2)
	requireCallReply("a", 1, "INCR {a}new", "*1\r\n:2")
	setExhausted(capacity.Disk|capacity.NearPauseFlag, 1, 2)
	requireCallReply("b", 1, "DEL {a}absent", "*1\r\n:0")
	setExhausted(capacity.IndexMemory|capacity.NearPauseFlag, 1, 2)
	requireCallReply("c", 1, "INCR {a}new", protocol.ReplyNoSpaceForRecord)
	requireCallReply("c", 2, "INCR {a}absent", "-OOM the command would add data")
	requireCallReply("a", 1, "INCR {a}new", "*1\r\n:2")
	requireCallReply("a", 2, "INCR {a}new", "*1\r\n:3")
	requireCallReply("c", 3, "DEL {a}new", "*1\r\n:1")
}
