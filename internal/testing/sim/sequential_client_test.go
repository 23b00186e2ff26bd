package sim

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// sequentialTemplates has the commands that the model of integer registers cannot describe. The word id is a new number.
var sequentialTemplates = []string{
	"APPEND {s}text id", "SETRANGE {s}text 3 id", "GETRANGE {s}text 0 -1", "SUBSTR {s}text -6 -1", "MEMORY USAGE {s}text",
	"INCRBYFLOAT {s}float 0.25",
	"HSET {s}hash a id b id", "HMSET {s}hash c id", "HSETNX {s}hash a id", "HINCRBY {s}hash count id", "HINCRBYFLOAT {s}hash float 0.25",
	"HDEL {s}hash a", "HGETDEL {s}hash FIELDS 2 b c", "EXPIREAT {s}hash 9000000000", "INCR {s}hash", "HSET {s}text a id",
	"SETHASH {s}hash \x04\x00\x00\x00\x01a1", "HSETIFUNCHANGED {s}hash 1000000000000 1000000000000 0 \x04\x00\x00\x00\x01b2",
	"HGET {s}hash a", "HMGET {s}hash a b count", "HGETALL {s}hash", "HKEYS {s}hash", "HVALS {s}hash", "HLEN {s}hash", "HEXISTS {s}hash a",
	"HSTRLEN {s}hash count", "HSCAN {s}hash 0", "HRANDFIELD {s}text", "SET {s}text id",
	"RENAME {s}float {s}renamed", "EVAL return(redis.call('HINCRBY',KEYS[1],'count',ARGV[1])) 1 {s}hash id", "EVAL_RO return(redis.call('GET',KEYS[1])) 1 {s}renamed",
}

// sequentialClient is the only client of its keys, and repeats each command at random nodes until it succeeds. Writes use
// ONCE, so every reply must equal that of an evaluation of records.
type sequentialClient struct {
	*simulation
	records       map[string]storage.Record
	answeredCount int
	// minAnsweredCount is the count up to which the client continues while areClientsStopped is set.
	minAnsweredCount int
}

func (c *sequentialClient) startNextCommand() {
	line := strings.ReplaceAll(drawElement(c.random, sequentialTemplates...), " id", fmt.Sprint(" ", c.answeredCount))
	if command.FindSpec([]byte(strings.Fields(line)[0])).Flags&command.FlagWrite != 0 {
		line = fmt.Sprintf("ONCE {s}%d 86400 %s", c.answeredCount, line)
	}
	c.repeatCommand(line, c.answeredCount, c.evaluateCommand(line))
}

// evaluateCommand applies line to records, and returns the expected reply.
func (c *sequentialClient) evaluateCommand(line string) []byte {
	request := c.parseRequest(line)
	var records []storage.Record
	for _, key := range request.Keys {
		records = append(records, c.records[string(key)])
	}
	expected := request.Evaluate(records, clock.Interval{Earliest: 1, Latest: 1})
	for _, write := range expected.Writes {
		c.records[string(write.Key)] = write.Record
	}
	return request.ConvertReply(expected.Reply)
}

// runCommands submits each of lines once at nodeID, and waits for its reply.
func (c *sequentialClient) runCommands(nodeID topology.NodeID, lines ...string) {
	for _, line := range lines {
		var reply []byte
		p, request := c.getNode(nodeID).process, c.parseRequest(line)
		p.callEngine(localSource, func() {
			p.engine.Submit(request, func(received []byte, _ bool) { reply = request.ConvertReply(received) })
		})
		c.runUntil(func() bool { return reply != nil })
		c.requireReply(line, nodeID, reply, c.evaluateCommand(line))
	}
}

func (c *sequentialClient) requireReply(line string, nodeID topology.NodeID, reply, expectedReply []byte) {
	if !bytes.Equal(reply, expectedReply) {
		c.failf("wrong-reply", "%s at node %d has the reply %q, expected %q", line, nodeID, reply, expectedReply)
	}
}

func (c *sequentialClient) parseRequest(line string) *command.Request {
	request, err := command.Parse(2, bytes.Fields([]byte(line)))
	c.requireNoError(err)
	return request
}

func (c *sequentialClient) repeatCommand(line string, commandIndex int, expectedReply []byte) {
	if c.answeredCount != commandIndex {
		return
	}
	c.schedule(c.leasePeriod/2, func() { c.repeatCommand(line, commandIndex, expectedReply) })
	p, request := drawElement(c.random, c.nodes...).process, c.parseRequest(line)
	if p == nil || c.areClientsStopped && c.answeredCount >= c.minAnsweredCount {
		return
	}
	p.callEngine(localSource, func() {
		p.engine.Submit(request, func(reply []byte, _ bool) {
			if reply = request.ConvertReply(reply); c.answeredCount != commandIndex || classifyReply(string(reply)) != succeeded {
				return
			}
			c.requireReply(line, p.node.id, reply, expectedReply)
			c.answeredCount++
			c.schedule(c.commandInterval, c.startNextCommand)
		})
	})
}

func TestSequentialClientUnderFaults(t *testing.T) {
	var runCount atomic.Int64
	runSeeds(t, 4+*seedCount/50, func(seed uint64) {
		chosen := drawSettings(seed)
		if chosen.exceedsAssumptions || chosen.hasWrongClocks { // Either may lose an id-key.
			return
		}
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			client := sequentialClient{simulation: s, records: map[string]storage.Record{}}
			client.startNextCommand()
			s.runRandomFaults()
			client.minAnsweredCount = client.answeredCount + 20
			s.waitUntil("no-progress", s.getConvergenceTimeout(), func() string {
				return chooseValue(client.answeredCount < client.minAnsweredCount, "the sequential client gets no replies", "")
			})
			s.waitUntil("not-converged", s.getConvergenceTimeout(), s.findDifferentCopies)
		})
		assert.Nil(t, result.Violation, "seed %d", seed)
		runCount.Add(1)
	})
	assert.Positive(t, runCount.Load())
}
