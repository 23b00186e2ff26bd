package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestLeadFollowsTheHighestReport(t *testing.T) {
	for name, test := range map[string]struct {
		leadsMs        []int
		coversExpiry   bool
		expectedLeadMs int
	}{
		"highest report":         {[]int{350, 450}, false, 446},
		"minimum":                {[]int{100, 100}, false, 396},
		"half have not measured": {[]int{350, 0}, false, 476},
		"limit":                  {[]int{1500}, false, 996},
		"expiry":                 {[]int{350}, true, 1076},
	} {
		var reports LeadReports
		for _, leadMs := range test.leadsMs {
			reports.AddHolder(time.Duration(leadMs)*time.Millisecond, 700*time.Millisecond)
		}
		var scheduler VisibilityScheduler
		scheduler.UpdateLead(reports, LeadInputs{
			MaxHolderRoundTrip: 300 * time.Millisecond, MaxVoterRoundTrip: 200 * time.Millisecond, FlushInterval: 10 * time.Millisecond,
			MaxAnswerableLead: 1900 * time.Millisecond, CoversExpiry: test.coversExpiry,
		}, Timing{Period: 2 * time.Second})
		require.Equal(t, time.Duration(test.expectedLeadMs)*time.Millisecond, scheduler.GetLead(), name)
	}
}

func TestBatchOpensAtTheLastFlushOfItsStep(t *testing.T) {
	scheduler := VisibilityScheduler{lead: 10 * MaxVisibilityGrid, grid: MaxVisibilityGrid}
	openBatch := func(elapsed time.Duration, hasWaitingWrites bool) bool {
		return scheduler.OpenBatch(clock.Instant(elapsed), clock.Interval{Earliest: int64(elapsed), Latest: int64(elapsed)}, 10*time.Millisecond, hasWaitingWrites)
	}
	require.False(t, openBatch(10*time.Millisecond, false))
	require.True(t, openBatch(40*time.Millisecond, true))
	require.False(t, openBatch(50*time.Millisecond, false))
	require.True(t, openBatch(100*time.Millisecond, true), "the flush is too late for the step that ends at 96 ms")
}
