package routing

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestDeclinedTransactionsReuseOneLink(t *testing.T) {
	requests := make(chan routingtest.Request, 100)
	writer := startWriter(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		requests <- request
		return "+OK\r\n"
	}, "a-0"), time.Hour)
	var firstAddress string
	for range 10 {
		reservation := new(Reservation)
		require.NoError(t, <-startWrite(writer, ResendNever, Write{Reservation: reservation}).done)
		if address := (<-requests).ClientAddress; firstAddress == "" {
			firstAddress = address
			exhaustDialSlots(writer.router.selectNode(0, nil))
		} else {
			require.Equal(t, firstAddress, address)
		}
		writer.ReleaseReservation(reservation, false)
		require.Equal(t, []string{"UNWATCH"}, (<-requests).Arguments)
	}
}

func exhaustDialSlots(target *Node) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for err := error(nil); err == nil; {
		_, err = target.AcquireDialSlot(ctx)
	}
}

func TestReservationsThatWaitToDialTakeReleasedLinksInOrder(t *testing.T) {
	writer := startWriter(t, routingtest.StartCluster(t, replyWithNodeName, "a-0"), time.Hour)
	first := startWrite(writer, ResendNever, Write{Reservation: new(Reservation)})
	require.NoError(t, <-first.done)
	exhaustDialSlots(writer.router.selectNode(0, nil))
	var waiting []*testWrite
	for range 5 {
		waiting = append(waiting, startWrite(writer, ResendNever, Write{Reservation: new(Reservation)}))
	}
	require.NoError(t, <-startWrite(writer, ResendNever, Write{}).done, "other writes do not wait for a dial slot")
	writer.StopWrite(&waiting[0].Write, context.Canceled)
	require.ErrorIs(t, <-waiting[0].done, ErrRefused)
	writer.ReleaseReservation(waiting[0].Reservation, false)
	for _, next := range waiting[1:] {
		require.Empty(t, next.done)
		writer.ReleaseReservation(first.Reservation, true)
		require.NoError(t, <-next.done)
		first = next
	}
}

func TestSlowDialDoesNotMarkAnAnsweringNodeDown(t *testing.T) {
	router := connectRouter(t, routingtest.StartCluster(t, nil, "a-0"))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	n := &Node{address: silent.Addr().String(), site: router.getSites()[0]}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond)
	defer cancel()
	_, slowDial := router.dialNode(ctx, poolKey{node: n}, nil)
	for _, test := range []struct {
		cause    error
		replyAge time.Duration
		isDown   bool
	}{{slowDial, -time.Hour, false}, {slowDial, time.Hour, true}, {errors.New("connection refused"), -time.Hour, true}} {
		n.SetFailure(nil)
		n.recordReply(readClock() - test.replyAge)
		n.SetFailure(test.cause)
		require.Equal(t, test.isDown, n.IsDown(), "%+v", test)
	}
}

func TestUrgentWriteWaitsBehindNoOrdinaryWrite(t *testing.T) {
	var isOverloaded atomic.Bool
	received := make(chan struct{}, 100)
	cluster := routingtest.StartCluster(t, func(routingtest.Request) string {
		defer func() { received <- struct{}{} }()
		if isOverloaded.Load() {
			return routingtest.OmitReply
		}
		return "+OK\r\n"
	}, "a-0")
	router := connectRouter(t, cluster)
	writer := NewWriter(router, WriterOptions{AttemptLifetime: time.Hour})
	require.True(t, router.HasUrgentKey([]string{"{card:1}:limit", "{card:1}:freeze"}))
	require.False(t, router.HasUrgentKey([]string{"{card:1}:limit"}))
	isOverloaded.Store(true)
	for range maxWriteLinkCount {
		startWrite(writer, ResendNever, Write{})
		<-received
	}
	isOverloaded.Store(false)
	require.NoError(t, <-startWrite(writer, ResendNever, Write{IsUrgent: true, Deadline: time.Now().Add(time.Minute)}).done)
}

func TestRetriesFollowTheirBudget(t *testing.T) {
	const writeCount, burstCount = maxRetryTokenCount, maxRetryTokenCount / (1 + tokensPerRefusal)
	var attemptCount atomic.Int64
	var isOverloaded atomic.Bool
	isOverloaded.Store(true)
	writer := startWriter(t, routingtest.StartCluster(t, func(routingtest.Request) string {
		if attemptCount.Add(1); isOverloaded.Load() {
			return "-TRYAGAIN\r\n"
		}
		return "+OK\r\n"
	}, "a-0"), time.Hour)
	startedAt := time.Now()
	var writes []*testWrite
	for index := range writeCount {
		writes = append(writes, startWrite(writer, ResendNever, Write{Slot: Slot(index)}))
	}
	require.Eventually(t, func() bool { return attemptCount.Load() > writeCount+retryTokensPerSecond }, time.Minute, 10*time.Millisecond)
	time.Sleep(2 * minWriteRetryDelay)
	retryCount := float64(attemptCount.Load() - writeCount)
	require.LessOrEqual(t, retryCount, 2*burstCount+retryTokensPerSecond*time.Since(startedAt).Seconds())
	isOverloaded.Store(false)
	for _, write := range writes {
		require.NoError(t, <-write.done)
	}
}

