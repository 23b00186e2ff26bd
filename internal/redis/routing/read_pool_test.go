package routing

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

func TestOverdueReadsShareLinkAfterSlowHandshake(t *testing.T) {
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string { return "+" + request.ClientAddress + "\r\n" }, "a-0")
	reader := startReader(t, cluster)
	cluster.Nodes["a-0"].RoundTrip.Store(int64(defaultFallbackDelay))
	var reads []*Read
	var results []<-chan readResult
	for index := range maxLinkDepth {
		read, result := newRead(fmt.Sprint("GET ", index))
		reads, results = append(reads, read), append(results, result)
	}
	reader.StartReads(reads)
	isLinkUsed := make(map[readResult]bool)
	for _, result := range results {
		reply := <-result
		require.NoError(t, reply.err)
		isLinkUsed[reply] = true
	}
	require.Len(t, isLinkUsed, 1)
}

func TestReadAvoidsCopyWithExhaustedPool(t *testing.T) {
	router, recordRoundTrip := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0", "a-1", "b-0"))
	recordRoundTrip("a", 1)
	recordRoundTrip("b", 20)
	reader, copies := &Reader{router: router, pools: make(map[poolKey]*readPool)}, router.getSites()[0].getHolders(0)
	exhaustPool := func(n *Node) *readPool {
		pool := reader.getPool(poolKey{node: n})
		for len(pool.links) < maxReadLinkCount {
			pool.links[new(readLink)] = struct{}{}
		}
		return pool
	}
	requireTarget := func(expected *Node, reason string) {
		require.Same(t, expected, reader.avoidExhaustedPool(new(Read), copies[0]), reason)
	}
	requireTarget(copies[0], "no pool is exhausted")
	pool := exhaustPool(copies[0])
	requireTarget(copies[1], "the first pool is exhausted")
	pool.idleLinks = []*readLink{{}}
	requireTarget(copies[0], "the first pool has an idle link")
	pool.idleLinks = nil
	copies[1].SetFailure(ErrNodeDown)
	requireTarget(copies[0], "the other copy is down")
	copies[1].SetFailure(nil)
	exhaustPool(copies[1])
	requireTarget(copies[0], "both pools are exhausted")
}

func TestOnlyBlockedLinksLetLargePoolGrow(t *testing.T) {
	const sentAt = time.Minute
	pool := newUnconnectedPool(maxUnblockedLinkCount)
	pool.node.site = new(site)
	for l := range pool.links {
		l.attempts, l.progressAt = make([]readAttempt, 1), sentAt
	}
	require.True(t, pool.hasEnoughLinks(sentAt+time.Second), "the node is stalled")
	require.False(t, pool.hasEnoughLinks(sentAt+pool.reader.router.options.FallbackDelay), "every read waits")
	pool.waitingAttempts = []readAttempt{{read: &Read{Group: 1, readState: readState{isActive: true}}}}
	require.False(t, pool.hasEnoughLinks(sentAt+time.Second), "a read joins no batch")
	pool.waitingAttempts = nil
	pool.lastAnsweredSentAt = sentAt + maxReplyReordering
	require.False(t, pool.hasEnoughLinks(sentAt+time.Second), "a later read was answered")
}

// TestWaitingReadsDelayNoOtherReadAtLinkLimit leaves one link free, and then queues a read of an idle key behind a waiting one.
func TestWaitingReadsDelayNoOtherReadAtLinkLimit(t *testing.T) {
	reader := &Reader{router: &Router{options: Options{FallbackDelay: time.Hour}}, pools: make(map[poolKey]*readPool), isClosed: true} // It does not dial.
	pool := reader.getPool(poolKey{node: new(Node)})
	free := &readLink{pool: pool, connection: new(connection)}
	pool.getPairedPool().links[new(readLink)] = struct{}{}
	for pool.links[free] = struct{}{}; len(pool.links) < maxReadLinkCount; {
		pool.links[new(readLink)] = struct{}{}
	}
	for hash := range uint64(2) {
		pool.waitingAttempts = append(pool.waitingAttempts, readAttempt{hash: hash, read: &Read{readState: readState{isActive: true, hash: hash}}})
	}
	pool.releaseLink(free, readClock())
	require.Len(t, free.attempts, 1, "different reads on one link")
	require.Len(t, pool.getPairedPool().waitingAttempts, 1)
}

func TestReadOfIdleKeyPassesMoreWaitingReadsThanLinks(t *testing.T) {
	writeDone := make(chan struct{})
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		switch {
		case request.Arguments[1] == "idle":
		case request.RefusesWaitingReads:
			return protocol.ReplyReadMustWait
		default:
			<-writeDone
		}
		return "+" + request.Arguments[1] + "\r\n"
	}, "a-0")
	reader := startReader(t, cluster)
	var results []<-chan readResult
	for index := range maxReadLinkCount * readBatchSize {
		results = append(results, startRead(reader, fmt.Sprint("GET ", index)))
	}
	require.Equal(t, readResult{replies: "+idle\r\n"}, <-startRead(reader, "GET idle"))
	close(writeDone)
	for index, result := range results {
		require.Equal(t, readResult{replies: fmt.Sprintf("+%d\r\n", index)}, <-result)
	}
}

