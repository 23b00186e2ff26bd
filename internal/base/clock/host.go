package clock

import "time"

// HostClockPath is the PTP device through which a KVM guest reads its host's clock. Other PTP devices are unsuitable for a
// check at every read: those of network cards are slow or rate-limited, and Hyper-V's extrapolates from the guest's clock.
const HostClockPath = "/dev/ptp_kvm"

// minHostLead is how much further than slewing explains the host's clock must advance to prove a pause.
const minHostLead = int64(time.Millisecond)

// readHostTime returns zero if there is no host clock, or if it fails.
func (c *Clock) readHostTime() int64 {
	if c.hostClock == nil {
		return 0
	}
	hostTime, err := c.hostClock()
	if err != nil {
		c.hostFailureLog.Do(func() {
			c.logger.Warn("the host's clock is unreadable, so reads just after a pause of this machine may be stale", "error", err)
		})
		return 0
	}
	return hostTime
}

// hasHostPaused reports whether the guest's clocks have stopped since the anchor. hostTime is read before the sample of
// monotonicAge, and a.hostTime after a.sample, so that preemption cannot look like a pause.
func (a *anchor) hasHostPaused(hostTime, monotonicAge int64) bool {
	return hostTime != 0 && hostTime-a.hostTime > monotonicAge+monotonicAge/100*slewPercent+minHostLead
}

// PauseDetection names the pauses of the machine that a Clock notices without a message from another process.
type PauseDetection string

const (
	// DetectsNoPause means that only a suspend which the kernel reports is noticed.
	DetectsNoPause PauseDetection = "none"
	// DetectsMigrations means that the hypervisor reports live migrations and restores of snapshots.
	DetectsMigrations PauseDetection = "migrations"
	// DetectsAllPauses means that the host's clock is readable.
	DetectsAllPauses PauseDetection = "all"
)

// GetPauseDetection reads the host's clock, which may have failed since the start.
func (c *Clock) GetPauseDetection() PauseDetection {
	switch {
	case c.readHostTime() != 0:
		return DetectsAllPauses
	case c.hasDisruptionMarker:
		return DetectsMigrations
	}
	return DetectsNoPause
}
