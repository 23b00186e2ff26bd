package sim

import (
	"testing"
	"time"
)

// Until its first exchange with the new voter, a holder has a lease of the old one and no quorum estimate of the time.
func TestKeyExpiresOnTimeDuringMoveOfSoleVoter(t *testing.T) {
	t.Parallel()
	for _, hasSource := range []bool{true, false} {
		requireNoViolation(t, func(chosen *settings) { useSites(1, 2)(chosen); useScheduledWrites(chosen) }, func(s *simulation) {
			s.getNode(3).unboundedUntil = chooseValue(hasSource, 0, time.Hour)
			s.runTemplate(1, "SET key id EX seconds")
			s.runFor(s.leasePeriod / 10)
			writes := s.slots[0].keys[0].listWrites()
			s.runFor(getDeadline(writes[len(writes)-1]) - s.now - 10*time.Millisecond)
			s.assignVoterRoles(2)
			var reads []*operation
			for range 8 {
				s.runFor(30 * time.Millisecond)
				reads = append(reads, s.startTemplate(3, "GET key"))
			}
			for _, read := range reads {
				s.requireReply(read, nullReply)
			}
		})
	}
}
