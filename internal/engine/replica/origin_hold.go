package replica

// A write that is abandoned or refused fails at a node that may have no fault, so these functions hold it until the
// liveness of the peers that it needs is known.

func (r *replica) holdWrite(op *operation) {
	r.heldWrites = append(r.heldWrites, op)
	r.scheduleTick()
}

// isSuspected reports whether p has timed out so recently that a short stall or a retransmission would explain it.
// Elections and reads avoid p at once, since a false positive costs them no failure.
func (e *Engine) isSuspected(p *peer) bool {
	return !p.isLive && e.clock.now.Sub(p.stableSince) < e.timing.GetMaxRoundTrip()
}

func (e *Engine) hasFailed(p *peer) bool { return !p.isLive && !e.isSuspected(p) }

// mayRegainMajority reports whether the live voters are a majority only together with the suspected ones.
func (r *replica) mayRegainMajority() bool {
	e, voters := r.engine, r.getVoters()
	isCounted := func(p *peer) bool { return p == nil || p.holderStream == nil || !e.hasFailed(p) }
	return !e.isQuorum(voters, mayBeLive) && e.isQuorum(voters, isCounted)
}

// holdUntilEcho holds a write until target answers a lease request, which is sent at once. A client turns to this
// node as soon as its connection to target closes, long before target times out, and a write that was forwarded
// meanwhile would end as UNCERTAIN.
func (op *operation) holdUntilEcho(target *peer) {
	r, e := op.replica, op.replica.engine
	r.holdWrite(op)
	target.echoWaiters = append(target.echoWaiters, r)
	e.watchPeer(target.id).holderStream.needsRenewal = true
	e.requestFlush()
}

// notifyEchoWaiters routes the writes of holdUntilEcho again, after any reply: echoes are truncated to milliseconds, so
// a write may need another request. Without a reply, the ticks route them.
func (p *peer) notifyEchoWaiters() {
	waiters := p.echoWaiters
	p.echoWaiters = nil
	for _, r := range waiters {
		r.routeHeldWrites()
	}
}
