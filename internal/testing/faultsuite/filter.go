package faultsuite

import (
	"context"
	"time"

	"github.com/leasekv/leasekv/internal/dev/wan"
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

// buildHalfOpen also drops UDP, as a TCP proxy does, so that all traffic depends on the replacement of the connections.
func buildHalfOpen(r *runner, sites []string, duration time.Duration) fault {
	f := buildFilter(wan.Filter{DropsUDP: true})(r, sites, duration)
	for _, site := range sites {
		f.inject = runInOrder(func(ctx context.Context) error { return r.cluster.MakeHalfOpen(ctx, site) }, f.inject)
	}
	f.waitForEffect = r.runOnSites(sites, r.waitForNode) // The sites must be ready again without UDP.
	return f
}
