package policy

import "time"

const (
	maxCallDelay = 4 * time.Millisecond
	// leadPerCallDelay keeps the waits of an entry's four hops to a quarter of the lead, which measures them in turn.
	leadPerCallDelay = 16
)

// GetMaxCallDelay returns the time for which a saturated shard may collect calls, given the longest lead that its node has
// measured, or zero. Between near sites those waits would otherwise be a fifth of a write's latency. A backlog lengthens
// the lead, and so the batches.
func GetMaxCallDelay(lead time.Duration) time.Duration {
	if lead == 0 {
		return maxCallDelay
	}
	return min(lead/leadPerCallDelay, maxCallDelay)
}
