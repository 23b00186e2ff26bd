package policy

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

var defaultTiming = Timing{Period: 2 * time.Second}

func buildDurations(milliseconds ...int) (durations []time.Duration) {
	for _, value := range milliseconds {
		durations = append(durations, time.Duration(value)*time.Millisecond)
	}
	return durations
}

func TestChooseGrantDuration(t *testing.T) {
	for _, test := range []struct {
		name              string
		current, expected int
		roundTrips        []int
	}{
		{"fourth nearest voter plus slack", 0, 514, []int{285, 109, 264, 202, 225}},
		{"one far voter", 0, 450, []int{20, 20, 20, 20, 300}},
		{"the farther of two voters", 250, 400, []int{0, 150}},
		{"a small change is ignored", 540, 540, []int{285, 109, 264, 202, 225}},
		{"at most half of the period", 0, 1000, []int{900}},
	} {
		actual := defaultTiming.ChooseGrantDuration(buildDurations(test.current)[0], buildDurations(test.roundTrips...), 0)
		if actual != buildDurations(test.expected)[0] {
			t.Errorf("%s: duration is %v, expected %d ms", test.name, actual, test.expected)
		}
	}
}

func TestLeadIgnoresOneStallAndFollowsLastingDelay(t *testing.T) {
	var lead Lead
	proposedAt := int64(time.Hour)
	for _, step := range []struct{ bucketCount, delay, expected int }{
		{2, 400, 0}, {10, 400, 400}, {1, 1100, 400}, {10, 400, 400}, {3, 1100, 420}, {9, 400, 400}, {30, 600, 600}, {9, 300, 300},
	} {
		for range step.bucketCount {
			proposedAt += int64(leadBucketWidth)
			lead.AddSample(proposedAt, buildDurations(step.delay)[0])
		}
		if actual := lead.GetEstimate(); actual != buildDurations(step.expected)[0] {
			t.Fatalf("after %d buckets at %d ms the lead is %v, expected %d ms", step.bucketCount, step.delay, actual, step.expected)
		}
	}
}

func TestRoundTripIsStableOnlyAfterConnectionSetup(t *testing.T) {
	var roundTrip RoundTrip
	// Requests that were queued during the handshake are answered together.
	for index, sample := range buildDurations(450, 400, 350, 300, 250, 200, 201, 203, 200) {
		if roundTrip.IsStable() {
			t.Fatalf("the estimate is stable at %v, before sample %d", roundTrip.GetEstimate(), index)
		}
		roundTrip.AddSample(clock.Instant(time.Hour), sample)
	}
	if !roundTrip.IsStable() || roundTrip.GetEstimate() != 200*time.Millisecond {
		t.Errorf("the estimate is %v, expected a stable 200ms", roundTrip.GetEstimate())
	}
}

func TestFlowWindowFollowsRateAndSurvivesPause(t *testing.T) {
	const roundTrip, bytesPerRound, maxSize = 300 * time.Millisecond, 18e6, 60 << 20
	var window FlowWindow
	now := clock.Instant(time.Hour)
	runRound := func(offeredBytes uint64, duration time.Duration) (sentBytes uint64) {
		for ; sentBytes < offeredBytes && window.HasCapacity(maxSize); sentBytes += 1e5 {
			window.SentBytes += 1e5
		}
		now = now.Add(duration)
		window.ConfirmBytes(now, window.SentBytes, roundTrip)
		return sentBytes
	}
	for range 4 {
		runRound(bytesPerRound, roundTrip)
	}
	if sentBytes := runRound(bytesPerRound, 2*time.Second); sentBytes != bytesPerRound {
		t.Errorf("%d bytes were sent in a round at 60 MB/s, expected %v", sentBytes, bytesPerRound)
	}
	if sentBytes := runRound(1e9, roundTrip); sentBytes < 2*bytesPerRound || sentBytes > maxSize {
		t.Errorf("%d bytes were sent in the round after a pause, expected from twice %v to %d", sentBytes, bytesPerRound, maxSize)
	}
}
