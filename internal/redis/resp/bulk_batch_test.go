package resp

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// requireKeyCounts completes the next submissions, which must have those numbers of keys.
func (s *testSite) requireKeyCounts(t *testing.T, expected ...int) {
	t.Helper()
	var actual []int
	held := s.takeRequests(t, len(expected))
	for _, next := range held {
		actual = append(actual, len(next.request.Keys))
	}
	require.Equal(t, expected, actual)
	s.completeRequests(held...)
}

func TestConsecutiveBulkWritesOfOneSlotFormBatch(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialInBulkMode(t)
	client.runScript("SET {a}text x => +OK")
	site.holdRequests()
	client.sendCommands("SET {a}1 1", "INCR {a}text", "MSET {a}2 2 {a}3 3", "SET b 1", "SET {a}4 4", "PING", "SET {a}5 5", "ONCE {a}id 60 INCR {a}6", "SET {a}7 7")
	site.requireKeyCounts(t, 4, 1, 1, 1, 2, 1)
	client.expectReplies("+OK", "-ERR...", "+OK", "+OK", "+OK", "+PONG", "+OK", ":1", "+OK")

	client.sendCommands(formatCommands("SET {a}%d 1", maxBatchLength+2)...)
	site.requireKeyCounts(t, maxBatchLength, 2)
	client.expectReplies(slices.Repeat([]string{"+OK"}, maxBatchLength+2)...)

	client.sendCommands(formatCommands("SET {a}%d "+strings.Repeat("v", maxBatchSize/2), 2)...)
	site.requireKeyCounts(t, 1, 1)
}

func TestOrdinaryWritesFormNoBatch(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	site.dialServer(t, 0).sendCommands("SET {a}1 1", "SET {a}2 2")
	site.requireKeyCounts(t, 1, 1)
}

func TestRejectedBatchFailsOnlyItsRejectedWrite(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialInBulkMode(t)
	site.holdRequests()
	client.sendCommands("SET {a}new 1", "DEL {a}old")
	site.refuseRequests(t, 1, command.EncodeTryAgain("overloaded"))
	for range 2 { // The batch, and then its first write.
		site.refuseRequests(t, 1, []byte("-OOM test\r\n"))
	}
	site.requireKeyCounts(t, 1)
	client.expectReplies("-OOM test", ":0")
}

func TestBatchIsSubmittedBeforeBackpressure(t *testing.T) {
	client := startSite(t, Options{AnswerTimeout: testTimeout, MaxPipelineDepth: 4}).dialInBulkMode(t)
	client.sendCommands(formatCommands("SET {a}%d 1", 20)...)
	client.expectReplies(slices.Repeat([]string{"+OK"}, 20)...)
}
