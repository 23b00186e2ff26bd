package stalltest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Fatalf(string, ...any) { r.hasFailed = true }

func TestOnlyAFailureAfterAStallIsRepeated(t *testing.T) {
	for name, testCase := range map[string]struct {
		stall, laterStall                  time.Duration
		failureCount, expectedAttemptCount int
		expectedFailure                    bool
	}{
		"no failure":              {time.Second, 0, 0, 1, false},
		"failure without a stall": {maxStall - 1, 0, 1, 1, true},
		"stall after the failure": {0, time.Second, 1, 1, true},
		"failure after a stall":   {maxStall, 0, 2, 3, false},
		"permanent failure":       {time.Second, 0, 100, maxAttemptCount, true},
	} {
		test, attemptCount, cleanupCount := &recordingTest{TB: t}, 0, 0
		var stall time.Duration
		runAttempts(test, func(t testing.TB) {
			attemptCount, stall = attemptCount+1, testCase.stall
			isFailing := attemptCount <= testCase.failureCount
			t.Cleanup(func() {
				cleanupCount, stall = cleanupCount+1, stall+testCase.laterStall
				require.False(t, isFailing)
			})
			require.False(t, isFailing)
		}, func(context.Context) func() time.Duration { return func() time.Duration { return stall } })
		require.Equal(t, testCase.expectedFailure, test.hasFailed, name)
		require.Equal(t, []int{testCase.expectedAttemptCount, testCase.expectedAttemptCount}, []int{attemptCount, cleanupCount}, name)
	}
}

func TestMeterCountsOnlyTimeWithoutSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stopSamples := context.WithCancel(t.Context())
		getStall := startStallMeter(ctx)
		time.Sleep(time.Minute)
		require.Zero(t, getStall())
		stopSamples()
		time.Sleep(time.Second)
		require.Equal(t, time.Second-sampleInterval, getStall())
	})
}
