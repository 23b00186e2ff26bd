package sim

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const uncertaintyStep = 10 * time.Millisecond

// clockUncertainties has, for each uncertaintyStep of the run, the most by which an end of any holder's
// interval differed from the true time.
type clockUncertainties []time.Duration

// checkExpiryTime requires that the interval against which p evaluates deadlines contains the true time. That finds
// an early expiry that is possible for an instant only.
func (s *simulation) checkExpiryTime(p *process, target *slot, now clock.Interval) {
	trueTime := wallEpoch + int64(s.now)
	lag := time.Duration(trueTime - now.Earliest)
	if !s.hasWrongClocks && (lag < 0 || now.Latest < trueTime) {
		s.failf("early-expiry", "node %d evaluates deadlines between %v and %v after the true time", p.node.id, -lag, time.Duration(now.Latest-trueTime))
	}
	if now == clock.Unbounded && !slices.Contains(p.cluster.GetHolders(p.node.site, target.rangeID), p.node.id) {
		return
	}
	index := int(s.now / uncertaintyStep)
	for len(s.clockUncertainties) <= index {
		s.clockUncertainties = append(s.clockUncertainties, 0)
	}
	s.clockUncertainties[index] = max(s.clockUncertainties[index], lag, chooseValue(now.IsBounded(), now.GetWidth()-lag, 0))
}

// getMaximum returns the highest uncertainty between two true times.
func (u clockUncertainties) getMaximum(start, end time.Duration) (maximum time.Duration) {
	for index := start / uncertaintyStep; index <= end/uncertaintyStep && int(index) < len(u); index++ {
		maximum = max(maximum, u[index])
	}
	return maximum
}

// probingHandler makes each line of the engine's log a preemption point, at which readers run in the middle of a call.
type probingHandler struct {
	slog.Handler
	process *process
}

// Enabled implements slog.Handler.
func (h probingHandler) Enabled(ctx context.Context, level slog.Level) bool {
	if h.process.engine != nil {
		h.process.simulation.probeReads(h.process)
	}
	return h.Handler.Enabled(ctx, level)
}
