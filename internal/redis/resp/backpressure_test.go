package resp

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// waitUntilPaused waits until count connections of the first server have no capacity.
func (s *testSite) waitUntilPaused(t *testing.T, count int) {
	t.Helper()
	waitUntil(t, func() bool {
		pausedCount := 0
		for _, c := range s.servers[0].listConnections() {
			c.pipeline.applyChange(func() {
				if !c.pipeline.hasCapacity() {
					pausedCount++
				}
			})
		}
		return pausedCount == count
	})
}

func TestClientsThatDoNotReadLeaveMemoryForOthers(t *testing.T) {
	const slowCount, memoryLimit = 8, 16 << 20
	site := startSite(t, Options{MaxTotalMemory: memoryLimit})
	client, value := site.dialServer(t, 0), strings.Repeat("v", 6<<10)
	client.runScript("SET a " + value + " => +OK")
	for range slowCount {
		site.dialServer(t, 0).sendText(strings.Repeat("GET a\n", 8000))
	}
	site.waitUntilPaused(t, slowCount)
	require.Less(t, site.servers[0].memory.used.Load(), int64(memoryLimit*3/4))

	// A slow client may resume when its socket buffer grows, so its key stays local.
	client.runScript("SET c " + value + " => +OK")
	site.update(func() { site.blockedKey = "c" })
	client.runScript("GET c => " + value)
	site.holdRequests()
	client.sendCommands(slices.Repeat([]string{"SET b 1"}, 100)...)
	site.completeRequests(site.takeRequests(t, 100)...)
	client.expectReplies(slices.Repeat([]string{"+OK"}, 100)...)
}

func TestQueuedWritesPauseOnlyTheBulkConnection(t *testing.T) {
	const writeCount = 700
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.isQueueing = true, true })
	bulk, other := site.dialServer(t, 0), site.dialServer(t, 0)
	bulk.runScript("CLIENT PRIORITY LOW => +OK")
	bulk.sendCommands(formatCommands("SET %d 1", writeCount)...)
	site.waitUntilPaused(t, 1)
	var queued []submission
	site.update(func() { queued, site.held = site.held, nil })
	require.InDelta(t, maxQueuedWriteSize/partOverhead, len(queued), 10)

	other.sendCommands("SET b 1", "SET b 2", "SET b 3")
	queued = append(queued, site.takeRequests(t, 3)...)
	site.update(func() { site.isQueueing = false })
	for _, s := range queued {
		s.request.ReportQueued(-1)
	}
	// Admitted writes do not count, so the rest is read before any reply.
	site.completeRequests(append(queued, site.takeRequests(t, writeCount+3-len(queued))...)...)
	bulk.expectReplies(slices.Repeat([]string{"+OK"}, writeCount)...)
	require.Zero(t, site.servers[0].writerCount.Load())
}

func TestShallowPipelinesAreReadUnderWriteOverload(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.isQueueing = true, true })
	var queued []submission
	for range 20 {
		site.dialServer(t, 0).sendCommands(slices.Repeat([]string{"SET a 1"}, minBatchCount)...)
		queued = append(queued, site.takeRequests(t, minBatchCount)...)
	}
	// A few large values are a batch all the same.
	site.dialServer(t, 0).sendText(strings.Repeat(encodeCommand("SET", "b", strings.Repeat("v", command.MaxValueSize)), 2))
	queued = append(queued, site.takeRequests(t, 2)...)
	site.waitUntilPaused(t, 21)
	site.completeRequests(queued...)
}

func TestWaitingReadsPauseOnlyTheConnectionWithMost(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.hasNoLease = true, true })
	var commands []string
	for index := range maxWaitingReadCount + 100 {
		commands = append(commands, fmt.Sprint("GET ", index))
	}
	var reads []submission
	for index, expectedCount := range []int{maxWaitingReadCount, maxWaitingReadCount / 2} {
		client := site.dialServer(t, 0)
		client.sendCommands(commands...)
		site.waitUntilPaused(t, index+1)
		reads = append(reads, site.takeRequests(t, expectedCount)...)
		defer client.expectReplies(slices.Repeat([]string{"nil"}, len(commands))...)
	}
	site.releaseRequests()
	site.completeRequests(reads...)
}

