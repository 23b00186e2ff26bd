package routing

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestFewCallersWaitForMutexOfReader(t *testing.T) {
	const readCount = 200
	reader := startReader(t, routingtest.StartCluster(t, func(request routingtest.Request) string { return "+" + request.Arguments[1] + "\r\n" }, "a-0"))
	var returnedCount atomic.Int64
	var reads []*Read
	var results []<-chan readResult
	var lockedUntil instant
	func() {
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		for index := range readCount {
			read, result := newRead(fmt.Sprint("GET ", index))
			reads, results = append(reads, read), append(results, result)
			go func() {
				reader.StartRead(read)
				returnedCount.Add(1)
			}()
		}
		require.Eventually(t, func() bool { return returnedCount.Load() >= readCount-maxDirectStartCount }, 10*time.Second, time.Millisecond)
		lockedUntil = readClock()
	}()
	earlyCount := 0
	for index, result := range results {
		require.Equal(t, readResult{replies: fmt.Sprintf("+%d\r\n", index)}, <-result)
		if reads[index].startedAt <= lockedUntil {
			earlyCount++
		}
	}
	require.GreaterOrEqual(t, earlyCount, readCount-maxDirectStartCount, "a deferred read keeps the keyspace version of its call")
}

func TestDeferredReadIsCanceledAndClosed(t *testing.T) {
	reader := startReader(t, routingtest.StartCluster(t, func(routingtest.Request) string { return routingtest.OmitReply }, "a-0"))
	reader.intake.directStartCount.Store(maxDirectStartCount)
	for range 100 {
		read, result := newRead("GET a")
		reader.StartRead(read)
		reader.CancelRead(read, context.Canceled)
		require.ErrorIs(t, (<-result).err, context.Canceled)
	}
	before := startRead(reader, "GET a")
	reader.Close()
	require.ErrorIs(t, (<-before).err, ErrClosed)
	require.ErrorIs(t, (<-startRead(reader, "GET a")).err, ErrClosed)
	require.Zero(t, reader.slotReadCounts.busySlotCount.Load())
}

func TestWaitingCancellationsShareOneTurnOfTheMutex(t *testing.T) {
	const readCount = 50
	reader := startReader(t, routingtest.StartCluster(t, func(routingtest.Request) string { return routingtest.OmitReply }, "a-0"))
	reads, results, causes := make([]*Read, readCount), make([]<-chan readResult, readCount), make([]error, readCount)
	for index := range reads {
		reads[index], results[index] = newRead("GET a")
		reads[index].Deadline, causes[index] = time.Now().Add(time.Minute), fmt.Errorf("cause %d", index)
		reader.StartRead(reads[index])
	}
	var cancellations sync.WaitGroup
	func() {
		reader.mutex.Lock()
		defer reader.releaseMutex()
		for index, read := range reads {
			cancellations.Go(func() { reader.CancelRead(read, causes[index]) })
		}
		require.Eventually(t, func() bool {
			reader.intake.cancelMutex.Lock()
			defer reader.intake.cancelMutex.Unlock()
			return reader.intake.cancellations != nil && len(reader.intake.cancellations.reads) == readCount
		}, 20*time.Second, time.Millisecond)
	}()
	cancellations.Wait()
	for index, result := range results {
		require.ErrorIs(t, (<-result).err, causes[index])
	}
}

// queueModel passes reads through the queue of a pool in simulated time.
type queueModel struct {
	pool *readPool
	now  instant
}

// modelCounts describe the reads of one call of runLoad. A late one has left the queue after its deadline.
type modelCounts struct{ sentCount, lateCount, refusedCount int }

const modelStep = 10 * time.Millisecond

func newQueueModel(t *testing.T) *queueModel {
	router, recordRoundTrip := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0"))
	recordRoundTrip("a", 1)
	reader := &Reader{router: router, pools: make(map[poolKey]*readPool)}
	return &queueModel{pool: reader.getPool(poolKey{node: router.selectNode(0, nil)}), now: time.Hour}
}

func (m *queueModel) newRead(slot Slot, timeout time.Duration) *Read {
	return &Read{Slot: slot, Deadline: clockOrigin.Add(m.now + timeout)}
}

// runLoad takes rates a second. All reads are of slot 0.
func (m *queueModel) runLoad(duration time.Duration, arrivalRate, capacity int) (counts modelCounts) {
	p, stepsPerSecond := m.pool, int(time.Second/modelStep)
	for endsAt := m.now + duration; m.now < endsAt; m.now += modelStep {
		read := m.newRead(0, protocol.AnswerTimeout)
		for range arrivalRate / stepsPerSecond {
			if p.reader.isExcessRead(read, m.now) {
				counts.refusedCount++
				continue
			}
			a := readAttempt{read: read, queuedAt: m.now}
			p.reader.slotReadCounts.addReads(0, 1)
			p.recordArrival(a)
			p.waitingAttempts = append(p.waitingAttempts, a)
		}
		for range min(capacity/stepsPerSecond, len(p.waitingAttempts)) {
			if counts.sentCount++; m.now-p.waitingAttempts[0].queuedAt >= protocol.AnswerTimeout {
				counts.lateCount++
			}
			p.answeredCount.Add(1)
			p.reader.slotReadCounts.addReads(0, -1)
			p.popWaitingAttempt(m.now)
		}
		if m.now%maintenanceInterval == 0 {
			p.recordUsualRate(m.now)
		}
	}
	return counts
}

