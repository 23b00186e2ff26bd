package clock

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testBound = time.Millisecond

// fakeClocks is a system whose wall clock is exact, and whose threads are preempted at random.
type fakeClocks struct {
	wall, monotonic, raw, suspended int64
	rawRate                         float64 // Raw time per unit of monotonic time.
	preemptionProbability           float64
	random                          *rand.Rand
}

func (f *fakeClocks) advanceTime(duration time.Duration) {
	f.wall += int64(duration)
	f.monotonic += int64(duration)
	f.raw += int64(float64(duration) * f.rawRate)
}

func (f *fakeClocks) suspendSystem(duration time.Duration) {
	f.wall += int64(duration)
	f.suspended += int64(duration)
}

func (f *fakeClocks) injectPreemption() {
	if f.random.Float64() < f.preemptionProbability {
		f.advanceTime(time.Duration(f.random.Int64N(int64(20 * time.Millisecond))))
	}
}

func (f *fakeClocks) readSample() sample {
	f.injectPreemption()
	wall := f.wall
	f.injectPreemption()
	return sample{wall: wall, monotonic: f.monotonic}
}

func (f *fakeClocks) readRaw() int64 {
	f.injectPreemption()
	return f.raw
}

func (f *fakeClocks) readSuspended() int64 { return f.suspended }

func newFakeSystem() *fakeClocks {
	return &fakeClocks{wall: 1e18, raw: 1e9, rawRate: 1, random: rand.New(rand.NewPCG(1, 2))}
}

func newFakeClock(offset time.Duration) (*Clock, *fakeClocks, *bytes.Buffer) {
	system := newFakeSystem()
	output := new(bytes.Buffer)
	options := Options{Bound: StatedBound(testBound), Offset: offset, Logger: slog.New(slog.NewTextHandler(output, nil))}
	return newClock(options, system), system, output
}

// checkReadings checks both methods against the true time at the start and the end of each call.
func checkReadings(t *testing.T, clock *Clock, system *fakeClocks) Reading {
	t.Helper()
	var reading Reading
	for _, read := range []func() Reading{clock.ReadFast, clock.Read} {
		start := *system
		reading = read()
		if expected := start.raw + start.suspended; int64(reading.Elapsed) < expected {
			t.Fatalf("Elapsed is %d, expected at least %d", reading.Elapsed, expected)
		}
		if limit := system.raw + system.suspended + clock.suspendMargin; int64(reading.Elapsed.Add(-reading.ElapsedError)) > limit {
			t.Fatalf("Elapsed is %d with an error of %v, expected at most %d", reading.Elapsed, reading.ElapsedError, limit)
		}
		if reading.Wall.Earliest > system.wall || reading.Wall.Latest < start.wall {
			t.Fatalf("Wall is %+v, but the call lasted from %d to %d", reading.Wall, start.wall, system.wall)
		}
	}
	require.Zero(t, reading.ElapsedError, "ElapsedError of Read")
	return reading
}

func TestReadingsUnderSlewPreemptionAndSuspend(t *testing.T) {
	clock, system, output := newFakeClock(900 * time.Microsecond)
	for range 50_000 {
		system.rawRate = []float64{1 / 1.1, 1, 1 / 0.9}[system.random.IntN(3)]
		system.preemptionProbability = []float64{0, 0.1, 1}[system.random.IntN(3)]
		system.advanceTime(time.Duration(system.random.Int64N(1 << system.random.IntN(27))))
		if system.random.IntN(100) == 0 {
			system.suspendSystem(time.Duration(1+system.random.IntN(60)) * time.Second)
		}
		if !checkReadings(t, clock, system).Wall.IsBounded() {
			t.Fatalf("Read is unbounded without a step; log: %s", output)
		}
	}
}

func TestMismeasuredSuspendShortensNoLeaseAndNoWait(t *testing.T) {
	const trueDuration = 1200 * time.Millisecond
	for _, measurementError := range []time.Duration{-time.Second, time.Second} {
		clock, system, _ := newFakeClock(0)
		start := clock.Read().Elapsed
		system.suspendSystem(trueDuration + measurementError)
		require.GreaterOrEqual(t, clock.ReadFast().Elapsed.Sub(start), trueDuration, "age of a lease in a local read")
		require.GreaterOrEqual(t, clock.Read().Elapsed.Sub(start), trueDuration, "age of a lease in the engine")
		require.LessOrEqual(t, clock.Read().GetMinAge(start), trueDuration, "age of a grant")
		system.advanceTime(time.Minute)
		require.Equal(t, time.Minute, clock.Read().GetMinAge(start))
	}
}

