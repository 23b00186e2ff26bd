package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestMessagePacerFollowsMostVoters(t *testing.T) {
	timing := Timing{Period: 2 * time.Second}
	var pacer MessagePacer
	var backlog time.Duration
	addSamples := func(duration time.Duration, queueDelays ...time.Duration) time.Duration {
		for range duration / timing.GetRenewalInterval() {
			pacer.AddSample(queueDelays, backlog, 5, timing)
		}
		return pacer.GetInterval()
	}
	assert.Zero(t, addSamples(time.Second, time.Second, time.Second), "two of five voters are saturated")
	assert.InEpsilon(t, 80*time.Millisecond, addSamples(time.Second, time.Second, 80*time.Millisecond, time.Second), 0.01)
	assert.InEpsilon(t, 200*time.Millisecond, addSamples(time.Second, time.Second, time.Second, time.Second), 0.01)
	assert.Greater(t, addSamples(time.Second, 0, 0, 0), 150*time.Millisecond, "the queues have drained, but the voters are saturated")
	assert.Less(t, addSamples(3*time.Second), 10*time.Millisecond)
	backlog = time.Second
	assert.Less(t, addSamples(time.Second, 0), 10*time.Millisecond, "one voter is starved")
	assert.InEpsilon(t, 75*time.Millisecond, addSamples(time.Second, 0, 0, 0), 0.01, "lease requests pass the backlog")
}