func TestOverloadRefusesOnlyExcessReads(t *testing.T) {
	for _, capacity := range []int{2000, 30_000} {
		m := newQueueModel(t)
		m.runLoad(3*time.Second, capacity*7/10, capacity)
		counts := m.runLoad(10*time.Second, 3*capacity, capacity)
		require.Equal(t, 10*capacity, counts.sentCount)
		require.Less(t, counts.lateCount, capacity/2)
		require.Less(t, len(m.pool.waitingAttempts), capacity/2, "the queue of a lasting overload is short")
		m.runLoad(modelStep, 3*capacity, 0)
		require.True(t, m.pool.reader.isExcessRead(m.newRead(0, protocol.AnswerTimeout), m.now))
		require.False(t, m.pool.reader.isExcessRead(m.newRead(1, protocol.AnswerTimeout), m.now), "a read of another slot")
		require.False(t, m.pool.reader.isExcessRead(m.newRead(0, time.Minute), m.now), "a read with a longer timeout")
		m.runLoad(2*time.Second, capacity*7/10, capacity)
		require.Empty(t, m.pool.waitingAttempts)
		require.Zero(t, m.runLoad(3*time.Second, capacity*7/10, 0).refusedCount, "a stall after the overload")
	}
}

func TestStallsAndBurstsRefuseNoRead(t *testing.T) {
	const capacity, rate = 40_000, 28_000
	for name, disturb := range map[string]func(*queueModel) modelCounts{
		"stall of the node": func(m *queueModel) modelCounts { return m.runLoad(3900*time.Millisecond, rate, 0) },
		"slow resumption": func(m *queueModel) modelCounts {
			m.runLoad(2*time.Second, rate, 0)
			return m.runLoad(1500*time.Millisecond, rate, capacity/20)
		},
		"pause of the client": func(m *queueModel) modelCounts {
			m.now += 3 * time.Second
			return m.runLoad(time.Second/2, 7*rate, capacity/10)
		},
		"burst": func(m *queueModel) modelCounts { return m.runLoad(modelStep, 100*3*capacity, capacity) },
	} {
		m := newQueueModel(t)
		m.runLoad(3*time.Second, rate, capacity)
		require.Zero(t, disturb(m).refusedCount, name)
		counts := m.runLoad(15*time.Second, rate, capacity)
		require.Zero(t, counts.refusedCount, name)
		require.Empty(t, m.pool.waitingAttempts, name)
	}
}

func TestQueueWithoutSamplesIsBounded(t *testing.T) {
	m := newQueueModel(t)
	m.runLoad(3*time.Second, 50_000, 0)
	require.InDelta(t, maxUnmeasuredLength, len(m.pool.waitingAttempts), 2)
}

func TestBacklogJustAboveLimitLosesFewReads(t *testing.T) {
	const capacity, rate = 40_000, 28_000
	m := newQueueModel(t)
	m.runLoad(3*time.Second, rate, capacity)
	m.runLoad(modelStep, 100*(capacity*7/2), capacity)
	counts := m.runLoad(15*time.Second, rate, capacity)
	require.Positive(t, counts.refusedCount)
	require.Less(t, counts.refusedCount, rate/2)
}

func TestUsualRateCountsBothPoolsButNoDrainedBacklog(t *testing.T) {
	const capacity, rate = 40_000, 10_000
	m := newQueueModel(t)
	m.runLoad(2*time.Second, rate, 0)
	m.runLoad(2*time.Second, rate, capacity)
	require.InEpsilon(t, rate, m.pool.node.usualReadRate.Load(), 0.05)
	paired := m.pool.getPairedPool()
	paired.backlog.arrivedCount = rate
	paired.answeredCount.Add(rate)
	m.runLoad(time.Second, rate, capacity)
	require.InEpsilon(t, 2*rate, m.pool.node.usualReadRate.Load(), 0.05)
}

func TestQueueOfWaitingReadsRefusesNoOtherRead(t *testing.T) {
	m := newQueueModel(t)
	m.runLoad(3*time.Second, 50_000, 0)
	read := m.newRead(0, protocol.AnswerTimeout)
	m.pool.getPairedPool().recordArrival(readAttempt{read: read})
	m.pool.recordArrival(readAttempt{read: &Read{IsSlow: true}})
	m.pool.recordArrival(readAttempt{read: &Read{readState: readState{mustWait: true}}})
	require.False(t, m.pool.reader.isExcessRead(read, m.now))
}

