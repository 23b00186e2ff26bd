//go:build long

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// TestExcessWritesFailOnlyTheirOwnPriority sends all writes through one node, so that they share its windows too.
func TestExcessWritesFailOnlyTheirOwnPriority(t *testing.T) {
	for rank := 1; rank < len(command.PriorityOrder); rank++ {
		t.Run(fmt.Sprint("rank ", rank), func(t *testing.T) {
			t.Parallel()
			runOnTopology(t, "world8", func(s *simulation) {
				for _, n := range s.nodes {
					n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 50 * time.Microsecond}
				}
				origins := s.nodes[len(s.nodes)-1:]
				var loads []*openLoad
				for index, priority := range command.PriorityOrder[:rank+1] {
					loads = append(loads, startOpenLoad(s, origins, chooseValue(index == rank, 4000, 100), chooseValue(index == rank, 16<<10, 2<<10)))
					loads[index].priority = priority
				}
				s.runFor(8 * time.Second)
				require.NotZero(t, loads[rank].failureCount)
				for _, load := range loads[:rank] {
					require.Zero(t, load.failureCount, "priority %d", load.priority)
				}
			})
		})
	}
}
