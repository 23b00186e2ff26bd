package node

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuotaUsageCountsFractionalCPUs(t *testing.T) {
	for cpuCount, expected := range map[float64]float64{0.1: 1, 0.25: 0.8, 0.5: 0.4, math.Inf(1): 0} {
		meter, start := quotaMeter{cpuCount: cpuCount}, time.Now()
		meter.measureUsage(start, 7)
		require.InDelta(t, expected, meter.measureUsage(start.Add(2*time.Second), 7.4), 1e-6)
		require.InDelta(t, expected, meter.measureUsage(start.Add(2001*time.Millisecond), 7.5), 1e-6, "a short window")
	}
}
