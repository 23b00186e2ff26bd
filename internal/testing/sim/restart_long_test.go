//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRestartOfVotersThatRecoveryRoundsSaturate(t *testing.T) {
	t.Parallel()
	require.Nil(t, restartSaturatedVoters(*firstSeed, time.Second).Violation)
	require.Nil(t, restartSaturatedVoters(*firstSeed, 4*time.Second).Violation)
}

func TestReadsSucceedBesideSaturatedVoters(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		reads := startOpenLoad(s, s.nodes[s.voterSiteCount:], 200, 0)
		startOpenLoad(s, s.nodes[s.voterSiteCount:], 200, 100)
		for _, n := range s.nodes[:s.voterSiteCount] {
			n.cpuCosts = cpuCosts{perCall: 5 * time.Millisecond}
		}
		s.runFor(3 * answerTimeout)
		assert.Zero(t, reads.failureCount)
	})
}
