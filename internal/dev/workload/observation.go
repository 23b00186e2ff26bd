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
	Card          uint64
	IsFreeze      bool // The write has the card's freeze key.
}

func (g *generator) reportObservation(r request, outcome history.Outcome, now time.Duration) {
	if g.options.Observe != nil {
		var address string
		if r.node != nil {
			address = r.node.address
		}
		g.options.Observe(Observation{
			NodeAddress: address, IsWrite: !r.command.isRead(), ScheduledTime: g.origin.Add(r.scheduledTime), Latency: now - r.scheduledTime, Outcome: outcome,
			Card: uint64(r.key.getCard()), IsFreeze: !r.command.isRead() && r.key.getField() == freezeField,
		})
	}
}
