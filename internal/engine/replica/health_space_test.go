package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// With testMargin, the floors are 256 KiB for writes, 192 for deletions, 128 for the store and 96 for log entries.
const testMargin capacity.Margin = 1 << 20

func setAvailableBytes(availableBytes int64, nodes ...*testNode) {
	for _, n := range nodes {
		n.engine.options.DiskLedger.SetSpace(availableBytes, testMargin)
	}
}

func (c *testCluster) runCommandLine(n *testNode, line string) string {
	var arguments [][]byte
	for field := range strings.FieldsSeq(line) {
		arguments = append(arguments, []byte(field))
	}
	reply := n.submitCommand(arguments...)
	c.runUntil("a reply", func() bool { return *reply != "" })
	return *reply
}

func TestLeaderProposesOnlyWhatAMajorityCanStore(t *testing.T) {
	const shortagePattern = `^-OOM voter site\d has too little disk space to store the command`
	c, largeValue := newTestCluster(t), strings.Repeat("x", 100<<10)
	voters, origin, leader := c.nodes[:testVoterCount], c.nodes[testVoterCount], c.findNode(consensus.Leader)
	setAvailableBytes(0, c.findNode(consensus.Follower))
	c.runFor(time.Second)
	require.Equal(t, "+OK\r\n", c.runCommandLine(origin, "SET large "+largeValue))

	setAvailableBytes(400<<10, voters...)
	setAvailableBytes(capacity.AmpleBytes, leader)
	c.runFor(5 * time.Second)
	last := leader.getVoter().log.GetLast()
	require.Regexp(t, shortagePattern, c.runCommandLine(origin, "SET card "+largeValue))
	require.Equal(t, last, leader.getVoter().log.GetLast(), "a refusal takes no space")
	require.Regexp(t, shortagePattern, c.runCommandLine(origin, "GETSET large 1"), "the entry has the previous value")
	require.Equal(t, "+OK\r\n", c.runCommandLine(origin, "SET card active"))

	setAvailableBytes(250<<10, voters...)
	c.runFor(time.Second)
	require.Regexp(t, shortagePattern, c.runCommandLine(origin, "SET card frozen"))
	require.Equal(t, "$6\r\nactive\r\n", c.runCommandLine(origin, "GET card"))
	require.Equal(t, ":1\r\n", c.runCommandLine(origin, "DEL large"))

	setAvailableBytes(150<<10, voters...)
	c.runFor(time.Second)
	require.Regexp(t, shortagePattern, c.runCommandLine(origin, "DEL card"))

	setAvailableBytes(capacity.AmpleBytes, voters...)
	c.runFor(time.Second)
	require.Equal(t, "+OK\r\n", c.runCommandLine(origin, "SET card "+largeValue))
	c.runFor(time.Second)
	for _, n := range voters {
		require.Zero(t, n.engine.options.DiskLedger.GetUnloggedBytes())
	}
}

func TestBurstOfWritesStaysWithinTheReportedSpace(t *testing.T) {
	const valueBytes, budgetBytes = 10 << 10, 200 << 10
	c := newTestCluster(t)
	setAvailableBytes(256<<10+2*budgetBytes, c.nodes...)
	c.runFor(time.Second)
	var replies []*string
	for index := range 40 {
		replies = append(replies, c.nodes[testVoterCount].submitCommand([]byte("SET"), fmt.Append(nil, index), make([]byte, valueBytes)))
	}
	c.runFor(3 * time.Second)
	acceptedBytes := 0
	for _, reply := range replies {
		if *reply == "+OK\r\n" {
			acceptedBytes += valueBytes
		} else {
			require.Regexp(t, `^-TRYAGAIN voter site\d has too little disk space for this rate of writes`, *reply)
		}
	}
	require.Positive(t, acceptedBytes)
	require.LessOrEqual(t, acceptedBytes, budgetBytes)
}

func TestFollowerTakesNoEntriesBeyondItsSpace(t *testing.T) {
	c := newTestCluster(t)
	follower := c.findNode(consensus.Follower)
	setAvailableBytes(200<<10, follower)
	last, reply := follower.getVoter().log.GetLast(), c.nodes[testVoterCount].submitSet(make([]byte, 50<<10))
	c.runFor(3 * time.Second)
	require.Equal(t, "+OK\r\n", *reply)
	require.Equal(t, last, follower.getVoter().log.GetLast())
	setAvailableBytes(300<<10, follower)
	c.runUntil("the dropped append", func() bool { return last.IsBefore(follower.getVoter().log.GetLast()) })
}

func TestPausedLeaderHandsOverToImpairedVoters(t *testing.T) {
	c := newTestCluster(t)
	runImpaired := func(duration time.Duration) {
		for range duration / stepDuration {
			for _, n := range c.nodes {
				n.engine.healthMonitor.lastImpairedAt = n.engine.clock.now
			}
			c.runStep()
		}
	}
	runImpaired(3 * time.Second)
	paused := c.findNode(consensus.Leader)
	paused.engine.SetStoragePaused(true)
	runImpaired(2 * time.Second)
	require.NotEqual(t, paused.id, c.findNode(consensus.Leader).id)
}

// A write that waits for disk space would delay the voter's answers to the recovery queries of every range.
func TestVoterWithFullDiskDefersAdoptedLog(t *testing.T) {
	c := newTestCluster(t)
	paused := c.findNode(consensus.Follower)
	paused.blockQueue(StateQueue) // The adopted log has only the entries that the store lacks.
	c.nodes[testVoterCount].submitSet(make([]byte, 10<<10))
	c.runFor(300 * time.Millisecond)
	setAvailableBytes(100<<10, paused)
	paused.getVoter().markLogLost()
	c.runFor(10 * time.Second)
	require.EqualValues(t, 1, paused.engine.counters.RecoveryCount)
	require.False(t, paused.getReplica().isVoting())
	setAvailableBytes(120<<10, paused)
	c.runUntil("the end of the recovery", paused.getReplica().isVoting)
}
