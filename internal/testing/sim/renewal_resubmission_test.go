package sim

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestResubmittedRenewalCountsFromItsFirstArrival(t *testing.T) {
	t.Parallel()
	const age = 2500 * time.Millisecond
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		origin := s.getNode(1)
		s.submitCommands(origin, command.PipelinedPriority, 2, "SET expired-%d 1 PX 4000")
		s.submitCommands(origin, command.PipelinedPriority, 1, "SET unexpired 1 PX 60000")
		s.runFor(2800 * time.Millisecond)
		s.cutOffLeader(1200 * time.Millisecond)
		s.runFor(age)
		expectedReplies := map[string]string{"PERSIST expired-3600": command.ExpiryRefusal, "SET expired-3601 2": "+OK\r\n", "PERSIST unexpired": formatInteger(1), "SET absent 1 NX": "+OK\r\n"}
		replies := map[string]string{}
		for _, text := range slices.Sorted(maps.Keys(expectedReplies)) {
			request, err := command.Parse(2, bytes.Fields([]byte(text)))
			s.requireNoError(err)
			request.Priority, request.Age = command.BulkPriority, age
			origin.process.callEngine(localSource, func() {
				origin.process.engine.Submit(request, func(reply []byte, _ bool) { replies[text] = string(reply) })
			})
		}
		s.runFor(answerTimeout)
		assert.Equal(t, expectedReplies, replies)
	})
}
