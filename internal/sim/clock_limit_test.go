package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
	"leasekv/internal/transport"
)

// findViolation returns the violation of script, which must be nil or of expectedKind. Node 1 leads, and node 4 is no voter.
func findViolation(t *testing.T, expectedKind string, adjustSettings func(*settings), script func(*simulation)) *Violation {
	chosen := getScenarioSettings(3, 2)
	adjustSettings(&chosen)
	violation := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		script(s)
	}).Violation
	if violation != nil {
		require.Equal(t, expectedKind, violation.Kind, violation)
	}
	return violation
}

func requireNoViolation(t *testing.T, adjustSettings func(*settings), script func(*simulation)) {
	require.Nil(t, findViolation(t, "", adjustSettings, script))
}

func TestReadRightAfterUnreportedMachinePause(t *testing.T) {
	violation := findViolation(t, "stale-read", useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true // Only the read is checked, and not the interval.
		s.pauseMachine(4, 3*time.Second, func() {
			s.isolateNode(4)
			s.runTemplate(1, "SET key id")
		})
		s.enableProbes(4)
	})
	assert.Nil(knownissue.ExpectFailure(t, "stale-read-after-machine-pause"), violation)
}

func TestWrongClockBehindAsymmetricPath(t *testing.T) {
	violation := findViolation(t, "stale-read", useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		s.addLinkFault(time.Hour, linkFault{delay: 60 * time.Millisecond, isAffected: func(_, to *node, _ transport.Channel) bool { return to.id == 4 }})
		s.restartWithSourceError(4, -30*time.Millisecond)
		s.waitUntilServing()
		s.repeatWrites(1, 3*time.Second)
	})
	assert.Nil(knownissue.ExpectFailure(t, "undetectable-clock-error"), violation)
}

func TestTimeToLiveOfUnscheduledWrite(t *testing.T) {
	violation := findViolation(t, "early-expiry", useUnscheduledKeys, func(s *simulation) { s.requireFullTimeToLive(0) })
	assert.Nil(knownissue.ExpectFailure(t, "ttl-counts-from-proposal"), violation)
}
