package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// A window's usage exceeds its limit after the leader has lowered that.
func TestOverfullWindowAdmitsOnlyHigherPriorities(t *testing.T) {
	for usedRank, usedPriority := range command.PriorityOrder {
		window := writeWindow{limit: policy.MinWindow}
		window.addUsage(usedPriority, 2*window.limit)
		for rank, priority := range command.PriorityOrder {
			hasCapacity := window.hasCapacity(&operation{request: &command.Request{Priority: priority}})
			require.Equal(t, rank < usedRank, hasCapacity, "priority %d in a window that priority %d fills", priority, usedPriority)
		}
	}
}
