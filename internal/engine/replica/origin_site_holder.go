package replica

import (
	"bytes"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// The refusals that describe what one node reaches, and not the state of the range.
var (
	replyNoCurrentCopy       = command.EncodeLoading("no reachable node has a current copy of the key's range")
	replyUnreachableMajority = command.EncodeClusterDown("a majority of the voters of the key's range is unreachable")
)

// chooseHolderInSite returns the first holder that runs and reaches the voters. It returns an isolated holder only if
// this node is isolated too, and could not forward to a voter instead. Two isolated holders would otherwise forward to each other.
func (op *operation) chooseHolderInSite(isUsable func(*peer) bool) (fallback *peer) {
	e := op.replica.engine
	isConnectedVoter := func(p *peer) bool { return p != nil && isUsable(p) && p.isResponsive() && p.health != isolated }
	for _, id := range e.cluster.GetHolders(e.site, op.replica.id) {
		wasWatched := e.getPeer(id).holderStream != nil
		p := e.watchPeer(id)
		if !wasWatched {
			p.lastReplyAt = e.clock.now // A connection within the site needs no time beyond the silence timeout.
		}
		switch {
		case !isUsable(p) || p.health == leaving:
		case p.health != isolated || !p.isResponsive():
			return p
		case fallback == nil && e.healthMonitor.isolatedSince != 0 && e.countVoters(op.replica.getVoters(), isConnectedVoter) == 0:
			fallback = p
		}
	}
	return fallback
}

// isIsolatedSameSitePeer reports whether p is in this site, and has lost the voters that this node reaches.
func (e *Engine) isIsolatedSameSitePeer(p *peer) bool {
	return p.health == isolated && p.isResponsive() && e.healthMonitor.isolatedSince == 0 && e.isSameSitePeer(p)
}

// hasTargetFailed is hasFailed for the target of forwarded writes.
func (e *Engine) hasTargetFailed(p *peer) bool {
	return e.hasFailed(p) || e.isIsolatedSameSitePeer(p) && e.clock.now.Sub(p.stableSince) >= e.timing.GetMaxRoundTrip()
}

// canBypassRefusal reports whether another node may answer a command that a peer has refused with reply.
func (e *Engine) canBypassRefusal(reply []byte) bool {
	return e.healthMonitor.isolatedSince == 0 && (bytes.Equal(reply, replyUnreachableMajority) || bytes.Equal(reply, replyNoCurrentCopy))
}

// isFailedSameSitePeer reports whether p must stay watched, since a newly watched peer counts as live.
func (e *Engine) isFailedSameSitePeer(p *peer) bool {
	node := e.cluster.GetNode(p.id)
	return !p.isLive && node != nil && node.Site == e.site
}
