package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

func TestShortStallExcusesLittleOfAnEarlierSilence(t *testing.T) {
	const lastReplyAt, stall = clock.Instant(time.Hour), 20 * time.Millisecond
	e, p := &Engine{timing: policy.Timing{Period: 2 * time.Second}}, &peer{lastReplyAt: lastReplyAt}
	p.roundTrip.AddSample(lastReplyAt, 300*time.Millisecond)
	e.clock.now = lastReplyAt.Add(400 * time.Millisecond)
	e.excuseStall(p, stall)
	assert.Equal(t, 2*stall+e.timing.GetRenewalInterval(), p.getSilenceStart().Sub(lastReplyAt))
}
