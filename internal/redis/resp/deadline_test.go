package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const testElapsedTime = clock.Instant(time.Hour)

func (*fakeBackend) ReadElapsedTime() clock.Instant { return testElapsedTime }

func TestWriteDeadlinePrecedesTheAnswerTimeoutAndTheClientDeadline(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: time.Hour})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("CLIENT DEADLINE -1", "SET a 1", "CLIENT DEADLINE 3600500", "SET b 1", "CLIENT DEADLINE 0", "SET c 1")
	held := site.takeRequests(t, 3)
	require.Equal(t, testElapsedTime.Add(500*time.Millisecond), held[1].request.Deadline)
	for _, write := range []submission{held[0], held[2]} {
		require.Less(t, write.request.Deadline, testElapsedTime.Add(time.Hour))
		require.Greater(t, write.request.Deadline, testElapsedTime.Add(time.Hour-testTimeout))
	}
	site.completeRequests(held...)
	client.expectReplies("-ERR deadline is '-1'...", "+OK", "[:3600000 :1]", "+OK", "[:3600000 :1]", "+OK")
}

func TestBulkWriteIsNotResubmittedAfterItsClientDeadline(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("CLIENT PRIORITY LOW", "CLIENT DEADLINE 1", "SET a 1")
	site.takeRequests(t, 1)[0].done(command.EncodeTryAgain("expired"), false)
	site.releaseRequests()
	client.expectReplies("+OK", "[:3600000 :1]", "-TRYAGAIN expired")
}

func formatCommands(format string, count int) (commands []string) {
	for index := range count {
		commands = append(commands, fmt.Sprintf(format, index))
	}
	return commands
}

func TestEveryWaitCountsTowardTheDeadlineOfALaterWrite(t *testing.T) {
	const waitTime = 400 * time.Millisecond
	for name, test := range map[string]struct {
		options      Options
		commands     []string
		requestCount int
	}{
		"reads":     {Options{}, formatCommands("GET %d", maxWaitingReadCount), maxWaitingReadCount},
		"DBSIZE":    {Options{}, []string{"SET a 1", "DBSIZE"}, 1},
		"WATCH":     {Options{}, []string{"WATCH a"}, 1},
		"depth":     {Options{MaxPipelineDepth: 2}, []string{"DEL a b"}, 2},
		"memory":    {Options{MaxConnectionMemory: 2 * partOverhead}, []string{"DEL a b"}, 2},
		"bulk mode": {Options{}, []string{"CLIENT PRIORITY LOW", "SET a 1", "CLIENT PRIORITY NORMAL"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.options.AnswerTimeout = testTimeout
			site := startSite(t, test.options)
			site.update(func() { site.isHolding, site.hasNoLease = true, true })
			site.dialServer(t, 0).sendCommands(slices.Concat(test.commands, []string{"PERSIST card"})...)
			earlier := site.takeRequests(t, test.requestCount)
			time.Sleep(waitTime)
			site.completeRequests(earlier...)
			write := site.takeRequests(t, 1)[0]
			site.completeRequests(write)
			require.Less(t, write.request.Deadline.Sub(testElapsedTime), testTimeout-waitTime)
		})
	}
}

func TestWriteBehindShortWaitsEndsWithinItsPipelinesTimeout(t *testing.T) {
	t.Parallel()
	const pairCount, waitTime = 20, 30 * time.Millisecond
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	site.dialServer(t, 0).sendCommands(append(slices.Repeat([]string{"SET a 1", "DBSIZE"}, pairCount), "SET card 1")...)
	for range pairCount {
		earlier := site.takeRequests(t, 1)
		time.Sleep(waitTime)
		site.completeRequests(earlier...)
	}
	write := site.takeRequests(t, 1)[0]
	site.completeRequests(write)
	require.Less(t, write.request.Deadline.Sub(testElapsedTime), testTimeout-pairCount*waitTime)
}

// Most of the writes wait in the client, where their age is not visible.
func TestUnreadPipelineIsRefusedWholeOnceItIsLate(t *testing.T) {
	const answerTimeout, writeCount = time.Second, 1000
	for index, start := range siteStarters {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			site := start(t, Options{AnswerTimeout: answerTimeout})
			site.update(func() { site.isHolding, site.hasNoLease = true, true })
			client := site.dialServer(t, 0)
			writes := strings.Repeat(encodeCommand("SET", "card", strings.Repeat("v", 1000)), writeCount)
			client.sendText(encodeCommand("WATCH", "a") + writes)
			client.expectReplies("+OK")
			client.expectReplies(slices.Repeat([]string{"-TRYAGAIN timeout before the write could start; " + bulkModeRemedy}, writeCount)...)
			site.releaseRequests()
			require.Equal(t, "nil", client.runCommand("GET card"))
			waitUntil(t, func() bool { return client.runCommand("SET card 1") == "+OK" })
		})
	}
}

func TestOnlyBulkModeProlongsADeadlineAndNoResubmissionDoes(t *testing.T) {
	largeWrites := formatCommands("SET large%d "+strings.Repeat("v", minBatchSize/2), 2)
	for priority, timeout := range map[ClientPriority]time.Duration{
		NormalClientPriority: time.Hour, LowClientPriority: protocol.BulkTimeoutFactor * time.Hour,
	} {
		site := startSite(t, Options{AnswerTimeout: time.Hour})
		site.holdRequests()
		site.dialServer(t, 0).sendCommands(slices.Concat([]string{"CLIENT PRIORITY " + string(priority), "DEL a b"}, largeWrites, formatCommands("SET %d 1", 200))...)
		writes := site.takeRequests(t, 204)
		for _, write := range writes {
			require.InDelta(t, timeout-testTimeout, write.request.Deadline.Sub(testElapsedTime), float64(testTimeout))
			require.Equal(t, priority == LowClientPriority, write.request.ExtraTimeout > 0)
		}
		last := &writes[len(writes)-1]
		deadline := last.request.Deadline
		last.done(command.EncodeTryAgain("overloaded"), false)
		*last = site.takeRequests(t, 1)[0]
		require.Equal(t, deadline, last.request.Deadline)
		site.completeRequests(writes...)
	}
}

func TestResubmissionEndsWithinTheTimeout(t *testing.T) {
	t.Parallel()
	site := startSite(t, Options{AnswerTimeout: 200 * time.Millisecond})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.runScript("CLIENT PRIORITY LOW => +OK")
	client.sendCommands("SET a 1")
	site.refuseRequests(t, 1, command.EncodeTryAgain("overloaded"))
	waitUntil(t, func() bool {
		site.answerHeldRequests(func(s submission) { s.done(command.EncodeTryAgain("overloaded"), false) })
		return !site.servers[0].listConnections()[0].pipeline.isBusy.Load()
	})
	client.expectReplies("-TRYAGAIN...")
}
