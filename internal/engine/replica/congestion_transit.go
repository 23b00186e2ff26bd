package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// transitPath is how the entries of one leader reach this node. Its queueing delay covers the Raft stream, the source's
// engine, the feed and this node's engine, and grows well before a read has to wait for an entry.
type transitPath struct {
	source *peer
	policy.Transit
}

// sampleTransit records the arrival of an entry from a feed, or from Raft if source is this node.
func (r *replica) sampleTransit(source *peer, arrived *rangelog.Entry) {
	e, leader := r.engine, r.leaderHint
	if arrived.Kind != rangelog.CommandEntry {
		r.follower.lastControlEntryAt = e.clock.now
	}
	if arrived.VisibleAt == 0 || arrived.Term != r.leaderTerm || leader == nil || !e.clock.wall.IsBounded() {
		return
	}
	if source == r.follower.relay.peer && !r.follower.relay.isOnlySource { // A late relay must slow no writes.
		return
	}
	// A new source first sends the entries that are missing, and those after a membership change or a new term wait for its commit.
	if source != e.self && e.clock.now.Sub(max(r.follower.followedAt, r.follower.lastControlEntryAt)) < e.timing.GetMaxRoundTrip() {
		return
	}
	index := slices.IndexFunc(leader.transitPaths, func(path *transitPath) bool { return path.source == source })
	if index < 0 {
		index, leader.transitPaths = len(leader.transitPaths), append(leader.transitPaths, &transitPath{source: source})
	}
	leader.transitPaths[index].AddSample(e.clock.now, arrived.GetProposalTime(), e.clock.wall.Latest)
}

func (e *Engine) isFailoverRecent() bool {
	return e.lastVoterFailureAt != 0 && e.clock.now.Sub(e.lastVoterFailureAt) < e.timing.Period
}

// getTransitDelay returns the longest queueing delay of the entries that leader proposes. It omits the jitter of the path,
// which delays lease messages too, and so is no queue of writes.
func (e *Engine) getTransitDelay(leader *peer) (delay time.Duration) {
	for _, path := range leader.transitPaths {
		jitter := max(leader.jitter.GetEstimate(e.clock.now), path.source.jitter.GetEstimate(e.clock.now))
		delay = max(delay, path.GetQueueDelay(e.clock.now)-jitter)
	}
	return delay
}
