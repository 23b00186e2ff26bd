package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/storage"
)

func TestClearingSecondCopyIsViolation(t *testing.T) {
	chosen, clearedCount := getScenarioSettings(3, 1), 0
	chosen.checkpointInterval = time.Second
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runFor(5 * time.Second) // The Raft logs are compacted.
		for _, n := range s.nodes[:2] {
			clearedCount++
			s.requireNoError(observedStore{n.disk.store, n.process}.Apply([]storage.Update{{Clear: true}}))
		}
	})
	require.Contains(t, fmt.Sprint(result.Violation), "only [3] can rebuild")
	require.Equal(t, 2, clearedCount)
}

func TestCorruptCopyCountsAsAFailedDiskUntilItIsRepaired(t *testing.T) {
	chosen, isRepaired := getScenarioSettings(3, 1), false
	chosen.checkpointInterval, chosen.digestInterval = time.Second, time.Second/2
	clearCopy := func(s *simulation, n *node) {
		s.requireNoError(observedStore{n.disk.store, n.process}.Apply([]storage.Update{{Clear: true}}))
	}
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runFor(5 * time.Second) // The Raft logs are compacted.
		s.corruptRange(s.getNode(2), 0)
		s.runFor(5 * time.Second)
		clearCopy(s, s.getNode(1))
		isRepaired = true
		clearCopy(s, s.getNode(2))
	})
	require.Contains(t, fmt.Sprint(result.Violation), "only [3] can rebuild")
	require.True(t, isRepaired)

	result = runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.isolateNode(3)
		s.repeatWrites(1, 5*time.Second)
		s.corruptRange(s.getNode(2), 0)
		s.requireNoError(s.getNode(2).disk.store.Apply([]storage.Update{{Clear: true}}))
		s.checkUsableCopies(0)
		s.failf("end-of-script", "the discard beside a lagging voter was accepted")
	})
	require.Contains(t, fmt.Sprint(result.Violation), "end-of-script")
}
