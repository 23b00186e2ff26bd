package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

const freezePollInterval = 5 * time.Millisecond

func useUrgentFreezes(chosen *settings) {
	chosen.visibility = replica.VisibilityPolicy{
		Mode: replica.ScheduleAll, ExemptsColdUrgentWrites: true, IsUrgentKey: func(key []byte) bool { return bytes.HasSuffix(key, []byte(":freeze")) },
	}
}

func useDistantUrgentFreezes(chosen *settings) {
	useUrgentFreezes(chosen)
	chosen.minLatency, chosen.maxLatency = 40*time.Millisecond, 60*time.Millisecond
}

// freeze is what the polls of one key saw at all nodes, timed from its write.
type freeze struct {
	reply                                 string
	replyDelay, lastOldDelay, longestWait time.Duration
}

func (s *simulation) parseCommand(arguments ...string) *command.Request {
	var encoded [][]byte
	for _, argument := range arguments {
		encoded = append(encoded, []byte(argument))
	}
	request, err := command.Parse(2, encoded)
	s.requireNoError(err)
	return request
}

// readKeyLocally reports false if the read would wait.
func readKeyLocally(n *node, key string) (value string, isLocal bool) {
	records := make([]storage.Record, 1)
	_, isLocal = n.process.engine.ReadLocal(topology.HashSlot([]byte(key)), [][]byte{[]byte(key)}, records, new([]byte))
	return string(records[0].Value), isLocal
}

// startFreeze sets a key to "frozen", and polls it at every running node until the reply.
func (s *simulation) startFreeze(origin *node, priority command.Priority, key string, options ...string) *freeze {
	result, startedAt, waits := new(freeze), s.now, make([]time.Duration, len(s.nodes))
	p, request := origin.process, s.parseCommand(append([]string{"SET", key, "frozen"}, options...)...)
	request.Priority = priority
	p.callEngine(localSource, func() {
		p.engine.Submit(request, func(reply []byte, _ bool) { result.reply, result.replyDelay = string(reply), s.now-startedAt })
	})
	var pollNodes func()
	pollNodes = func() {
		for index, n := range s.nodes {
			if n.process == nil {
				continue
			}
			switch value, isLocal := readKeyLocally(n, key); {
			case !isLocal:
				waits[index] += freezePollInterval
				result.longestWait = max(result.longestWait, waits[index])
			case value != "frozen" && result.reply != "":
				s.failf("stale-read", "node %d reads %s = %q after the reply %q", n.id, key, value, result.reply)
			case value != "frozen":
				result.lastOldDelay = s.now - startedAt + freezePollInterval
			}
		}
		if result.reply == "" {
			s.schedule(freezePollInterval, pollNodes)
		}
	}
	pollNodes()
	return result
}

// requireScheduling freezes a key through the last node, and checks whether reads had to wait.
func (s *simulation) requireScheduling(isExpected bool, priority command.Priority, key string, options ...string) {
	result := s.startFreeze(s.nodes[len(s.nodes)-1], priority, key, options...)
	s.runFor(time.Second)
	isScheduled := result.longestWait <= freezePollInterval
	if result.reply != "+OK\r\n" || isScheduled != isExpected || !isScheduled && result.lastOldDelay > 2*s.maxLatency+30*time.Millisecond {
		s.failf("scheduling", "the write of %s has the result %+v, expected isScheduled=%t", key, *result, isExpected)
	}
}

// repeatReads reads a key at one node until the end of the run.
func (s *simulation) repeatReads(n *node, key string, interval time.Duration) {
	readKeyLocally(n, key)
	s.schedule(interval, func() { s.repeatReads(n, key, interval) })
}

