package clock

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// refreshInterval is the age at which Read replaces the anchor.
	refreshInterval = int64(time.Millisecond)
	// skewTolerance is the largest change of wall minus monotonic time that does not cause a check for suspend.
	skewTolerance = int64(100 * time.Microsecond)
	// maxSampleAttempts bounds the repetitions of a measurement that preemption made imprecise.
	maxSampleAttempts = 8
	// slewPercent covers a monotonic clock slewed by -10%, against which raw time runs 11.1% faster.
	slewPercent = 12
	// maxSuspendError bounds the error of the time in suspend. Linux may take that time from two readings of a
	// real-time clock that counts whole seconds, and adjusts it by the rounding of earlier suspends.
	maxSuspendError = 2 * time.Second
)

// Options configures a Clock.
type Options struct {
	// Bound provides the error bound of the wall clock. If it is nil, every wall interval is Unbounded.
	Bound BoundSource
	// Offset emulates a wall clock that is wrong by this much from the start.
	Offset time.Duration
	// DisruptionMarker, if not nil, changes whenever a hypervisor has disrupted the clocks. That counts as a suspend of
	// unknown length, so the elapsed time gains at least the duration of SetMaxLeaseDuration.
	DisruptionMarker *atomic.Uint64
	// ReadHostTime, if not nil, returns the hypervisor's clock in nanoseconds. Every reading of the Clock calls it, and takes a
	// lead over the guest's clocks as a disruption.
	ReadHostTime func() (int64, error)
	// StopsInPauses emulates a guest whose clocks stop while the process is paused.
	StopsInPauses bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Clock implements Source on the operating system's clocks.
// ReadFast stays close to Read only if Read is called regularly: it gains 6 ms in 50 ms.
type Clock struct {
	system    systemClocks
	bound     BoundSource
	logger    *slog.Logger
	offset    atomic.Int64
	anchor    atomic.Pointer[anchor]
	stepCount atomic.Uint64

	disruptionMarker    *atomic.Uint64
	hasDisruptionMarker bool
	disruptionMargin    atomic.Int64
	hostClock           func() (int64, error)
	hostFailureLog      sync.Once

	mutex            sync.Mutex // Serializes refreshes, and guards the fields below.
	trustedSkew      skewRange  // Without the time in suspend.
	initialSuspended int64
	checkedSkew      int64 // The skew at the last check for suspend.
	suspended        int64 // Since New. It never decreases.
	suspendMargin    int64 // maxSuspendError for each suspend, and disruptionMargin for each disruption.
	resumedAt        Instant
	isStepped        bool
	// A measuredSource is measuring steps of the total size measuringStepSize. Those of laterStepSize came meanwhile, and are next.
	measuringStepSize, laterStepSize int64
}

// anchor is an immutable checked reading, from which later readings are extrapolated.
type anchor struct {
	sample           sample // Taken before reading, so that the time since it is never underestimated.
	reading          Reading
	suspended        int64  // With its margin.
	disruptionMarker uint64 // Loaded before sample. Readers load it after theirs.
	hostTime         int64  // Read after sample. Readers read it before theirs.
	// readDuration is the monotonic time from sample until after reading.
	readDuration int64
	// maxWallLead is how much more than the monotonic clock the wall clock may advance without a step.
	maxWallLead int64
}

// skewRange contains wall minus monotonic time, which only a step or a suspend changes.
type skewRange struct{ low, high int64 }

// New returns a Clock.
func New(options Options) *Clock {
	if options.StopsInPauses {
		return newClock(options, &pausingClocks{origin: time.Now()})
	}
	return newClock(options, &kernelClocks{origin: time.Now()})
}

func newClock(options Options, system systemClocks) *Clock {
	c := &Clock{system: system, bound: options.Bound, hostClock: options.ReadHostTime, logger: cmp.Or(options.Logger, slog.Default())}
	c.disruptionMarker, c.hasDisruptionMarker = cmp.Or(options.DisruptionMarker, new(atomic.Uint64)), options.DisruptionMarker != nil
	c.SetMaxLeaseDuration(0)
	c.SetOffset(options.Offset)
	c.initialSuspended = system.readSuspended()
	_, _, c.trustedSkew = c.measureSkew()
	c.checkedSkew = c.trustedSkew.low
	c.refreshAnchor()
	return c
}

// SetOffset emulates a step of the wall clock to offset from the system's. It replaces Options.Offset.
// The Clock has to detect the step like a real one.
func (c *Clock) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }

// GetStepCount returns how often the wall clock has stepped beyond its error bound.
func (c *Clock) GetStepCount() uint64 { return c.stepCount.Load() }