func TestRetriesOfSlotsTakeTurns(t *testing.T) {
	writer := startWriter(t, routingtest.StartCluster(t, replyWithNodeName, "a-0"), time.Hour)
	writer.mutex.Lock()
	defer writer.releaseMutex()
	now := readClock()
	var writes []*Write
	for _, slot := range []Slot{1, 1, 1, 2} {
		write := &Write{Slot: slot, retryAt: 1, state: writeFinished} // No attempt follows.
		budget := writer.getRetryBudget(write)
		budget.usedTokenCount, budget.refilledAt = maxRetryTokenCount, now
		require.False(t, writer.admitAttempt(write, now))
		writes = append(writes, write)
	}
	require.True(t, writer.admitAttempt(&Write{Slot: 1, retryAt: 1, IsUrgent: true}, now))
	require.True(t, writer.admitAttempt(&Write{Slot: 3}, now), "a new write of another slot")
	writes = append(writes, &Write{Slot: 1, state: writeFinished})
	require.False(t, writer.admitAttempt(writes[4], now), "a new write of a slot with waiting retries")
	for range 2 {
		writer.recordSuccess(&writeAttempt{write: new(Write)}, now)
	}
	for index, write := range writes {
		require.Equal(t, index >= 3, write.hasUsedToken, index)
	}
}

func TestWaitingWriteGetsNoTokenJustBeforeItsDeadline(t *testing.T) {
	budget, write := retryBudget{attemptDelay: time.Second}, &Write{Deadline: clockOrigin.Add(10 * time.Second)}
	require.True(t, budget.isWorthToken(write, 7*time.Second))
	require.False(t, budget.isWorthToken(write, 9*time.Second))
	write.mayHaveRun = true
	require.True(t, budget.isWorthToken(write, 9*time.Second), "only an attempt can end the uncertainty")
}

func TestWaitingWriteWithAShortTimeoutGetsAToken(t *testing.T) {
	const startedAt, timeout = time.Minute, 2 * time.Second
	budget, write := retryBudget{attemptDelay: maxAttemptDelay}, &Write{startedAt: startedAt, Deadline: clockOrigin.Add(startedAt + timeout)}
	require.True(t, budget.isWorthToken(write, startedAt+timeout/4), "attemptDelay may be that of an outage that has ended")
	require.False(t, budget.isWorthToken(write, startedAt+timeout*3/4))
}

func TestStalledNodeGetsABoundedNumberOfWritesOfOneSlot(t *testing.T) {
	const maxSentCount = maxFreeWriteCount + maxRetryTokenCount
	cluster := routingtest.StartCluster(t, func(routingtest.Request) string { return routingtest.OmitReply }, "a-0")
	writer, startedAt := NewWriter(connectRouter(t, cluster), WriterOptions{AttemptLifetime: time.Hour}), time.Now()
	for range 3 * maxSentCount {
		startWrite(writer, ResendNever, Write{})
	}
	writer.mutex.Lock()
	defer writer.releaseMutex()
	attemptCount := 0
	for write := range writer.writes {
		if write.attempt != nil {
			attemptCount++
		}
	}
	require.LessOrEqual(t, float64(attemptCount), maxSentCount+retryTokensPerSecond*time.Since(startedAt).Seconds())
}

func TestWritesThatANodeOnlyRefusesAreNotUncertain(t *testing.T) {
	const refusalDelay = 300 * time.Millisecond
	stalltest.Run(t, func(t testing.TB) {
		cluster := routingtest.StartCluster(t, func(routingtest.Request) string {
			time.Sleep(refusalDelay)
			return "-TRYAGAIN\r\n"
		}, "a-0")
		var writes []*testWrite
		for index := range maxWriteLinkCount {
			writer := startWriter(t, cluster, time.Hour) // On a shared link, the fake node would add up the delays.
			writes = append(writes, startWrite(writer, ResendNever, Write{Deadline: time.Now().Add(time.Second + time.Duration(index)*refusalDelay/10)}))
		}
		for _, write := range writes {
			require.ErrorIs(t, <-write.done, ErrRefused)
		}
	})
}

func TestWriteIsNotSentBehindAReplyThatOutlastsItsDeadline(t *testing.T) {
	received := make(chan struct{}, 100)
	cluster := routingtest.StartCluster(t, func(routingtest.Request) string {
		received <- struct{}{}
		return routingtest.OmitReply
	}, "a-0")
	writer := NewWriter(connectRouter(t, cluster), WriterOptions{AttemptLifetime: time.Hour})
	for range maxWriteLinkCount {
		startWrite(writer, ResendNever, Write{})
		<-received
	}
	ageAttempts := func(age time.Duration) {
		writer.mutex.Lock()
		defer writer.releaseMutex()
		for write := range writer.writes {
			write.attempt.sentAt = readClock() - age
		}
	}
	ageAttempts(time.Minute)
	require.ErrorIs(t, <-startWrite(writer, ResendNever, Write{Deadline: time.Now().Add(100 * time.Millisecond)}).done, ErrRefused)
	startWrite(writer, ResendNever, Write{Deadline: time.Now().Add(90 * time.Second)})
	<-received
}

func TestOrdinaryLatencyWithholdsNoWrite(t *testing.T) {
	const now = time.Hour
	l := &writeLink{inFlight: []*writeAttempt{{sentAt: now - time.Second}}}
	require.True(t, l.permitBeforeDeadline(&Write{startedAt: now, Deadline: clockOrigin.Add(now + time.Second/2)}, now))
}
