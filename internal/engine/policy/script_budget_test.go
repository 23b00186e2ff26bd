package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// A failed compilation costs a whole step limit, however short the run is.
func TestRepeatedCompilationsLeaveCapacityForShortScripts(t *testing.T) {
	debit, largeScript := ScriptRequest{Hash: 1}, ScriptRequest{Hash: 2}
	budget, now := new(ScriptBudget), clock.Instant(0).Add(time.Hour)
	require.True(t, budget.HasCapacity(now, debit))
	budget.RecordRun(debit, 0.1, true)
	for budget.HasCapacity(now, largeScript) {
		budget.RecordRun(largeScript, 2.1, true)
	}
	debitCount := 0
	for ; debitCount < 100 && budget.HasCapacity(now, debit); debitCount++ {
		budget.RecordRun(debit, 1.0/32, true)
	}
	require.Equal(t, 32, debitCount)
}