// Close makes every later wall interval Unbounded. Elapsed time remains valid.
func (c *Clock) Close() {
	c.mutex.Lock()
	c.bound = nil
	c.mutex.Unlock()
	c.refreshAnchor()
}

// Read implements Source. It normally makes one system call.
func (c *Clock) Read() Reading {
	anchor := c.anchor.Load()
	// The sample is taken last, so that it reveals a suspend that elapsed omits.
	elapsed, hostTime, now := Instant(c.system.readRaw()+anchor.suspended), c.readHostTime(), c.readSample()
	monotonicAge, wallAge := anchor.getAges(now)
	if monotonicAge >= refreshInterval || isBeyondTolerance(wallAge-monotonicAge) || c.isDisrupted(anchor, hostTime, monotonicAge) {
		return c.refreshAnchor()
	}
	reading := anchor.reading
	reading.Elapsed, reading.Wall, reading.SystemTime = elapsed, anchor.extrapolateWall(monotonicAge, wallAge), now.wall
	return reading
}

// ReadFast implements Source. It writes no shared memory.
func (c *Clock) ReadFast() Reading {
	anchor := c.anchor.Load() // Loaded before the sample is taken, so monotonicAge is not negative.
	hostTime := c.readHostTime()
	monotonicAge, wallAge := anchor.getAges(c.readSample())
	age := max(monotonicAge, wallAge) // Only the wall clock includes suspend.
	maxAge := age + age/100*slewPercent + skewTolerance
	if wallAge-monotonicAge > skewTolerance {
		maxAge += int64(maxSuspendError)
	}
	wall := anchor.extrapolateWall(monotonicAge, wallAge)
	if c.isDisrupted(anchor, hostTime, monotonicAge) {
		maxAge, wall = maxAge+c.disruptionMargin.Load(), Unbounded
	}
	minAge := max(monotonicAge-anchor.readDuration, 0) / 100 * (100 - slewPercent)
	return Reading{
		Elapsed: anchor.reading.Elapsed + Instant(maxAge), ElapsedError: time.Duration(maxAge - minAge),
		ResumedAt: anchor.reading.ResumedAt, Wall: wall,
	}
}

func (c *Clock) isDisrupted(since *anchor, hostTime, monotonicAge int64) bool {
	return c.disruptionMarker.Load() != since.disruptionMarker || since.hasHostPaused(hostTime, monotonicAge)
}

func (a *anchor) getAges(now sample) (monotonicAge, wallAge int64) {
	return now.monotonic - a.sample.monotonic, now.wall - a.sample.wall
}

// extrapolateWall advances the checked interval by monotonic time, which is disciplined like the wall clock but
// never steps. A lead of the wall clock may be a suspend, so Latest includes it.
func (a *anchor) extrapolateWall(monotonicAge, wallAge int64) Interval {
	wall, age := a.reading.Wall, max(monotonicAge, wallAge)
	if !wall.IsBounded() || age > int64(BoundValidity) || wallAge-monotonicAge > a.maxWallLead {
		return Unbounded
	}
	return Interval{Earliest: wall.Earliest + monotonicAge, Latest: wall.Latest + age}
}

func (c *Clock) readSample() sample {
	now := c.system.readSample()
	now.wall += c.offset.Load()
	return now
}

// measureSkew brackets the skew between two samples. Preemption widens the range but never moves it off the
// true value, so it cannot look like a step.
func (c *Clock) measureSkew() (before, after sample, skew skewRange) {
	for range maxSampleAttempts {
		before, after = c.readSample(), c.readSample()
		skew = skewRange{low: before.wall - after.monotonic, high: after.wall - before.monotonic}
		if skew.low <= skew.high && skew.high-skew.low < skewTolerance/4 {
			break
		}
	}
	return before, after, skew
}

func (c *Clock) refreshAnchor() Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	marker := c.disruptionMarker.Load()
	before, after, skew := c.measureSkew()
	hostTime := c.readHostTime()
	isDisrupted := c.checkDisruption(marker, hostTime)
	hasResumed := c.checkSuspend(skew) || isDisrupted
	next := &anchor{sample: before, suspended: c.suspended + c.suspendMargin, disruptionMarker: marker, hostTime: hostTime}
	elapsed := Instant(c.system.readRaw() + next.suspended)
	next.readDuration = c.readSample().monotonic - before.monotonic
	if hasResumed {
		c.resumedAt = elapsed
	}
	next.reading = Reading{Elapsed: elapsed, ResumedAt: c.resumedAt, Wall: Unbounded, SystemTime: after.wall}
	expected := skewRange{low: c.trustedSkew.low + c.suspended, high: c.trustedSkew.high + c.suspended}
	if bound, isBounded := c.getErrorBound(skew, expected); isBounded {
		// After a step within the bound, either the old or the new wall time may be the correct one.
		next.reading.Wall = Interval{
			Earliest: min(before.wall, before.monotonic+expected.low) - bound,
			Latest:   max(after.wall, after.monotonic+expected.high) + bound,
		}
		next.maxWallLead = bound + skewTolerance + skew.high - skew.low
	}
	c.anchor.Store(next)
	return next.reading
}

