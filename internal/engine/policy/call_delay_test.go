package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallDelayFollowsShortLead(t *testing.T) {
	for lead, expected := range map[time.Duration]time.Duration{
		0: maxCallDelay, 8 * time.Millisecond: 500 * time.Microsecond, 64 * time.Millisecond: maxCallDelay, time.Second: maxCallDelay,
	} {
		require.Equal(t, expected, GetMaxCallDelay(lead), "lead %v", lead)
	}
}
