package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After the purge, the stores equal those of an execution that set and deleted the watched key, which EXEC must not miss.
func TestPurgedDeletionAbortsUnrenewedWatchOfAbsentKey(t *testing.T) {
	var isAborted bool
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.waitUntilServing()
		s.areClientsStopped = true
		holder := s.getNode(4).process
		isAborted = s.runWatchedTransaction(holder, func() {
			s.runCommand(holder, "SET key id", 1)
			s.runCommand(holder, "DEL key", 1)
			s.runFor(time.Second)
			for _, n := range s.nodes {
				n.disk.store.PurgeTombstones()
			}
		})
	})
	require.Nil(t, result.Violation)
	require.True(t, isAborted)
}
