package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestForwardedReadIsAnsweredOnceTheLeaseReturns(t *testing.T) {
	var reply string
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.waitUntilServing()
		s.stallMessages(3*time.Second, nodeIDs{4}, allNodes, transport.RequestChannel)
		s.pauseProcess(s.getNode(4).process, 450*time.Millisecond)
		pending := s.submitRequest(4, s.parseSlotCommand("GET"), command.UnpipelinedPriority)
		s.runFor(time.Second)
		reply = *pending
	})
	require.Nil(t, result.Violation)
	require.Equal(t, "$-1\r\n", reply)
}
