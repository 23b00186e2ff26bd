package faultsuite

import (
	"context"
	"time"
)

// slowDurationFactor lengthens these faults, since the cluster reacts only to the second or third pause.
const slowDurationFactor = 3

var (
	buildStutter    = buildRepeatedPauses(300*time.Millisecond, 700*time.Millisecond)
	buildStarvation = buildRepeatedPauses(90*time.Millisecond, 10*time.Millisecond)
)

// buildRepeatedPauses gives each node its own phase.
func buildRepeatedPauses(pauseDuration, meanRunDuration time.Duration) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		return fault{sites: sites, isSuspended: true, repair: runInOrder(), inject: r.runOnSites(sites, func(ctx context.Context, name string) error {
			ctx, cancel := context.WithTimeout(ctx, slowDurationFactor*duration)
			defer cancel()
			return r.cluster.RepeatPauses(ctx, name, pauseDuration, meanRunDuration)
		})}
	}
}
