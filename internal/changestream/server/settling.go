package server

import (
	"cmp"

	"github.com/leasekv/leasekv/internal/changestream"
)

// settler finds the times at which a range is settled: no later entry can renew a deadline up to them.
type settler struct {
	// candidateTime stays until it is settled, because a range whose keys expire continuously is never settled at the present.
	settledTime, candidateTime changestream.Time
}

// limitProvenTime returns the latest settled time up to that of a proof that holds. It is 1 if none is known, and
// zero if the store cannot be read, which makes the reader turn to another node.
func (s *settler) limitProvenTime(proof Proof) changestream.Time {
	s.candidateTime = cmp.Or(s.candidateTime, proof.completeTime)
	isUnsettled, err := proof.HasUnsealedExpiration(int64(s.candidateTime))
	if err != nil {
		return 0
	}
	if _, isStored := proof.GetState(); isStored && !isUnsettled {
		s.settledTime, s.candidateTime = s.candidateTime, 0
	}
	return max(s.settledTime, 1)
}