// SetMaxLeaseDuration sets the time that a disruption must outlast.
func (c *Clock) SetMaxLeaseDuration(duration time.Duration) {
	c.disruptionMargin.Store(int64(max(duration, maxSuspendError)))
}

// checkDisruption adds disruptionMargin to the elapsed time if marker or hostTime shows a disruption since the anchor.
func (c *Clock) checkDisruption(marker uint64, hostTime int64) (isDisrupted bool) {
	previous := c.anchor.Load()
	if previous == nil || previous.disruptionMarker == marker && !previous.hasHostPaused(hostTime, c.readSample().monotonic-previous.sample.monotonic) {
		return false
	}
	c.suspendMargin += c.disruptionMargin.Load()
	c.logger.Warn("the hypervisor has disrupted the clocks, as in a live migration; all leases of this node have ended")
	return true
}

// checkSuspend updates the time in suspend, and reports whether the machine has resumed since the last check.
func (c *Clock) checkSuspend(skew skewRange) (hasResumed bool) {
	if !isBeyondTolerance(skew.low-c.checkedSkew) && !isBeyondTolerance(skew.high-c.checkedSkew) {
		return false
	}
	increase := max(c.system.readSuspended()-c.initialSuspended-c.suspended, 0)
	c.suspended, c.checkedSkew = c.suspended+increase, skew.low
	if !isBeyondTolerance(increase) {
		return false
	}
	c.suspendMargin += int64(maxSuspendError)
	return true
}

// getErrorBound returns the bound that applies at skew, if there is one. It logs each step beyond the source's bound, and each recovery.
func (c *Clock) getErrorBound(skew, expected skewRange) (bound int64, isBounded bool) {
	if c.bound == nil {
		return 0, false
	}
	sourceBound, isKnown := c.bound.GetErrorBound()
	bound = int64(sourceBound)
	step := max(0, skew.low-expected.high) + min(0, skew.high-expected.low)
	stepSize := max(step, -step)
	source, isMeasured := c.bound.(measuredSource)
	if !isMeasured {
		if isKnown && stepSize > bound {
			c.reportStep(step, bound, "wall time is unbounded until it steps back or the node restarts")
		} else if isKnown {
			c.reportRecovery(bound)
		}
		return bound, isKnown && stepSize <= bound
	}
	if !isKnown {
		bound = int64(maxMeasuredBound)
	}
	// The daemon would measure a real offset, but cannot see an emulated one.
	bound += int64(time.Duration(c.offset.Load()).Abs())
	if stepSize > min(bound, skewTolerance) {
		c.trustedSkew = skewRange{low: skew.low - c.suspended, high: skew.high - c.suspended}
		c.laterStepSize += stepSize
		if stepSize > min(bound, int64(maxMeasuredBound)) {
			c.reportStep(step, bound, "its bound is wider, or lost, until the clock source has measured it again")
		}
	}
	if c.measuringStepSize == 0 || source.hasMeasuredStep() {
		if c.measuringStepSize, c.laterStepSize = c.laterStepSize, 0; c.measuringStepSize > 0 {
			source.recordStep()
		}
	}
	// The time before the steps may be the right one, and the daemon's correction may overshoot by as much.
	bound += 2 * (c.measuringStepSize + c.laterStepSize)
	if isBounded = isKnown && bound <= int64(maxMeasuredBound); isBounded && c.measuringStepSize == 0 {
		c.reportRecovery(bound)
	}
	return bound, isBounded
}

func (c *Clock) reportStep(step, bound int64, effect string) {
	if !c.isStepped {
		c.isStepped = true
		c.stepCount.Add(1)
		c.logger.Warn("wall clock stepped beyond its error bound; "+effect, "step", time.Duration(step), "bound", time.Duration(bound))
	}
}

func (c *Clock) reportRecovery(bound int64) {
	if c.isStepped {
		c.isStepped = false
		c.logger.Info("wall clock is within its error bound again", "bound", time.Duration(bound))
	}
}

func isBeyondTolerance(difference int64) bool { return max(difference, -difference) > skewTolerance }
