package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// The voters are 300 ms apart, and the leader's own clients send the burst and the renewal (rule R10).
func TestRenewalAfterBurstAtLeaderFindsItsKey(t *testing.T) {
	t.Parallel()
	marker := knownissue.ExpectFailure(t, "renewal-after-burst-at-leader")
	for margin := 1100 * time.Millisecond; margin <= 1300*time.Millisecond; margin += 100 * time.Millisecond {
		chosen := getScenarioSettings(3, 0)
		useScheduledWrites(&chosen)
		chosen.minLatency, chosen.maxLatency = 150*time.Millisecond, 150*time.Millisecond
		var reply *string
		violation := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.runUntil(func() bool { return isLeader(s.getNode(1)) })
			s.runFor(8 * time.Second)
			submitCommand := func(arguments ...string) *string {
				var encoded [][]byte
				for _, argument := range arguments {
					encoded = append(encoded, []byte(argument))
				}
				request, err := command.Parse(2, encoded)
				s.requireNoError(err)
				return s.submitRequest(1, request, command.UnpipelinedPriority)
			}
			startedAt := s.now
			submitCommand("SET", "lock", "owner", "PXAT", fmt.Sprint((wallEpoch+int64(startedAt+5*time.Second))/int64(time.Millisecond)))
			s.runFor(3650 * time.Millisecond)
			for index := range 400 {
				submitCommand("SET", fmt.Sprint("{limit}:", index), string(bytes.Repeat([]byte("x"), 2000)))
			}
			s.runFor(startedAt + 5*time.Second - margin - s.now)
			reply = submitCommand("SET", "lock", "owner", "IFEQ", "owner", "PX", "60000")
			s.runFor(answerTimeout)
		}).Violation
		assert.Nil(t, violation)
		assert.NotEqual(marker, "$-1\r\n", *reply, "margin %v", margin)
	}
}