func TestNoReadIsDivertedAtEarlierRelease(t *testing.T) {
	cluster := routingtest.StartCluster(t, replyWithNodeName, "a-0")
	cluster.Nodes["a-0"].IsEarlierRelease.Store(true)
	reader := startReader(t, cluster)
	reader.mutex.Lock()
	pool := reader.getPool(poolKey{node: reader.router.selectNode(0, nil)})
	pool.blockedLinkCount = minBlockedLinkCount
	isDiverted := pool.divertAttempt(readAttempt{read: &Read{readState: readState{isActive: true}}}, readClock())
	paired := pool.getPairedPool()
	reader.mutex.Unlock()
	require.False(t, isDiverted)
	require.Eventually(t, func() bool {
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		return paired.redialAt != 0
	}, time.Minute, time.Millisecond)
	require.False(t, pool.node.IsDown(), "the refused handshake is no failure of the node")
}

func TestFreeLinkSkipsReadThatCannotBeAnsweredInTime(t *testing.T) {
	const now, latency = time.Hour, 100 * time.Millisecond
	pool := newUnconnectedPool(0)
	pool.node.site = new(site)
	pool.node.latency.nanoseconds.Store(int64(latency))
	for hash, age := range []time.Duration{protocol.AnswerTimeout - latency/10, 0} {
		read := &Read{Deadline: clockOrigin.Add(now - age + protocol.AnswerTimeout), readState: readState{isActive: true, hash: uint64(hash), startedAt: now - age}}
		pool.waitingAttempts = append(pool.waitingAttempts, readAttempt{read: read, hash: read.hash, queuedAt: read.startedAt})
	}
	free := &readLink{pool: pool, connection: new(connection)}
	pool.releaseLink(free, now)
	require.NotEmpty(t, free.attempts)
	require.Equal(t, now, free.attempts[0].queuedAt, "the start of the read that gets the link")
}

// BenchmarkFallbackToDistantSites sends 4,600 reads a second for 12 s. The home site refuses them all, and the round trip to the
// others has risen from 26 to 426 ms.
func BenchmarkFallbackToDistantSites(b *testing.B) {
	for b.Loop() {
		cluster := routingtest.StartCluster(b, func(request routingtest.Request) string {
			if request.Node.Site == "a" {
				return "-TRYAGAIN x\r\n"
			}
			return "+OK\r\n"
		}, "a-0", "b-0", "b-1", "c-0", "c-1")
		setRoundTrip := func(roundTrip time.Duration) {
			for _, name := range []string{"b-0", "b-1", "c-0", "c-1"} {
				cluster.Nodes[name].RoundTrip.Store(int64(roundTrip))
			}
		}
		setRoundTrip(26 * time.Millisecond)
		reader := startReader(b, cluster)
		setRoundTrip(426 * time.Millisecond)
		measureReads(b, reader, 4600, 4)
	}
}

// BenchmarkCopyWithWaitingReads sends 8,000 reads a second for 12 s to a copy at which 23% of them wait 700 ms, as reads of
// keys that are being written do at a node without a clock bound. No read waits at the other copy.
func BenchmarkCopyWithWaitingReads(b *testing.B) {
	for b.Loop() {
		cluster := routingtest.StartCluster(b, func(request routingtest.Request) string {
			if index, _ := strconv.Atoi(request.Arguments[1]); request.Node.Name == "a-0" && index%100*23%100 < 23 {
				time.Sleep(700 * time.Millisecond)
			}
			return "+OK\r\n"
		}, "a-0", "a-1")
		measureReads(b, startReader(b, cluster), 8000, 1)
	}
}

// measureReads spreads readRate reads a second over rangeCount ranges, and reports those from 3 s on.
func measureReads(b *testing.B, reader *Reader, readRate, rangeCount int) {
	const settlingSeconds, loadSeconds = 3, 12
	var unfinished sync.WaitGroup
	var failureCount atomic.Int64
	latencies, startedAt := make([]time.Duration, readRate*loadSeconds), time.Now()
	for index := range latencies {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(readRate))
		time.Sleep(time.Until(dueAt))
		read, _ := newRead(fmt.Sprint("GET ", index))
		read.Slot, read.Deadline = Slot(index%rangeCount*4096), dueAt.Add(5*time.Second)
		read.HandleResult = func(_ []byte, err error) {
			if latencies[index] = time.Since(dueAt); err != nil && index >= readRate*settlingSeconds {
				failureCount.Add(1)
			}
			unfinished.Done()
		}
		unfinished.Add(1)
		reader.StartRead(read)
	}
	unfinished.Wait()
	latencies = slices.Sorted(slices.Values(latencies[readRate*settlingSeconds:]))
	b.ReportMetric(100*float64(failureCount.Load())/float64(len(latencies)), "failed-%")
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
}
