package replica

import (
	"strconv"

	"leasekv/internal/core/lease"
)

// variant selects an alternative to rule R9 at link time, with -ldflags '-X leasekv/internal/replica.variant=NAME'. All
// nodes need the same one. None is the default, because each delays reads or doubles the traffic; see journal/postponed-visibility.md.
//
//   - 0: no postponement; an entry is shown on one voter's watermark.
//   - 1, 2: an entry is shown on that many promises, and skipped on those of all other voters and one more.
//   - two-sources: every holder follows two voters.
var variant string

// hasSmallShowQuorum also selects the earlier deadlines that its shorter lead needs.
var hasSmallShowQuorum = func() bool {
	quorum, err := strconv.Atoi(variant)
	if err == nil {
		lease.ShowQuorum, acknowledgementShare, releaseShare = max(quorum, 1), 0.75, 0.85+0.15*float64(max(quorum, 1))
	}
	return err == nil
}()
