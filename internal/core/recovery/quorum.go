package recovery

import "github.com/leasekv/leasekv/internal/core/rangelog"

// GetLogQuorum returns how many of voterCount logs must answer while a voter is silent: 4 of 5, or 3 of 3. They share two
// voters with every majority, so one of them has each committed entry even if another was restored undetectably.
func GetLogQuorum(voterCount int) int {
	return min(voterCount-rangelog.GetMajority(voterCount)+2, voterCount)
}
