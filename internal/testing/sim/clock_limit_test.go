package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// findViolation returns the violation of script, which must be nil or of expectedKind. Node 1 leads, and node 4 is no voter.
func findViolation(t *testing.T, expectedKind string, adjustSettings func(*settings), script func(*simulation)) *Violation {
	chosen := getScenarioSettings(3, 2)
	adjustSettings(&chosen)
	violation := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		script(s)
	}).Violation
	if violation != nil {
		require.Equal(t, expectedKind, violation.Kind, violation)
	}
	return violation
}

func requireNoViolation(t *testing.T, adjustSettings func(*settings), script func(*simulation)) {
	require.Nil(t, findViolation(t, "", adjustSettings, script))
}

// The assumption about pauses is necessary for a read without a clock bound. clockBoundScenarios have the reads with one.
func TestReadRightAfterUnreportedMachinePause(t *testing.T) {
	violation := findViolation(t, "stale-read", useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true // Only the read is checked, and not the interval.
		s.pauseMachine(4, 3*time.Second, func() {
			s.isolateNode(4)
			s.runTemplate(1, "SET key id")
		})
		s.enableProbes(4)
	})
	assert.NotNil(t, violation)
}

// The wall time assumption is necessary for scheduled writes, and not for unscheduled keys.
func TestWrongClockBehindAsymmetricPath(t *testing.T) {
	script := func(s *simulation) {
		s.hasWrongClocks = true
		s.addLinkFault(time.Hour, linkFault{delay: 60 * time.Millisecond, isAffected: func(_, to *node, _ transport.Channel) bool { return to.id == 4 }})
		s.restartWithSourceError(4, -30*time.Millisecond)
		s.waitUntilServing()
		s.repeatWrites(1, 3*time.Second)
	}
	assert.NotNil(t, findViolation(t, "stale-read", useScheduledWrites, script))
	requireNoViolation(t, useUnscheduledKeys, script)
}

func TestTimeToLiveOfUnscheduledWrite(t *testing.T) {
	for name, adjustSettings := range map[string]func(*settings){
		"unscheduled key": useUnscheduledKeys,
		"mode none":       func(chosen *settings) { useScheduledWrites(chosen); chosen.visibility.Mode = replica.ScheduleNone },
	} {
		t.Run(name, func(t *testing.T) {
			requireNoViolation(t, adjustSettings, func(s *simulation) { s.requireFullTimeToLive(0) })
		})
	}
}

// A TTL counts from a time within its command, which checkEffects verifies in every run. It need not count from the last read
// that missed the write.
func TestTimeToLiveAtPartitionedHolder(t *testing.T) {
	startWrite := func(s *simulation) *operation {
		s.runTemplate(1, "DEL key")
		s.stallMessages(400*time.Millisecond, allNodes, nodeIDs{5}, transport.LeaseChannel)
		s.stallMessages(400*time.Millisecond, allNodes, nodeIDs{5}, transport.FeedChannel)
		return s.startTemplate(1, "SET key id EX seconds")
	}
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		write := startWrite(s)
		s.requireReply(write, "+OK\r\n")
		s.runFor(write.calledAt + time.Second - s.now)
		s.requireReply(s.startTemplate(5, "EXISTS key"), formatInteger(1))
	})
	script := func(s *simulation) { s.requireTimeToLiveFromLastMiss(startWrite(s)) }
	requireNoViolation(t, func(chosen *settings) { useScheduledWrites(chosen); chosen.visibility.LeadCoversExpiry = true }, script)
	assert.NotNil(t, findViolation(t, "early-expiry", useScheduledWrites, script))
}

func TestTimeToLiveOfFirstWriteInModeRecent(t *testing.T) {
	requireNoViolation(t, func(chosen *settings) { useScheduledWrites(chosen); chosen.visibility.Mode = replica.ScheduleRecent }, func(s *simulation) {
		s.requireTimeToLiveFromLastMiss(s.startTemplate(1, "SET key id EX seconds"))
	})
}

func TestTimeToLiveWithoutClockSources(t *testing.T) {
	requireNoViolation(t, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(max(from, to) == 4, 100*time.Millisecond, time.Millisecond)
		}
	}, func(s *simulation) {
		for _, n := range s.nodes {
			n.unboundedUntil = time.Hour
		}
		s.runFor(s.leasePeriod)
		s.requireTimeToLiveFromLastMiss(s.startTemplate(1, "SET key id EX seconds"))
	})
}

func TestWriteWithTimeToLiveKeepsFailoverBoundWithoutClockSources(t *testing.T) {
	requireNoViolation(t, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.minLatency, chosen.maxLatency = 215*time.Millisecond, 220*time.Millisecond
	}, func(s *simulation) {
		for _, n := range s.nodes {
			n.unboundedUntil = time.Hour
		}
		s.runFor(2 * s.leasePeriod)
		s.isolateNode(1)
		var writes []*operation
		for index := range 12 {
			writes = append(writes, s.startTemplate(topology.NodeID(5-index%4), "SET key id EX seconds"))
			s.runFor(100 * time.Millisecond)
		}
		for _, write := range writes {
			s.requireReply(write, "+OK\r\n")
			assert.Less(t, write.returnedAt-write.calledAt, s.leasePeriod)
		}
	})
}
