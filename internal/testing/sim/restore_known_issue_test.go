package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// Node 3 reports the position of its removal as a voter, which the voters' history contains, instead of that of its store.
func TestVotersDetectConflictingStoreOfFormerVoter(t *testing.T) {
	var conflictCount uint64
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.waitUntilServing()
		backups := s.backUpDisks(1, 2, 3, 4)
		s.repeatWrites(1, time.Second)
		conflictingStore := s.backUpDisk(3).store
		s.suspendChecks()
		s.restoreDisks(backups)
		s.waitUntilServing()
		s.moveVoterRoles(1, 2, 4)

		s.isOperatorOnCall = false
		restored := s.backUpDisk(3)
		restored.store = conflictingStore
		s.restoreDisk(3, restored)
		s.runFor(10 * s.leasePeriod)
		for _, p := range s.listProcesses() {
			conflictCount += p.engine.GetStatus().HistoryConflictCount
		}
		if conflictCount > 0 {
			return
		}

		formerVoter := s.getNode(3).process
		if formerVoter.engine.GetStatus().IsReady || s.canReadLocally(formerVoter, s.slots[0]) {
			s.failf("conflicting-copy", "node 3 is ready or reads locally with a store of another history")
		}
		s.requireWriteWithin(1, s.leasePeriod)
		s.restoreDisk(3, newDisk(s.cluster))
		s.waitUntilServing()
	})
	require.Nil(t, result.Violation)
	assert.Positive(knownissue.ExpectFailure(t, "former-voter-hides-conflicting-store"), conflictCount)
}
