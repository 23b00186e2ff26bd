package workload

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/glob"
)

func TestLastOldValueIsThatOfSlowestSite(t *testing.T) {
	const siteCount, siteSpacing, visibilityDelay = 40, 6 * time.Millisecond, 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var siteIndexes []int
		for index := range siteCount {
			siteIndexes = append(siteIndexes, index)
		}
		var pollCount atomic.Int64
		startTime := time.Now()
		endedAt, err := WaitForLastOldValue(t.Context(), siteIndexes, func(siteIndex int) (bool, error) {
			pollCount.Add(1)
			if time.Since(startTime) < time.Duration(siteIndex*7%siteCount)*siteSpacing {
				return true, nil
			}
			time.Sleep(visibilityDelay - time.Since(startTime))
			return false, nil
		})
		require.NoError(t, err)
		expected := startTime.Add((siteCount - 1) * siteSpacing)
		require.WithinRange(t, endedAt, expected, expected.Add(2*freezePollInterval))
		require.Less(t, pollCount.Load(), int64(1000))
	})
}

func TestFailedPollLeavesLastOldValueUnknown(t *testing.T) {
	_, err := WaitForLastOldValue(t.Context(), []int{0, 1}, func(siteIndex int) (bool, error) {
		return false, [...]error{nil, errors.ErrUnsupported}[siteIndex]
	})
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestProbesFreezeFreshKeys(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 2, 1)
	writtenKeys := map[string]bool{}
	cluster.setIntercept(func(_ string, arguments []string) string {
		if key := arguments[1]; arguments[0] == "SET" && glob.Match([]byte("*:probe-*:freeze"), []byte(key)) {
			if writtenKeys[key] {
				t.Errorf("the probe writes %s, expected a fresh freeze flag", key)
			}
			writtenKeys[key] = true
		}
		return ""
	})
	options := cluster.newOptions()
	options.ReadRate, options.WriteRate, options.HotWriteRate, options.TimedFreezeRate = 300, 100, 0, 20
	for range 2 {
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, [2]uint64{8, 0}, [2]uint64{report.LastOldValue.Count, report.LastOldValue.FailureCount})
		require.Contains(t, report.FormatSummary(), "Last old value at any site: 8 freezes")
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	require.Greater(t, len(writtenKeys), 16)
}

func TestEvenProbeKeyPatternMatchesEverySecondProbe(t *testing.T) {
	for number := range cardID(20) {
		isMatch := func(card cardID) bool {
			return glob.Match([]byte(EvenProbeKeyPattern), card.getKey(freezeField).appendName(nil, 1))
		}
		require.Equal(t, number%2 == 0, isMatch(firstProbeCard+number))
		require.False(t, isMatch(number))
	}
}

func TestFreezeDelayIsMaximumOverProcesses(t *testing.T) {
	total := siteStatistics{FreezeDelays: []time.Duration{5, 1}}
	total.merge(&siteStatistics{FreezeDelays: []time.Duration{2, 3, unknownDelay}})
	require.Equal(t, []time.Duration{5, 3, unknownDelay}, total.FreezeDelays)
	require.Equal(t, uint64(1), summarizeFreezeDelays(total.FreezeDelays).FailureCount)
}