func TestExpiryFollowsSystemTimeAfterStep(t *testing.T) {
	for _, step := range []time.Duration{-time.Second, time.Second, time.Hour} {
		chrony := startFakeChrony(t, false)
		chrony.pollReply(buildReply())
		for _, source := range []BoundSource{nil, StatedBound(testBound), chrony.monitor} {
			system := newFakeSystem()
			clock := newClock(Options{Bound: source, Logger: chrony.monitor.logger}, system)
			require.Equal(t, source != nil, clock.Read().Wall.IsBounded())
			system.wall += int64(step)
			for range 2 { // The second reading is extrapolated.
				reading := clock.Read()
				var path Path // From the only voter to itself.
				own := reading.GetOwnTime()
				path.AddExchange(Exchange{SentAt: reading.Elapsed, ReceivedAt: reading.Elapsed, LatestAtRequest: own.Latest, EarliestAtReply: own.Earliest}, 0)
				quorum := path.GetEstimate(reading, 0)
				times := quorum.GetTimes(&reading)
				require.False(t, times.Visibility.IsBounded())
				require.Less(t, times.Expiry.GetWidth(), time.Microsecond)
				require.InDelta(t, 0, times.Expiry.Earliest-system.wall, float64(time.Microsecond))
				system.advanceTime(100 * time.Microsecond)
			}
		}
	}
}

func TestStepIsUnboundedUntilReverted(t *testing.T) {
	for _, step := range []time.Duration{2 * testBound, -2 * testBound, time.Hour, -time.Hour} {
		clock, system, output := newFakeClock(0)
		clock.SetOffset(step)
		for range 3 {
			if checkReadings(t, clock, system).Wall.IsBounded() || clock.ReadFast().Wall.IsBounded() {
				t.Fatalf("interval is bounded after a step of %v", step)
			}
			system.advanceTime(time.Minute)
		}
		clock.SetOffset(testBound / 2)
		if !checkReadings(t, clock, system).Wall.IsBounded() {
			t.Fatalf("interval is unbounded after a step of %v was reverted", step)
		}
		if warningCount := strings.Count(output.String(), "WARN"); warningCount != 1 {
			t.Fatalf("log has %d warnings, expected 1: %s", warningCount, output)
		}
	}
}

func TestStepWithinBoundWidensInterval(t *testing.T) {
	clock, system, _ := newFakeClock(900 * time.Microsecond)
	clock.SetOffset(1800 * time.Microsecond)
	if wall := checkReadings(t, clock, system).Wall; wall.Latest-wall.Earliest != 2_900_000 {
		t.Fatalf("interval is %+v, expected a width of 2.9ms", wall)
	}
}

func TestIntervalIsUnboundedWithoutCurrentBound(t *testing.T) {
	clock, system, _ := newFakeClock(0)
	system.advanceTime(2 * BoundValidity)
	if clock.ReadFast().Wall.IsBounded() {
		t.Error("ReadFast is bounded with an expired anchor")
	}
	clock.Close()
	for _, source := range []Source{clock, New(Options{}), New(Options{Bound: StatedBound(-1)})} {
		if source.Read().Wall != Unbounded || source.ReadFast().Wall != Unbounded {
			t.Error("interval is bounded without a known bound")
		}
	}
}

func TestConcurrentReadsOfSystemClock(t *testing.T) {
	clock := New(Options{Bound: StatedBound(testBound)})
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			var previous Instant
			for range 20_000 {
				start := time.Now().UnixNano()
				reading, fast := clock.Read(), clock.ReadFast()
				if reading.Elapsed < max(1, previous) || fast.Elapsed < reading.Elapsed {
					t.Errorf("Elapsed is %d after %d, and %d from ReadFast", reading.Elapsed, previous, fast.Elapsed)
					return
				}
				if !reading.Wall.IsBounded() || reading.Wall.Latest < start || reading.Wall.Earliest > time.Now().UnixNano() {
					t.Errorf("Wall is %+v for a call at %d", reading.Wall, start)
					return
				}
				previous = reading.Elapsed
			}
		})
	}
	group.Wait()
	if allocationCount := testing.AllocsPerRun(100, func() { clock.ReadFast() }); allocationCount != 0 {
		t.Errorf("ReadFast makes %v allocations, expected 0", allocationCount)
	}
}

func BenchmarkClock(b *testing.B) {
	clock := New(Options{Bound: StatedBound(testBound)})
	for name, read := range map[string]func() Reading{"Read": clock.Read, "ReadFast": clock.ReadFast} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
