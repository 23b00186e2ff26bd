package workload

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// errLoadEnded cancels the load for Options.EndsWithDuring.
var errLoadEnded = errors.New("the load has ended")

// Observation is one completed check or write, for Options.Observe.
type Observation struct {
	NodeAddress   string // The client address to which the request was sent. Empty with Profile.IsRouted.
	IsWrite       bool
	ScheduledTime time.Time
	Latency       time.Duration // Until the reply, failure or timeout.
	Outcome       history.Outcome
}

func (g *generator) reportObservation(r request, outcome history.Outcome, now time.Duration) {
	if g.options.Observe != nil {
		var address string
		if r.node != nil {
			address = r.node.address
		}
		g.options.Observe(Observation{address, !r.command.isRead(), g.origin.Add(r.scheduledTime), now - r.scheduledTime, outcome})
	}
}
