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
