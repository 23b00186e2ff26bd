package replica

import (
	"leasekv/internal/lease"
	"leasekv/internal/transport"
)

// congestedFeedBytes is the unsent feed to one holder that counts as a backlog.
const congestedFeedBytes = 1 << 20

// congestionState is the backpressure on writes.
type congestionState struct {
	isShortOfCPU    bool
	busyOriginCount int
	isCongested     bool             // This node, as it reports to the voters.
	congestion      lease.Congestion // The nodes that this node's proposals load.
}

// SetCPUPressure tells the engine whether the process is short of CPU, which only the Host can measure.
func (e *Engine) SetCPUPressure(isShortOfCPU bool) { e.isShortOfCPU = isShortOfCPU }

func (e *Engine) reviewCongestion() {
	var holderCount, congestedHolderCount, voterCount, congestedVoterCount, backlogCount int
	e.busyOriginCount = 0
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil || e.now.Sub(s.lastRequestAt) > e.timing.GetMaxGrantDuration() {
			continue
		}
		if holderCount++; p.linkCount > 0 {
			voterCount++
		}
		if s.isBusy {
			e.busyOriginCount++
		}
		if s.isCongested {
			if congestedHolderCount++; p.linkCount > 0 {
				congestedVoterCount++
			}
		}
		if s.followCount > 0 && e.options.Network.GetQueuedBytes(p.id, transport.FeedChannel) > congestedFeedBytes {
			backlogCount++
		}
	}
	e.isCongested = e.isShortOfCPU || e.isLagging || e.unstoredBytes > e.options.MemoryBytes/64 ||
		e.getLogWriteDelay() > e.timing.GetSilenceTimeout() || backlogCount > 1 && 2*backlogCount > e.followerCount
	switch {
	case 2*congestedVoterCount > voterCount || congestedHolderCount > 1 && 3*congestedHolderCount > holderCount:
		e.congestion = lease.GeneralCongestion
	case congestedVoterCount > 0 || e.isCongested:
		e.congestion = lease.PartialCongestion
	default:
		e.congestion = lease.NoCongestion
	}
	e.admission.Update(e.now, e.congestion, e.maxHolderRoundTrip/2+3*e.timing.GetRenewalInterval())
}

// isOverloaded reports whether a leader has no room for a proposal. One that was resent cannot be refused, only
// ignored, which leaves its client uncertain, so it gets more room.
func (e *Engine) isOverloaded(isResent bool) bool {
	if isResent {
		return e.admission.IsFull(e.now, 2)
	}
	return e.admission.IsFull(e.now, 1) || e.proposalBytes > e.options.MemoryBytes/16 || e.unstoredBytes > e.options.MemoryBytes/16
}
