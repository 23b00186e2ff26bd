package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func (s *simulation) awaitReply(origin topology.NodeID, arguments ...string) string {
	reply := s.submitRequest(origin, s.parseCommand(arguments...), command.UnpipelinedPriority)
	s.runUntil(func() bool { return *reply != "" })
	return *reply
}

func TestWriteOfAnExpiringKeyDoesNotDelayReadsOfAFreeze(t *testing.T) {
	chosen := getScenarioSettings(3, 2)
	useDistantUrgentFreezes(&chosen)
	chosen.leasePeriod, chosen.minLatency, chosen.maxLatency = 2*time.Second, 120*time.Millisecond, 130*time.Millisecond
	var frozen *freeze
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runFor(20 * time.Second)
		deadline := s.now + 4*time.Second
		formatKey := func(offset int) string { return fmt.Sprint("{card}:rate:", offset) }
		for offset := -900; offset < 300; offset += 4 { // With many expiration times, the leader seals a whole second ahead.
			s.submitRequest(4, s.parseCommand("SET", formatKey(offset), "5", "PXAT", fmt.Sprint((wallEpoch+int64(deadline))/1e6+int64(offset))), command.PipelinedPriority)
		}
		s.runFor(deadline - 700*time.Millisecond - s.now)
		for offset := -400; offset < 100; offset += 40 {
			s.submitRequest(4, s.parseCommand("INCR", formatKey(offset)), command.PipelinedPriority)
		}
		s.runFor(20 * time.Millisecond)
		frozen = s.startFreeze(s.getNode(4), command.UnpipelinedPriority, "{card}:freeze")
		s.runUntil(func() bool { return frozen.reply != "" })
	})
	require.Nil(t, result.Violation)
	require.Equal(t, command.ReplyOK, frozen.reply)
	require.LessOrEqual(t, frozen.longestWait, 730*time.Millisecond)
	assert.LessOrEqual(knownissue.ExpectFailure(t, "expiring-write-delays-freeze-reads"), frozen.longestWait, 450*time.Millisecond)
}
