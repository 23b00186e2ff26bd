package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestExcludedNodeAnswersAReadWhoseEntryArrivesInTime(t *testing.T) {
	var reply string
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 2), func(s *simulation) {
		s.waitUntilServing()
		s.addLinkFault(time.Hour, linkFault{delay: 2 * time.Second, isAffected: func(_, to *node, channel transport.Channel) bool {
			return to.id == 4 && channel != transport.LeaseChannel
		}})
		s.repeatWrites(1, 3*s.leasePeriod)
		s.requireExclusion(4, "network", true)
		key := string(s.slots[0].keys[0].name) + ":other"
		s.awaitReply(1, "SET", key, "new")
		reply = s.awaitReply(4, "GET", key)
	})
	require.Nil(t, result.Violation)
	assert.Equal(t, "$3\r\nnew\r\n", reply)
}