func TestReadsOnDeepLinksCountAsBacklog(t *testing.T) {
	const capacity = 10_000
	m := newQueueModel(t)
	m.runLoad(6*time.Second, 3*capacity, capacity)
	m.runLoad(time.Second, 0, capacity)
	require.Empty(t, m.pool.waitingAttempts)
	read, l := m.newRead(0, protocol.AnswerTimeout), &readLink{pool: m.pool, connection: new(connection), leaveLoop: func() {}}
	for range maxUsualUnansweredCount + capacity {
		m.pool.reader.slotReadCounts.addReads(0, 1)
		l.sendAttempt(readAttempt{read: read, commandCount: 1}, m.now)
	}
	require.True(t, m.pool.reader.isExcessRead(read, m.now))
	m.pool.reader.unflushedLinks = nil
	_, err := l.addReply([]byte("+OK\r\n"), nil)
	require.NoError(t, err)
	l.connection = nil
	m.pool.removeLink(l, ErrClosed, m.now)
	require.Zero(t, m.pool.backlog.unansweredCount.Load())
}

func TestReadsThatWaitLongForMutexAreBounded(t *testing.T) {
	m := newQueueModel(t)
	r := m.pool.reader
	deferReads := func(count int) (refusedCount int) {
		for range count {
			if r.isExcessRead(m.newRead(0, protocol.AnswerTimeout), m.now) {
				refusedCount++
			} else {
				r.intake.countDeferredRead(m.now)
			}
		}
		return refusedCount
	}
	deferReads(1)
	m.now += 3 * time.Second
	require.Zero(t, deferReads(2*maxUnmeasuredLength), "a burst after a pause")
	m.now += protocol.AnswerTimeout / 2
	require.Equal(t, 1, deferReads(1))
	require.False(t, r.isExcessRead(m.newRead(0, time.Minute), m.now), "a read with a longer timeout")
	r.intake.deferredCount.Store(0)
	require.Equal(t, 1, deferReads(maxStarvedDeferredCount+1))
	r.intake.deferredCount.Store(0)
	m.now += protocol.AnswerTimeout
	require.Zero(t, deferReads(2*maxUnmeasuredLength))
}

func TestBurstsDoNotProlongOverload(t *testing.T) {
	const capacity = 20_000
	m := newQueueModel(t)
	m.runLoad(6*time.Second, 3*capacity, capacity)
	m.pool.reader.intake.starvedUntil[bits.Len64(uint64(protocol.AnswerTimeout))].Store(int64(m.now + protocol.AnswerTimeout))
	for range 3 {
		m.runLoad(time.Second, 0, capacity)
		require.Zero(t, m.runLoad(modelStep, 100*capacity*3/4, capacity).refusedCount)
	}
	m.pool.reader.intake.deferredCount.Store(maxStarvedDeferredCount)
	require.False(t, m.pool.reader.intake.isStarved(protocol.AnswerTimeout, m.now))
}

func TestRepeatedReadsOfFixedCallersDoNotProlongOverload(t *testing.T) {
	const capacity, callerCount = 5000, 5000
	m := newQueueModel(t)
	m.runLoad(6*time.Second, 3*capacity, capacity)
	repeatReads := func(duration time.Duration) (refusedCount int) {
		for range duration / modelStep {
			refusedCount += m.runLoad(modelStep, 100*min(callerCount-len(m.pool.waitingAttempts), 100), capacity).refusedCount
		}
		return refusedCount
	}
	require.Positive(t, repeatReads(maxOverloadTimeoutCount*protocol.AnswerTimeout))
	require.Zero(t, repeatReads(time.Second))
}

func TestReadOfOtherSlotPassesBacklogOfHotSlot(t *testing.T) {
	const now, hotReadCount, otherSlot = time.Hour, 1000, Slot(1)
	pool := newUnconnectedPool(0)
	pool.node.site = new(site)
	for _, slot := range append(make([]Slot, hotReadCount), otherSlot) {
		read := &Read{Slot: slot, Deadline: clockOrigin.Add(now + protocol.AnswerTimeout), readState: readState{isActive: true, hash: uint64(slot), startedAt: now}}
		pool.reader.slotReadCounts.addReads(slot, 1)
		pool.waitingAttempts = append(pool.waitingAttempts, readAttempt{read: read, hash: read.hash, queuedAt: now})
	}
	free := &readLink{pool: pool, connection: new(connection)}
	pool.releaseLink(free, now)
	require.NotEmpty(t, free.attempts)
	hasOtherSlot := func(a readAttempt) bool { return a.read.Slot == otherSlot }
	isSent := slices.ContainsFunc(free.attempts, hasOtherSlot)
	require.NotEqual(t, isSent, slices.ContainsFunc(pool.waitingAttempts, hasOtherSlot), "the read is either sent or queued")
	assert.True(knownissue.ExpectFailure(t, "read-overload-delays-other-keys"), isSent, "the read of the other slot is sent first")
}
