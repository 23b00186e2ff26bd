package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// slotModel passes the writes of slot 0 through the load accounting of a Writer, in simulated time.
type slotModel struct {
	writer *Writer
	now    instant
}

func newSlotModel() *slotModel {
	return &slotModel{writer: &Writer{slotWriteCounts: make(map[Slot]int)}, now: time.Hour}
}

func (m *slotModel) isRefused(write *Write) bool {
	s := m.writer.getSlotLoad(write.Slot)
	return s != nil && s.refuseExcessWrite(write, m.now)
}

// runLoad takes rates a second. A write takes at least half a second.
func (m *slotModel) runLoad(duration time.Duration, arrivalRate, capacity int) (successCount, refusedCount int) {
	w, stepsPerSecond := m.writer, int(time.Second/linkCheckInterval)
	for endsAt := m.now + duration; m.now < endsAt; m.now += linkCheckInterval {
		for range min(capacity, 2*w.slotWriteCounts[0]) / stepsPerSecond {
			successCount++
			w.recordSuccess(&writeAttempt{write: new(Write)}, m.now)
			w.addSlotWrites(0, -1, m.now)
		}
		write := &Write{Deadline: clockOrigin.Add(m.now + 10*time.Second)}
		for range arrivalRate / stepsPerSecond {
			if m.isRefused(write) {
				refusedCount++
			} else {
				w.addSlotWrites(0, 1, m.now)
			}
		}
		w.maintainSlotLoads(m.now)
	}
	return successCount, refusedCount
}

func TestOverloadOfSlotRefusesOnlyExcessWrites(t *testing.T) {
	const capacity, rate = 10_000, 7000
	m := newSlotModel()
	m.runLoad(3*time.Second, rate, capacity)
	successCount, _ := m.runLoad(10*time.Second, 3*capacity, capacity)
	require.InEpsilon(t, 10*capacity, successCount, 0.01)
	require.InEpsilon(t, capacity*minOverloadDelay.Seconds(), m.writer.slotWriteCounts[0], 0.01)
	deadline := clockOrigin.Add(m.now + time.Second)
	require.True(t, m.isRefused(&Write{Deadline: deadline}))
	for name, write := range map[string]*Write{
		"other slot": {Slot: 1, Deadline: deadline}, "urgent": {IsUrgent: true, Deadline: deadline}, "no deadline": {},
		"bulk": {Identity: Identity{IsLowPriority: true}, Deadline: deadline}, "long timeout": {Deadline: deadline.Add(time.Minute)},
	} {
		require.False(t, m.isRefused(write), name)
	}
	m.runLoad(2*time.Second, rate, capacity)
	_, refusedCount := m.runLoad(5*time.Second, rate, 0)
	require.Zero(t, refusedCount, "an outage after the overload")
	m.runLoad(15*time.Second, 0, capacity)
	require.Nil(t, m.writer.getSlotLoad(0))
}

func TestOutagesAndBurstsRefuseNoWrite(t *testing.T) {
	const capacity, rate = 10_000, 7000
	type phase struct {
		duration              time.Duration
		arrivalRate, capacity int
	}
	for name, phases := range map[string][]phase{
		"outage and slow resumption": {{8 * time.Second, rate, 0}, {3 * time.Second, rate, capacity / 10}},
		"burst":                      {{linkCheckInterval, 80 * capacity, capacity}},
		"pause of the client":        {{3 * time.Second, 0, 0}, {1500 * time.Millisecond, 3 * rate, capacity / 2}},
	} {
		m := newSlotModel()
		for _, p := range append(append([]phase{{3 * time.Second, rate, capacity}}, phases...), phase{5 * time.Second, rate, capacity}) {
			_, refusedCount := m.runLoad(p.duration, p.arrivalRate, p.capacity)
			require.Zero(t, refusedCount, name)
		}
	}
}

func TestExcessWriteIsRefusedWithoutMutex(t *testing.T) {
	writer := startWriter(t, routingtest.StartCluster(t, replyWithNodeName, "a-0"), time.Hour)
	s := &slotLoad{sampleStartedAt: readClock() + time.Hour}
	s.unfinishedCount.Store(minOverloadWriteCount)
	s.overloadRate.Store(1)
	writer.slotLoads.Store(Slot(0), s)
	writer.mutex.Lock()
	err := <-startWrite(writer, ResendNever, Write{Deadline: time.Now().Add(time.Minute)}).done
	writer.mutex.Unlock()
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "TRYAGAIN")

	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	require.NoError(t, <-startWrite(writer, ResendNever, Write{Slot: 1}).done, "a write of another slot")
	require.NoError(t, <-startWrite(writer, ResendNever, Write{IsUrgent: true}).done, "an urgent write")
}

func TestSlowSuccessAddsNoAttemptToBacklogOfNode(t *testing.T) {
	writer := startWriter(t, routingtest.StartCluster(t, replyWithNodeName, "a-0"), time.Hour)
	writer.mutex.Lock()
	defer writer.releaseMutex()
	const waitingCount = 5
	now, budget := readClock(), writer.getRetryBudget(new(Write))
	budget.usedTokenCount, budget.refilledAt = maxRetryTokenCount, now
	for range waitingCount {
		require.False(t, writer.admitAttempt(&Write{retryAt: 1, state: writeFinished}, now)) // No attempt follows.
	}
	writer.recordSuccess(&writeAttempt{write: &Write{hasUsedToken: true}, sentAt: now - 2*maxAttemptDelay}, now)
	startedCount := waitingCount - len(budget.waitingWrites[0])
	require.LessOrEqual(t, startedCount, 1+tokensPerSuccess)
	assert.LessOrEqual(knownissue.ExpectFailure(t, "write-backlog-outlasts-stall"), startedCount, 1, "attempts that replace the answered one")
}
