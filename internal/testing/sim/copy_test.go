package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

const (
	copiedRangeCount = 16
	// rangeCopyTime exceeds the retention of the log, which is at most two checkpoint intervals.
	rangeCopyTime = 3 * time.Second
)

// runCopy empties the disk of the node after the sources under load, and calls check. slowdowns multiplies each source's rangeCopyTime.
func runCopy(t *testing.T, voterCount int, slowdowns []time.Duration, check func(*simulation, *node)) {
	chosen := getScenarioSettings(voterCount, 1)
	chosen.rangeCount, chosen.slotCount, chosen.checkpointInterval, chosen.wholeSnapshotChunkCount = copiedRangeCount, copiedRangeCount, time.Second, 75
	chosen.commandInterval = 10 * time.Millisecond
	chosen.getLatency = func(from, to int) time.Duration { return time.Duration(1+2*min(from, to)) * 20 * time.Millisecond }
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.areClientsStopped = false
		s.startClients()
		s.runFor(2 * time.Second)
		for index, slowdown := range slowdowns {
			s.addLinkFault(time.Hour, linkFault{
				messageInterval: slowdown * rangeCopyTime / time.Duration(chosen.wholeSnapshotChunkCount),
				isAffected: func(from, _ *node, channel transport.Channel) bool {
					return channel == transport.SnapshotChannel && from == s.nodes[index]
				},
			})
		}
		target := s.nodes[len(slowdowns)]
		s.restoreDisk(target.id, newDisk(s.cluster))
		check(s, target)
	})
	require.Nil(t, result.Violation)
}

// runUntilCopied returns the elapsed time.
func (s *simulation) runUntilCopied(target *node, expectedCount int) time.Duration {
	startedAt := s.now
	s.waitUntil("slow-copy", 2*copiedRangeCount*rangeCopyTime, func() string {
		if count := copiedRangeCount - target.process.engine.GetStatus().MovingRangeCount; count < expectedCount {
			return fmt.Sprintf("%d ranges are copied, expected %d", count, expectedCount)
		}
		return ""
	})
	return s.now - startedAt
}

// countCurrentRanges counts the ranges in which target stores, after delay, what node 1 stores now.
func (s *simulation) countCurrentRanges(target *node, delay time.Duration) (count int) {
	expected, err := s.getNode(1).disk.store.LoadRanges()
	s.requireNoError(err)
	s.runFor(delay)
	actual, err := target.disk.store.LoadRanges()
	s.requireNoError(err)
	for rangeID := range topology.RangeID(copiedRangeCount) {
		if actual[rangeID].Applied.Index >= expected[rangeID].Applied.Index {
			count++
		}
	}
	return count
}

func TestCopyOutlastsLogRetention(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voterCount int
		slowdowns  []time.Duration
	}{{1, []time.Duration{1}}, {3, []time.Duration{1, 1}}} {
		runCopy(t, test.voterCount, test.slowdowns, func(s *simulation, target *node) {
			s.runUntilCopied(target, copiedRangeCount-2)
			// The last two copies from each source may still wait for their deltas.
			assert.GreaterOrEqual(t, s.countCurrentRanges(target, time.Second), copiedRangeCount-2-2*len(test.slowdowns))
			s.runUntilCopied(target, copiedRangeCount)
			s.runFor(rangeCopyTime)
			assert.Equal(t, copiedRangeCount, s.countCurrentRanges(target, time.Second))
			assert.True(t, target.process.engine.GetStatus().IsReady)
			assert.Greater(t, target.process.engine.GetStatus().SnapshotCount, uint64(copiedRangeCount*3/2), "most ranges need a delta")
		})
	}
}

func TestCopyUsesEveryVoterAtItsRate(t *testing.T) {
	t.Parallel()
	runCopy(t, 3, []time.Duration{2, 1, 1}, func(s *simulation, target *node) {
		firstHalf := s.runUntilCopied(target, copiedRangeCount/2)
		progress := target.process.engine.GetStatus().CopyProgress
		secondHalf := s.runUntilCopied(target, copiedRangeCount)
		t.Logf("%v, %s, %v", firstHalf, progress.DescribeCopy(), secondHalf)
		// Together the sources send 2.5 ranges in rangeCopyTime.
		assert.Less(t, firstHalf+secondHalf, copiedRangeCount*rangeCopyTime*2/5+2*rangeCopyTime)
		assert.Equal(t, copiedRangeCount, progress.CopiedRangeCount+progress.UncopiedRangeCount)
		assert.InDelta(t, secondHalf.Seconds(), progress.CopyRemainingSeconds, 2*rangeCopyTime.Seconds())

		s.runFor(10 * s.leasePeriod)
		assert.Zero(t, target.process.engine.GetStatus().CopyProgress)
		feedBytes := map[topology.NodeID]int{}
		s.addLinkFault(time.Hour, linkFault{isLost: func(from, to *node, channel transport.Channel, payload []byte) bool {
			if to == target && channel == transport.FeedChannel {
				feedBytes[from.id] += len(payload)
			}
			return false
		}})
		s.runFor(s.leasePeriod)
		assert.Positive(t, feedBytes[1])
		assert.Zero(t, feedBytes[2]+feedBytes[3], "the ranges return to the nearest voter")
	})
}

func TestForwardsEndSoonAfterReplacement(t *testing.T) {
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.waitUntilServing()
		s.dropFeed(4)
		s.restoreDisk(4, newDisk(s.cluster))
		s.runFor(s.leasePeriod)
		p := s.getNode(4).process
		s.dropMessages(nodeIDs{4}, allNodes, transport.RequestChannel)
		read, write := s.startCommand(p, s.slots[0], step{getStep, 1}), s.loseWrite(4, allNodes)
		s.dropFeed(4)
		assert.Equal(t, pending, read.outcome)
		for _, id := range s.cluster.GetVoters(0) {
			p.callEngine(localSource, func() { p.engine.ObserveReplacement(id) })
		}
		s.runFor(4 * s.maxLatency)
		assert.Equal(t, succeeded, read.outcome)
		s.runFor(s.leasePeriod * 3 / 4)
		assert.Equal(t, uncertain, write.outcome)
	})
	require.Nil(t, result.Violation)
}
