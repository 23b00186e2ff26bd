package replica

// replaceUnusableLeasePeriod returns a restored voter to the longer lease period of its file, if every voter answers it, one
// too late for the restored period, and no holder has had a lease since the start. It stays within Confirmed (rule R11).
func (e *Engine) replaceUnusableLeasePeriod() {
	period := min(e.options.LeasePeriod, e.settings.LeasePeriods.Confirmed)
	if !e.options.IsLogCopied || e.maintenance.hasSeenLease || period <= e.timing.Period || e.self.subscribedRangeCount == 0 {
		return
	}
	var hasDistantVoter, hasSilentVoter bool
	for _, p := range e.peerList {
		e.maintenance.hasSeenLease = e.maintenance.hasSeenLease || p.voterStream != nil && p.voterStream.hasLease
		if p.subscribedRangeCount > 0 && p != e.self {
			hasSilentVoter = hasSilentVoter || p.voterStream == nil || e.clock.now.Sub(p.lastReplyAt) > period/4
			hasDistantVoter = hasDistantVoter || p.roundTrip.GetEstimate() > e.timing.GetMaxRoundTrip()
		}
	}
	if e.maintenance.hasSeenLease || hasSilentVoter || !hasDistantVoter || e.clock.now.Sub(e.startedAt) < 2*period {
		return
	}
	e.logger.Warn("the restored lease_period is below four round trips, and is replaced", "restored", e.timing.Period, "lease_period", period)
	next := *e.settings
	// The current time would let the restored users override later ones.
	next.Timestamp += uint64(period.Milliseconds())
	next.LeasePeriods.Current = period
	e.SetSettings(&next)
}