var coldKeyScenarios = []scenario{
	{"only-cold-urgent-writes-are-unscheduled", 3, 2, useDistantUrgentFreezes, func(s *simulation) {
		s.repeatReads(s.getNode(4), "{hot}:freeze", 200*time.Millisecond)
		s.repeatReads(s.getNode(4), "{rarely-read}:freeze", 2*time.Second)
		s.submitRequest(4, s.parseCommand("SET", "{written}:freeze", "active"), command.LowPriority)
		s.submitRequest(4, s.parseCommand("EVAL", "return redis.call('INCR', KEYS[2])", "2", "{bought}:freeze", "{bought}:spent"), command.UnpipelinedPriority)
		s.runFor(policy.KeyLearningTime)
		for _, key := range []string{"{hot}:freeze", "{written}:freeze", "{cold}:limit"} {
			s.requireScheduling(true, command.UnpipelinedPriority, key)
		}
		s.requireScheduling(true, command.LowPriority, "{bulk-mode}:freeze")
		s.requireScheduling(true, command.BulkPriority, "{batch}:freeze")
		for _, key := range []string{"{cold}:freeze", "{rarely-read}:freeze", "{bought}:freeze"} {
			s.requireScheduling(false, command.UnpipelinedPriority, key)
		}
		s.requireScheduling(false, command.PipelinedPriority, "{expiring}:freeze", "EX", "100")
	}},
	{"urgent-writes-beyond-reserve-are-scheduled", 3, 2, useDistantUrgentFreezes, func(s *simulation) {
		s.runFor(policy.KeyLearningTime)
		for number := range 600 {
			s.submitRequest(5, s.parseCommand("SET", fmt.Sprintf("{%d}:freeze", number), "frozen"), command.PipelinedPriority)
		}
		s.requireScheduling(true, command.PipelinedPriority, "{excess}:freeze")
		s.requireScheduling(false, command.PipelinedPriority, "{later}:freeze")
	}},
	{"new-leader-schedules-urgent-writes", 3, 2, useDistantUrgentFreezes, func(s *simulation) {
		s.repeatReads(s.getNode(4), "{hot}:freeze", 200*time.Millisecond)
		s.runFor(policy.KeyLearningTime)
		s.crashNode(s.getNode(1))
		s.runFor(s.leasePeriod)
		s.requireScheduling(true, command.UnpipelinedPriority, "{unknown}:freeze")
		s.runFor(policy.KeyLearningTime - s.leasePeriod)
		s.requireScheduling(true, command.UnpipelinedPriority, "{hot}:freeze")
		s.requireScheduling(false, command.UnpipelinedPriority, "{cold}:freeze")
	}},
	{"urgent-write-precedes-postponed-write", 3, 3, func(chosen *settings) {
		useLongPostponements(chosen)
		chosen.visibility.ExemptsColdUrgentWrites, chosen.coldKeyChance = true, 1
		chosen.visibility.IsUrgentKey = func(key []byte) bool { return key[len(key)-1] == 'b' }
	}, func(s *simulation) {
		// The promises that postpone the second write exclude the first too, which node 4 shows at its release.
		s.runFor(s.leasePeriod)
		urgentWrite := s.startWrite(4, 1)
		s.startWrite(3, 0)
		s.runFor(400 * time.Millisecond)
		s.stallMessages(900*time.Millisecond, nodeIDs{6}, nodeIDs{1, 2, 3}, transport.LeaseChannel)
		s.runFor(1200 * time.Millisecond)
		s.stallMessages(500*time.Millisecond, allNodes, nodeIDs{5}, transport.LeaseChannel)
		s.readAfterWrite(urgentWrite)
	}},
}

// TestSeedsWithColdKeys mixes scheduled and unscheduled writes of each key, in three slots of one range, under random faults.
func TestSeedsWithColdKeys(t *testing.T) {
	var coldWriteCount atomic.Int64
	runSeeds(t, max(min(*seedCount/4, 200), 1), func(seed uint64) {
		chosen := drawSettings(seed)
		if chosen.hasWrongClocks {
			return
		}
		chosen.slotCount, chosen.hasSharedRange, chosen.coldKeyChance = 3, true, 0.5
		chosen.visibility.Mode, chosen.visibility.ExemptsColdUrgentWrites = replica.ScheduleAll, true
		chosen.visibility.IsUrgentKey = func([]byte) bool { return true }
		result := runScript(seed, getTraceOutput(), chosen, (*simulation).runRandomFaults)
		if result.Violation != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run %s -first-seed %d -seed-count 1 -trace-events", seed, result.Violation, t.Name(), seed)
		}
		coldWriteCount.Add(int64(result.Counts["cold urgent write"]))
	})
	t.Logf("%d unscheduled urgent writes", coldWriteCount.Load())
	require.Positive(t, coldWriteCount.Load())
}

// TestFreezeTime freezes cold keys in ranges that always have scheduled writes in progress.
func TestFreezeTime(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology(*timingTopology)
	require.NoError(t, err)
	chosen := getTimingSettings(network)
	useUrgentFreezes(&chosen)
	chosen.rangeCount = 4
	var freezes []*freeze
	scheduled := new(episode)
	require.Nil(t, runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		run := startTimingRun(s, 10*time.Millisecond)
		run.runFor(policy.KeyLearningTime + 4*s.leasePeriod)
		run.current = scheduled
		for number := range 200 {
			freezes = append(freezes, s.startFreeze(s.nodes[number%len(s.nodes)], command.UnpipelinedPriority, fmt.Sprintf("{card:%d}:freeze", number)))
			run.runFor(s.drawDuration(0, 40*time.Millisecond))
		}
		run.runFor(time.Second)
	}).Violation)
	getQuantiles := func(name string, getDelay func(*freeze) time.Duration) (p50, p99 time.Duration) {
		var delays []time.Duration
		for _, next := range freezes {
			delays = append(delays, getDelay(next))
		}
		slices.Sort(delays)
		p50, p99 = delays[len(delays)/2], delays[len(delays)*99/100]
		t.Logf("%s: p50 %v, p99 %v", name, p50, p99)
		return p50, p99
	}
	getQuantiles("reply", func(f *freeze) time.Duration { return f.replyDelay })
	_, longestWait := getQuantiles("longest wait of a read", func(f *freeze) time.Duration { return f.longestWait })
	p50, p99 := getQuantiles("last old value", func(f *freeze) time.Duration { return f.lastOldDelay })
	require.LessOrEqual(t, p50, 270*time.Millisecond)
	require.LessOrEqual(t, p99, 350*time.Millisecond)
	require.LessOrEqual(t, longestWait, 500*time.Millisecond)
	require.Less(t, scheduled.slowestRead, 10*time.Millisecond, "a read of a key whose writes are scheduled")
}
