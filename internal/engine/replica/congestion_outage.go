package replica

import "time"

// detectWriteOutage takes the time for which this process did not run. While it is paused or has no majority, its writes wait
// however few they are. Admission must not take that delay for a queue, or it refuses writes for seconds after the outage.
// A shorter interruption is not excused, because an overload causes those too.
func (e *Engine) detectWriteOutage(stall time.Duration) {
	isolatedSince, minDuration := e.healthMonitor.isolatedSince, e.timing.Period/2
	if stall > minDuration || isolatedSince != 0 && e.clock.now.Sub(isolatedSince) > minDuration {
		e.congestionMonitor.lastWriteOutageAt = e.clock.now
		e.leadership.admission.RecordOutage(e.clock.now)
	}
}
