//go:build long

package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// TestMassFreeze sends one batch for each slot from the most remote site, as RunPipeline of the Go client does. The simulator
// charges no CPU time, so the duration is that of admission and of the protocol.
func TestMassFreeze(t *testing.T) {
	t.Parallel()
	const cardCount = 100_000
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	chosen := getTimingSettings(network)
	useUrgentFreezes(&chosen)
	batches := map[topology.Slot][]string{}
	for number := range cardCount {
		key := fmt.Sprintf("{card:%d}:freeze", number)
		slot := topology.HashSlot([]byte(key))
		batches[slot] = append(batches[slot], key, "breach")
	}
	var duration time.Duration
	var freezes []*freeze
	var replies []*string
	ordinary := new(episode)
	require.Nil(t, runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		run := startTimingRun(s, 5*time.Millisecond)
		run.runFor(policy.KeyLearningTime + 4*s.leasePeriod)
		run.current = ordinary
		origin, startedAt := s.nodes[len(s.nodes)-1], s.now
		for _, slot := range slices.Sorted(maps.Keys(batches)) {
			replies = append(replies, s.submitRequest(origin.id, s.parseCommand(append([]string{"MSET"}, batches[slot]...)...), command.LowPriority))
		}
		for slices.ContainsFunc(replies, func(reply *string) bool { return *reply == "" }) {
			freezes = append(freezes, s.startFreeze(origin, command.UnpipelinedPriority, fmt.Sprintf("{stolen:%d}:freeze", len(freezes))))
			run.runFor(50 * time.Millisecond)
		}
		duration = s.now - startedAt
		run.runFor(2 * time.Second)
	}).Violation)
	t.Logf("the mass freeze took %v, and the slowest other write %v", duration, ordinary.slowestWrite)
	require.Less(t, duration, 3*time.Second)
	for _, reply := range replies {
		require.Equal(t, "+OK\r\n", *reply)
	}
	for _, single := range freezes {
		require.LessOrEqual(t, single.lastOldDelay, 350*time.Millisecond)
	}
	require.Less(t, ordinary.slowestRead, 10*time.Millisecond)
	require.Zero(t, ordinary.failureCount)
}

// TestColdFreezesDelayFewChecks starts the checks and freezes of the benchmark together, on cards that the leaders know nothing of.
// The freezes of the first second can precede every sample of their keys, so that second has a limit of its own.
func TestColdFreezesDelayFewChecks(t *testing.T) {
	t.Parallel()
	const checkRate, freezeRate, runSeconds = 10_000, 100, 30
	network, err := wan.LoadTopology(*timingTopology)
	require.NoError(t, err)
	for _, cardCount := range []uint64{5000, 100_000, 100_000_000} {
		chosen := getTimingSettings(network)
		useUrgentFreezes(&chosen)
		var delayedCounts [runSeconds]int
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			startTimingRun(s, 20*time.Millisecond).runFor(policy.KeyLearningTime + 4*s.leasePeriod)
			cards := rand.NewZipf(s.random, 1.001, 1, cardCount-1)
			for number := range checkRate * runSeconds {
				s.runFor(s.drawDuration(0, 2*time.Second/checkRate))
				card, n := fmt.Sprintf("{card:%d}", cards.Uint64()), drawElement(s.random, s.nodes...)
				if number%(checkRate/freezeRate) == 0 {
					s.submitRequest(n.id, s.parseCommand("SET", card+":freeze", "frozen"), command.UnpipelinedPriority)
					continue
				}
				check := s.parseCommand("MGET", card+":freeze", card+":limit", card+":token")
				if _, isLocal := n.process.engine.ReadLocal(check.Slot, check.Keys, make([]storage.Record, 3), new([]byte)); !isLocal {
					p, startedAt := n.process, s.now
					p.callEngine(localSource, func() {
						p.engine.Submit(check, func([]byte, bool) {
							delayedCounts[number/checkRate] += chooseValue(s.now-startedAt > 20*time.Millisecond, 1, 0)
						})
					})
				}
			}
			s.runFor(time.Second)
		})
		require.Nil(t, result.Violation)
		var delayedCount int
		for _, count := range delayedCounts[1:] {
			delayedCount += count
		}
		t.Logf("%d cards: %d of %d freezes were unscheduled; of %d checks in each second, these waited over 20 ms: %v",
			cardCount, result.Counts["cold urgent write"], freezeRate*runSeconds, checkRate, delayedCounts)
		assert.Less(t, delayedCounts[0], checkRate/20, "%d cards", cardCount)
		assert.Less(t, delayedCount, checkRate*runSeconds/5000, "%d cards", cardCount)
	}
}
