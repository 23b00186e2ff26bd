package resp

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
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
	site.refuseRequests(t, 1, []byte("-OOM test\r\n"))
	held := site.takeRequests(t, 2)
	held[0].done([]byte("-OOM test\r\n"), false)
	site.completeRequests(held[1])
	client.expectReplies("-OOM test", ":0")
}

// One write after another would exceed the timeout: 64 of them take half a minute across a WAN.
func TestWritesOfRejectedBatchRunConcurrently(t *testing.T) {
	for _, rejection := range []string{"-OOM test\r\n", "-ERR test\r\n"} {
		site := startSite(t, Options{AnswerTimeout: testTimeout})
		client := site.dialInBulkMode(t)
		site.holdRequests()
		client.sendCommands("SET {a}1 1", "MSET {a}2 2 {a}3 3", "INCR {a}4", "INCRBY {a}3 10", "GET {a}3", "SET b 1")
		held := site.takeRequests(t, 2)
		site.completeRequests(held[1])
		held[0].done([]byte(rejection), false)
		site.requireKeyCounts(t, 1, 2, 1)
		site.requireKeyCounts(t, 1)
		client.expectReplies("+OK", "+OK", ":1", ":13", "13", "+OK")
	}
}

func TestRejectedTransactionKeepsOrderOfRepeatedKey(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialInBulkMode(t)
	site.completeRequests(site.sendBehindHeldWrite(t, client, "INCR {a}n", "INCR {a}n", "SET {a}1 1", "INCR {a}n", "GET {a}n", "DEL {a}2"))
	site.refuseRequests(t, 1, []byte("-OOM test\r\n"))
	site.requireKeyCounts(t, 1, 1, 1, 1, 1)
	client.expectReplies(":1", ":2", "+OK", ":3", "3", ":0")
}

func TestBulkWritesOfRepeatedKeyAllGetOutOfMemory(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		// One round trip for each command exceeds the bulk timeout, on a machine of any speed.
		const answerTimeout, roundTrip, commandCount = 200 * time.Millisecond, 50 * time.Millisecond, 100
		site := startSite(t, Options{AnswerTimeout: answerTimeout})
		client := site.dialInBulkMode(t)
		site.holdRequests()
		var rejecter sync.WaitGroup
		t.Cleanup(rejecter.Wait)
		rejecter.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(roundTrip) {
				var held []submission
				site.update(func() { held, site.held = site.held, nil })
				for _, write := range held {
					write.done([]byte("-OOM test\r\n"), false)
				}
			}
		})
		client.sendCommands(slices.Repeat([]string{"INCR a"}, commandCount)...)
		replyCounts := map[string]int{}
		for range commandCount {
			replyCounts[client.readReply()]++
		}
		assert.Equal(t, map[string]int{"-OOM test": commandCount}, replyCounts)
	})
}

func TestBatchIsSubmittedBeforeBackpressure(t *testing.T) {
	client := startSite(t, Options{AnswerTimeout: testTimeout, MaxPipelineDepth: 4}).dialInBulkMode(t)
	client.sendCommands(formatCommands("SET {a}%d 1", 20)...)
	client.expectReplies(slices.Repeat([]string{"+OK"}, 20)...)
}
