package policy

import (
	"testing"
	"time"

	"leasekv/internal/clock"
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
		{"a small change is ignored", 540, 540, []int{285, 109, 264, 202, 225}},
		{"at most half of the period", 0, 1000, []int{900}},
	} {
		actual := defaultTiming.ChooseGrantDuration(buildDurations(test.current)[0], buildDurations(test.roundTrips...))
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

// The model cluster reports congestion one feedback delay after the proposal rate exceeds its capacity.
func TestAdmissionConvergesBelowCapacityAndRefusesTheExcess(t *testing.T) {
	const capacity, tick, feedbackTickCount = 8000, 50 * time.Millisecond, 6
	var admission Admission
	var queue []Ticket
	var proposedCounts []int
	now := clock.Instant(time.Hour)
	runTicks := func(tickCount, offeredRate int) (proposedRate, peakRate, refusedCount int) {
		for range tickCount {
			now = now.Add(tick)
			feedback := Feedback{Delay: feedbackTickCount * tick}
			if index := len(proposedCounts) - feedbackTickCount; index >= 0 {
				feedback.Utilization = 20 * float64(proposedCounts[index]) / capacity
			}
			if feedback.Utilization > 1 {
				feedback.Congestion = GeneralCongestion
			}
			admission.Update(now, feedback)
			for range offeredRate / 20 {
				if admission.IsFull(now, 1) {
					refusedCount++
				} else {
					queue = append(queue, admission.IssueTicket(2048))
				}
			}
			count := 0
			for ; count < len(queue) && admission.IsDue(now, queue[count]); count++ {
				proposedRate++
			}
			queue, proposedCounts, peakRate = queue[count:], append(proposedCounts, count), max(peakRate, 20*count)
		}
		return proposedRate * 20 / tickCount, peakRate, refusedCount
	}
	if _, _, refusedCount := runTicks(200, 4000); refusedCount > 0 || len(queue) > 0 {
		t.Errorf("at half of the capacity %d writes were refused and %d are queued", refusedCount, len(queue))
	}
	runTicks(100, 3*capacity)
	if rate, peakRate, refusedCount := runTicks(400, 3*capacity); rate < capacity*6/10 || peakRate > capacity*12/10 || refusedCount == 0 {
		t.Errorf("in overload the rate is %d with a peak of %d and %d refusals, expected just below %d", rate, peakRate, refusedCount, capacity)
	}
	runTicks(60, 1000)
	if _, _, refusedCount := runTicks(20, 1000); refusedCount > 0 || len(queue) > 0 {
		t.Errorf("3 s after the overload %d writes were refused and %d are queued", refusedCount, len(queue))
	}
}

func TestAdmissionKeepsSteadyLoadUnlessGeneralCongestionLasts(t *testing.T) {
	const writesPerStep, step = 50, 50 * time.Millisecond
	var admission Admission
	now := clock.Instant(time.Hour)
	runSteps := func(duration time.Duration, congestion Congestion) {
		for range duration / step {
			now = now.Add(step)
			for range writesPerStep {
				if !admission.IsFull(now, 1) {
					admission.IssueTicket(2048)
				}
			}
			admission.Update(now, Feedback{Congestion: congestion, Utilization: 0.3, Delay: 300 * time.Millisecond})
		}
	}
	const demand = writesPerStep * float64(time.Second/step)
	runSteps(30*time.Second, NoCongestion)
	if runSteps(time.Minute, PartialCongestion); admission.GetRate() < demand {
		t.Errorf("rate is %.0f after a minute with one congested voter, expected at least the steady %v", admission.GetRate(), demand)
	}
	if runSteps(time.Second, GeneralCongestion); admission.GetRate() < demand {
		t.Errorf("rate is %.0f after a second of congestion, expected at least the steady %v", admission.GetRate(), demand)
	}
	if runSteps(5*time.Second, GeneralCongestion); admission.GetRate() > demand/2 {
		t.Errorf("rate is %.0f after six seconds of congestion, expected at most %v", admission.GetRate(), demand/2)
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
		for ; sentBytes < offeredBytes && window.HasRoom(maxSize); sentBytes += 1e5 {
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

func TestOriginWindowIsMaxMinFair(t *testing.T) {
	var admission Admission
	if window := admission.GetWindow([]Ticket{9000, 20, 80, 400}); window != (minRate-100)/2 {
		t.Errorf("the window is %v, expected half of what the two small demands leave of %d", window, minRate)
	}
}

// runRounds gives the controller rounds of half a second, in which the demand uses as much of the rate as it can.
func runRounds(c *rateController, roundCount int, demand float64, congestion Congestion) {
	const delay = 500 * time.Millisecond
	for range roundCount {
		total := c.own.total + min(demand, c.GetRate())*delay.Seconds()
		c.updateRate(c.roundStartedAt.Add(delay), Feedback{Congestion: congestion, Utilization: 0.3, Delay: delay}, total, demand > c.GetRate())
	}
}

func TestOneCongestedRoundDoesNotSlowGrowth(t *testing.T) {
	var c rateController
	runRounds(&c, 6, 1e6, NoCongestion)
	previousRate := c.GetRate()
	runRounds(&c, 1, 1e6, GeneralCongestion)
	if runRounds(&c, 4, 1e6, NoCongestion); c.GetRate() < 1.3*previousRate {
		t.Errorf("rate is %.0f two seconds after one congested round, expected over 1.3 times %.0f", c.GetRate(), previousRate)
	}
}

func TestRateReturnsToFirstDecreaseAfterQueuesDrain(t *testing.T) {
	var c rateController
	runRounds(&c, 10, 1e6, NoCongestion)
	runRounds(&c, 1, 1e6, GeneralCongestion)
	expectedRate := c.GetRate()
	if runRounds(&c, 3, 1e6, GeneralCongestion); c.GetRate() > 0.7*expectedRate {
		t.Fatalf("rate is %.0f after further congestion, expected under 70%% of %.0f", c.GetRate(), expectedRate)
	}
	if runRounds(&c, 4, 1e6, NoCongestion); c.GetRate() < expectedRate || c.GetRate() > 1.1*expectedRate {
		t.Errorf("rate is %.0f two seconds after the congestion, expected about %.0f", c.GetRate(), expectedRate)
	}
}