func TestRefusedWriteOfABatchIsSubmittedAgainUnlessOvertaken(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client, largeWrite := site.dialServer(t, 0), "SET filler "+strings.Repeat("v", minBatchSize/2)
	client.sendCommands(largeWrite, largeWrite, "SET a 0", "SET a 1", "SET a 2", "SET b 1", "GET a")
	writes := site.takeRequests(t, 6)
	writes[2].done(command.EncodeTryAgain("test"), false)
	site.completeRequests(writes[3])
	writes[4].done(command.EncodeTryAgain("test"), false)
	writes[5].done(command.EncodeUncertain("test"), false)
	site.completeRequests(append(writes[:2], site.takeRequests(t, 1)...)...)
	client.expectReplies("+OK", "+OK", "-TRYAGAIN test; "+bulkModeRemedy, "+OK", "+OK", "-UNCERTAIN test", "2")
}

func TestAlternatingWritesAndReadsAreAllInFlight(t *testing.T) {
	const pairCount = 200
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands(slices.Repeat([]string{"INCR a", "GET a", "MGET a {a}2", "GET a"}, pairCount)...)
	// The reads between two writes share one entry. No write follows the last ones, so they need none.
	requests := site.takeRequests(t, 2*pairCount-1)
	require.False(t, slices.ContainsFunc(requests, func(s submission) bool { return s.request.IsReadOnly }))
	site.completeRequests(requests...)
	for count := 1; count <= pairCount; count++ {
		client.expectReplies(fmt.Sprint(":", count), fmt.Sprint(count), fmt.Sprintf("[%d nil]", count), fmt.Sprint(count))
	}
}

func TestFailedLoggedReadIsNotAnsweredLocally(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("SET a 1", "GET a", "SET a 2")
	requests := site.takeRequests(t, 3)
	site.completeRequests(requests[0], requests[2])
	requests[1].done(command.EncodeUncertain("test"), false)
	client.expectReplies("+OK", "-TRYAGAIN test", "+OK")
}

func TestWaitingReadDoesNotDelayReadsOfOtherKeys(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.hasNoLease = true, true })
	client := site.dialServer(t, 0)
	client.sendCommands("GET a", "GET a", "GET {a}2", "GET b")
	reads := site.takeRequests(t, 3)
	site.update(func() { site.hasNoLease = false })
	client.sendCommands("GET {a}3")
	waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == 1 })
	site.completeRequests(reads...)
	client.expectReplies("nil", "nil", "nil", "nil", "nil")
}

func TestOverlappingReadsOfOneKeyRetainNoSentReply(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.hasNoLease = true, true })
	client := site.dialServer(t, 0)
	client.sendCommands("SET a 1")
	var firstRead weak.Pointer[command.Request]
	for index := range uint64(5) {
		client.sendCommands("GET a")
		waitUntil(t, func() bool { return site.servers[0].GetStatistics().ClientCommandCount == index+2 })
		previous := site.takeRequests(t, 1)
		if site.completeRequests(previous...); index == 1 {
			firstRead = weak.Make(previous[0].request)
		}
		client.readReply()
	}
	runtime.GC()
	require.True(t, firstRead.Value() == nil, "the first read is still reachable")
}

func TestRepliesBehindWaitingReadPauseTheConnection(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout, MaxConnectionMemory: 8 * maxBlockedReplySize, MaxTotalMemory: 1 << 30})
	client, value := site.dialServer(t, 0), strings.Repeat("v", maxBlockedReplySize/100)
	client.runScript("SET a 1 => +OK")
	site.update(func() {
		site.records["a"] = storage.Record{Value: []byte(value), Exists: true}
		site.isHolding, site.hasNoLease = true, true
	})
	client.sendCommands("GET waiting")
	waitingRead := site.takeRequests(t, 1)
	site.update(func() { site.hasNoLease = false })
	client.sendCommands(slices.Repeat([]string{"GET a"}, 150)...)
	site.waitUntilPaused(t, 1)
	site.completeRequests(waitingRead...)
	client.expectReplies(append([]string{"nil"}, slices.Repeat([]string{value}, 150)...)...)
}

func TestClientPriorityMarksLaterWrites(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialServer(t, 0)
	site.holdRequests()
	client.sendCommands("SET a 1", "CLIENT PRIORITY low", "CLIENT PRIORITY urgent", "SET a 2", "RESET", "SET a 3")
	for _, expected := range []command.Priority{command.UnpipelinedPriority, command.LowPriority, command.UnpipelinedPriority} {
		held := site.takeRequests(t, 1)
		require.Equal(t, expected, held[0].request.Priority)
		site.completeRequests(held...)
	}
	client.expectReplies("+OK", "+OK", "-ERR priority is 'urgent', expected LOW, NORMAL or HIGH", "+OK", "+RESET", "+OK")
}

