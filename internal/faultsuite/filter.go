package faultsuite

import (
	"context"
	"time"

	"leasekv/internal/wan"
)

// buildFilter drops part of the traffic of the sites.
func buildFilter(filter wan.Filter) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		setFilter := func(filter wan.Filter) action {
			var steps []action
			for _, site := range sites {
				steps = append(steps, func(ctx context.Context) error { return r.cluster.SetFilter(ctx, site, filter) })
			}
			return runInOrder(steps...)
		}
		return fault{sites: sites, duration: duration, inject: setFilter(filter), repair: setFilter(wan.Filter{})}
	}
}
