package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConditionalWriteSucceedsAtIdleLeaderWithStalledReads(t *testing.T) {
	t.Parallel()
	runWrite := func(template string) (write *operation) {
		requireNoViolation(t, useScheduledWrites, func(s *simulation) {
			s.runTemplate(4, "SET key id")
			s.runFor(2 * s.leasePeriod)
			leader := s.getNode(1)
			for queue := range leader.diskStalledUntil {
				leader.diskStalledUntil[queue] = s.now + 6*time.Second
			}
			write = s.startTemplate(4, template)
			s.runUntil(func() bool { return write.outcome != pending })
		})
		return write
	}
	require.Equal(t, succeeded, runWrite("SET key id").outcome, "a log write reveals the stall")
	assert.Equal(t, succeeded, runWrite("SET key id XX").outcome)
}
