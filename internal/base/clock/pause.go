package clock

import "time"

// timestampError covers the rounding of the instants in lease messages to milliseconds.
const timestampError = 2 * time.Millisecond

// PauseDetector compares the local elapsed clock with that of one voter process. It reveals a pause in which the
// local clocks stood still, if that was longer than the round trip. The zero value has no reference yet.
type PauseDetector struct {
	// The voter's clock was at most voterTime when the local one was at localTime.
	localTime, voterTime Instant
}

// CheckReply reports whether the voter's clock has advanced further than any delay and MaxDrift explain. The voter sent
// the reply at its time sentAt, after it had received the request of the local time echoAt.
func (d *PauseDetector) CheckReply(now *Reading, echoAt, sentAt Instant) (hasPaused bool) {
	hasReference := d.HasReference(now)
	if hasReference && !d.IsTimeExplained(now, sentAt) {
		return true
	}
	if !hasReference || echoAt > d.localTime && sentAt < d.getMaxVoterTime(echoAt) {
		d.localTime, d.voterTime = echoAt, sentAt
	}
	return false
}

// IsTimeExplained reports whether the earlier replies show that the other clock can have reached sentAt without a local pause.
func (d *PauseDetector) IsTimeExplained(now *Reading, sentAt Instant) bool {
	return d.HasReference(now) && sentAt <= d.getMaxVoterTime(now.Elapsed).Add(timestampError)
}

// HasReference reports whether the next reply can reveal a pause.
func (d *PauseDetector) HasReference(now *Reading) bool { return d.localTime > now.ResumedAt }

func (d *PauseDetector) getMaxVoterTime(localTime Instant) Instant {
	age := localTime.Sub(d.localTime)
	return d.voterTime.Add(age + 2*causalTolerance.getMaxError(age))
}

// Sample is what a node tells a client about its elapsed clock.
type Sample struct {
	// ResumedAt is the last pause that has ended all earlier leases and estimates, or zero.
	Elapsed, ResumedAt Instant
	// PauseDetectedAt is when any part of the node last learned of a pause, or zero.
	PauseDetectedAt Instant
	// RecoveryDuration is the time after any other pause by which the earlier leases and estimates have been replaced.
	RecoveryDuration time.Duration
}

// ReadSample returns a Sample whose ResumedAt covers only the pauses that the machine has reported.
func (c *Clock) ReadSample() Sample {
	reading := c.Read()
	return Sample{Elapsed: reading.Elapsed, ResumedAt: reading.ResumedAt, RecoveryDuration: max(time.Duration(c.disruptionMargin.Load()), 2*sampleWindow)}
}
