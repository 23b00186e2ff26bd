package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

// A fault can delay a renewal until its key is sealed. The reply must then wait for the deadline (rule R10).
func TestDelayedRenewalFindsNoKeyOnlyAfterTheDeadline(t *testing.T) {
	t.Parallel()
	const faultDuration = 1200 * time.Millisecond
	for name, test := range map[string]struct {
		origin      topology.NodeID
		injectFault func(*simulation)
	}{
		"leader is cut off":  {1, func(s *simulation) { s.cutOffLeader(faultDuration) }},
		"request is stalled": {4, func(s *simulation) { s.stallMessages(faultDuration, nodeIDs{4}, allNodes, transport.RequestChannel) }},
	} {
		replyCounts := map[string]int{}
		for margin := 1100 * time.Millisecond; margin < 2400*time.Millisecond; margin += 100 * time.Millisecond {
			requireNoViolation(t, useScheduledWrites, func(s *simulation) {
				deadline := s.setExpiringKey()
				s.runFor(deadline - s.now - margin)
				test.injectFault(s)
				renewal := s.startTemplate(test.origin, "PERSIST key")
				s.runUntil(func() bool { return renewal.outcome != pending })
				if replyCounts[renewal.reply]++; renewal.reply == formatInteger(0) && renewal.returnedAt < deadline {
					s.failf("early-expiry", "%v precedes the deadline %v", renewal, deadline)
				}
			})
		}
		require.Positive(t, replyCounts[formatInteger(0)], name)
		require.Positive(t, replyCounts[formatInteger(1)], name)
	}
}

func (s *simulation) cutOffLeader(duration time.Duration) {
	s.addLinkFault(duration, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == 1 || to.id == 1 }})
}

func TestRenewalAtLeaderThatIsCutOffFindsItsKey(t *testing.T) {
	t.Parallel()
	var renewal *operation
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.runFor(s.setExpiringKey() - s.now - 1100*time.Millisecond)
		s.cutOffLeader(1200 * time.Millisecond)
		renewal = s.startTemplate(1, "PERSIST key")
		s.runUntil(func() bool { return renewal.outcome != pending })
	})
	assert.NotEqual(knownissue.ExpectFailure(t, "renewal-at-failed-leader"), formatInteger(0), renewal.reply)
}
