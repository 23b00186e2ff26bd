package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

const largeWriteSize = 1 << 20

// runLargeWriteScript has three voters, of which node 1 leads, and one other holder.
func runLargeWriteScript(t *testing.T, script func(*simulation)) {
	t.Helper()
	result := runScript(*firstSeed, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		s.runFor(2 * s.leasePeriod)
		script(s)
	})
	require.Nil(t, result.Violation)
}

// submitSet returns the variable that receives the reply.
func (s *simulation) submitSet(origin *node, valueSize int) *string {
	request, err := command.Parse(2, [][]byte{[]byte("SET"), []byte("large"), make([]byte, valueSize)})
	s.requireNoError(err)
	p, reply := origin.process, new(string)
	p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { *reply = string(encoded) }) })
	return reply
}

func TestLargeWriteInTransitIsNotResent(t *testing.T) {
	runLargeWriteScript(t, func(s *simulation) {
		origin := s.getNode(4)
		origin.uplink.bytesPerSecond = largeWriteSize
		reply := s.submitSet(origin, largeWriteSize)
		s.runFor(900 * time.Millisecond)
		smallReply := s.submitSet(origin, 10)
		s.runFor(time.Second)
		assert.Equal(t, "+OK\r\n", *reply)
		assert.Equal(t, 1, s.getLink(origin, s.getNode(1)).sentBytes/largeWriteSize, "copies")
		assert.Equal(t, "+OK\r\n", *smallReply)
	})
}

func TestLostLargeWriteIsResent(t *testing.T) {
	runLargeWriteScript(t, func(s *simulation) {
		s.dropMessages(nodeIDs{4}, allNodes, transport.RequestChannel)
		reply := s.submitSet(s.getNode(4), largeWriteSize)
		s.runFor(s.leasePeriod / 4)
		s.healLinks()
		smallReply := s.submitSet(s.getNode(4), 10)
		s.runFor(s.leasePeriod * 3 / 4)
		assert.Equal(t, "+OK\r\n", *reply)
		assert.Equal(t, "+OK\r\n", *smallReply)
	})
}

func TestNewLeaderSendsALargeEntryOnce(t *testing.T) {
	runLargeWriteScript(t, func(s *simulation) {
		s.crashNode(s.getNode(1))
		reply := s.submitSet(s.getNode(4), largeWriteSize)
		s.runFor(time.Second)
		assert.Equal(t, "+OK\r\n", *reply)
		leader, follower := s.getNode(2), s.getNode(3)
		if isLeader(follower) {
			leader, follower = follower, leader
		}
		assert.Equal(t, 1, s.getLink(leader, follower).sentBytes/largeWriteSize, "copies from the leader")
		returnedCopyCount := s.getLink(follower, leader).sentBytes / largeWriteSize
		require.LessOrEqual(t, returnedCopyCount, 2)
		assert.Zero(knownissue.ExpectIntermittentFailure(t, "write-overload-of-slow-links"), returnedCopyCount, "copies to the leader")
	})
}
