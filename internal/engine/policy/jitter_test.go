package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestOnlyRecurringJitterExtendsGrants(t *testing.T) {
	var jitter Jitter
	var extension GrantExtension
	now, interval := clock.Instant(time.Hour), defaultTiming.GetRenewalInterval()
	// runSeconds delays the first reply of each second, and returns the longest extension.
	runSeconds := func(seconds int, delay time.Duration) (maxSlack time.Duration) {
		for range seconds {
			jitter.AddSample(now, delay, defaultTiming)
			for range ticksPerSecond {
				now = now.Add(interval)
				extension.AddSample(now, interval, jitter.GetEstimate(now), defaultTiming)
				maxSlack = max(maxSlack, extension.GetExtraSlack(defaultTiming))
			}
		}
		return maxSlack
	}
	assert.Zero(t, runSeconds(20, 150*time.Millisecond), "the ordinary slack covers this delay")
	assert.Zero(t, runSeconds(1, time.Minute)+runSeconds(20, 0), "one outage")
	assert.Equal(t, 400*time.Millisecond, runSeconds(8, 300*time.Millisecond))
	runSeconds(6, 0)
	assert.Zero(t, runSeconds(1, 0), "the stalls have ended")
}
