package resp

import (
	"context"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// A pause of the machine can stop the elapsed clock, so a deadline that was computed from an earlier reading may have passed.

const pauseCheckInterval = 50 * time.Millisecond

// getAcceptDeadline returns the Request.Deadline of a write that is about to be submitted.
func (s *Server) getAcceptDeadline(deadline commandDeadline) clock.Instant {
	if detectedAt := s.backend.SampleClock().PauseDetectedAt; detectedAt != 0 && deadline.sampledAt <= detectedAt {
		return 1
	}
	return deadline.acceptBy
}

// closeConnectionsAfterPauses makes the clients of CLIENT DEADLINE sample the clock again. On the same connection, no server could
// tell a deadline from a new sample from one that the network has delayed.
func (s *Server) closeConnectionsAfterPauses(ctx context.Context) {
	var handledAt clock.Instant
	for ticks := time.Tick(pauseCheckInterval); ctx.Err() == nil; <-ticks {
		// A sample is a lower bound, so one that is taken just after the detection can still precede it.
		if sample := s.backend.SampleClock(); sample.PauseDetectedAt != 0 && handledAt.Sub(sample.PauseDetectedAt) < time.Second {
			for _, c := range s.listConnections() {
				if sampledAt := clock.Instant(c.pipeline.firstDeadlineSample.Load()); sampledAt != 0 && sampledAt <= sample.PauseDetectedAt {
					c.pipeline.stopInput()
				}
			}
			handledAt = sample.Elapsed
		}
	}
}
