package policy

import (
	"slices"
	"time"
)

const (
	// maxPacingIntervalCount is in renewal intervals. A reply then still arrives within the timeout of a late node.
	maxPacingIntervalCount = 4
	// At each tick the interval loses one part in pacingDecayDivisor, or in saturatedPacingDecayDivisor while most voters are saturated.
	pacingDecayDivisor, saturatedPacingDecayDivisor = 16, 256
)

// MessagePacer is the flow control of the periodic messages. Their cost is mostly per message, and no refusal of writes lowers
// their number. While most voters are saturated, a node therefore separates its messages by as long as its lease requests wait there.
type MessagePacer struct{ interval time.Duration }

// AddSample is called at each tick. It takes and sorts the time for which the last lease request waited at each saturated voter.
// backlog is the longest wait of other calls at any starved voter. It raises the interval only as far as the leases have slack for it.
func (p *MessagePacer) AddSample(queueDelays []time.Duration, backlog time.Duration, voterCount int, timing Timing) {
	majority := voterCount/2 + 1
	if len(queueDelays) < majority {
		p.interval -= p.interval / pacingDecayDivisor
		return
	}
	slices.Sort(queueDelays)
	delay := min(queueDelays[len(queueDelays)-majority], maxPacingIntervalCount*timing.GetRenewalInterval())
	delay = max(delay, min(backlog, timing.GetRenewalInterval()*3/2))
	p.interval = max(p.interval-p.interval/saturatedPacingDecayDivisor, (p.interval+delay)/2)
}

// GetInterval returns the least time between two messages to a peer on one channel.
func (p *MessagePacer) GetInterval() time.Duration { return p.interval }