func TestHighPriorityMakesLaterWritesUrgent(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialServer(t, 0)
	site.holdRequests()
	client.sendCommands("SET a 1", "CLIENT PRIORITY high", "CLIENT PRIORITY", "SET a 2", "CLIENT PRIORITY normal", "SET a 3")
	held := site.takeRequests(t, 3)
	for index, write := range held {
		require.Equal(t, index == 1, write.request.IsUrgent)
	}
	site.completeRequests(held...)
	client.expectReplies("+OK", "+OK", "+HIGH", "+OK", "+OK", "+OK")
}

func TestPriorityFallsAsPipelineDeepens(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client, largeWrite := site.dialServer(t, 0), "SET a "+strings.Repeat("v", minBatchSize/2)
	site.holdRequests()
	client.sendCommands(largeWrite, largeWrite, "SET a 1")
	held := site.takeRequests(t, 3)
	site.completeRequests(held[:2]...)
	client.expectReplies("+OK", "+OK")
	waitUntil(t, func() bool { return site.servers[0].memory.used.Load() < minBatchSize/2 })
	client.sendCommands("SET a 2", "SET b 1") // The pipeline is shallow again, but a write must not overtake one of its slot.
	held = append(held, site.takeRequests(t, 2)...)
	for index, expected := range []command.Priority{command.UnpipelinedPriority, command.BulkPriority, command.BulkPriority, command.BulkPriority, command.PipelinedPriority} {
		require.Equal(t, expected, held[index].request.Priority)
	}
	site.completeRequests(held[2:]...)
}

func TestOnlyBatchesGetBulkPriority(t *testing.T) {
	var detector batchDetector
	now := time.Unix(1, 0)
	sendEvenly := func(count int) {
		for range count {
			now = now.Add(500 * time.Microsecond)
			detector.addRequests(1, 100, now, false)
		}
	}
	sendEvenly(4000)
	require.False(t, detector.isActive())
	detector.addRequests(minBatchCount, 100, now, false)
	sendEvenly(1000)
	require.True(t, detector.isActive())
	sendEvenly(1100)
	require.False(t, detector.isActive())
}

func TestBacklogOfAMultiplexerIsNoBatch(t *testing.T) {
	for name, test := range map[string]struct {
		size                              int
		isMultiplexed, expectsMultiplexer bool
	}{
		"single callers": {2048, true, true},
		"paced input":    {2048, false, false},
		"large values":   {maxMultiplexedSize, true, false},
	} {
		p, now := &pipeline{memorySize: minBatchSize}, time.Unix(1, 0)
		for range 500 {
			now = now.Add(time.Millisecond)
			p.batches.addRequests(1, test.size, now, test.isMultiplexed)
		}
		require.Equal(t, !test.expectsMultiplexer, p.isSendingBatches(), name)
		p.batches.addRequests(10*minBatchCount, test.size, now.Add(3*time.Second), false)
		require.Equal(t, !test.expectsMultiplexer, p.isSendingBatches(), "%s after a stall", name)
		p.batches.addRequests(10*minBatchCount, test.size, now.Add(multiplexerDuration), false)
		require.True(t, p.isSendingBatches(), "%s after multiplexerDuration", name)
	}
}

func TestBulkWriteOutlastsTheAnswerTimeout(t *testing.T) {
	t.Parallel()
	site := startSite(t, Options{AnswerTimeout: time.Second})
	bulk, ordinary := site.dialServer(t, 0), site.dialServer(t, 0)
	bulk.runScript("CLIENT PRIORITY LOW => +OK")
	site.holdRequests()
	bulk.sendCommands("SET a 1")
	held := site.takeRequests(t, 1)
	ordinary.runScript("SET b 1 => -UNCERTAIN...")
	held = append(held, site.takeRequests(t, 1)...)
	site.completeRequests(held...)
	bulk.expectReplies("+OK")
	require.Equal(t, []time.Duration{bulkExtraTimeout, 0}, []time.Duration{held[0].request.ExtraTimeout, held[1].request.ExtraTimeout})
}

// After a stall, the requests of a multiplexer arrive at once, like a batch.
func TestConnectionThatStatesDeadlinesIsNoBatchSender(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.isQueueing = true, true })
	client, largeWrite := site.dialServer(t, 0), "SET filler "+strings.Repeat("v", minBatchSize/2)
	client.sendCommands("CLIENT DEADLINE 7200000", largeWrite, largeWrite)
	writes := site.takeRequests(t, 2)
	defer site.completeRequests(writes...)
	require.Equal(t, command.PipelinedPriority, writes[1].request.Priority)

	client.sendCommands(formatCommands("SET %d 1", 10*minBatchCount)...)
	writes = site.takeRequests(t, 10*minBatchCount)
	site.completeRequests(writes...)
	require.False(t, slices.ContainsFunc(writes, func(write submission) bool { return write.request.Priority.IsBulk() }))
}
