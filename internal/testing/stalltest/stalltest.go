// Package stalltest runs scenarios that depend on real timeouts.
//
// Such a scenario sleeps for a part of a timeout, and expects that the rest has not passed. A stall of the process breaks
// that precondition, so a failure during a measured stall says nothing about the product.
package stalltest

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	sampleInterval = 10 * time.Millisecond
	// maxStall is below the margin of every scenario. It limits the sum of an attempt's stalls.
	maxStall        = 100 * time.Millisecond
	maxAttemptCount = 5
)

// Run fails t unless an attempt of scenario passes. It repeats a failed attempt only if the process stalled before the first failure.
func Run(t testing.TB, scenario func(t testing.TB)) {
	t.Helper()
	runAttempts(t, scenario, startStallMeter)
}

func runAttempts(t testing.TB, scenario func(t testing.TB), startMeter func(context.Context) (getStall func() time.Duration)) {
	t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		a := &attempt{TB: t, getStall: startMeter(ctx)}
		a.runScenario(scenario)
		cancel()
		if !a.Failed() {
			return
		}
		if a.stall < maxStall || attemptCount == maxAttemptCount {
			t.Fatalf("attempt %d failed after stalls of %v", attemptCount, a.stall)
			return
		}
		t.Logf("attempt %d is void, because the process stalled for %v", attemptCount, a.stall)
	}
}

// startStallMeter returns a function that sums the gaps in which a goroutine ran over one sampleInterval late.
func startStallMeter(ctx context.Context) func() time.Duration {
	var mutex sync.Mutex
	var total time.Duration
	sampledAt := time.Now()
	getStall := func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		if gap := time.Since(sampledAt); gap > 2*sampleInterval {
			total += gap - sampleInterval
		}
		sampledAt = time.Now()
		return total
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
			getStall()
		}
	}()
	return getStall
}

// attempt logs failures without failing the test, and has its own context and cleanups.
type attempt struct {
	testing.TB
	ctx      context.Context
	getStall func() time.Duration

	mutex     sync.Mutex
	hasFailed bool
	// stall is the result of getStall at the first failure.
	stall    time.Duration
	cleanups []func()
}

func (a *attempt) runScenario(scenario func(t testing.TB)) {
	var cancel context.CancelFunc
	a.ctx, cancel = context.WithCancel(a.TB.Context())
	var group sync.WaitGroup // FailNow ends its goroutine.
	group.Go(func() { scenario(a) })
	group.Wait()
	cancel()
	a.mutex.Lock()
	cleanups := a.cleanups
	a.mutex.Unlock()
	for _, cleanup := range slices.Backward(cleanups) {
		group.Go(cleanup)
		group.Wait()
	}
}

func (a *attempt) Context() context.Context { return a.ctx }

func (a *attempt) Cleanup(cleanup func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cleanups = append(a.cleanups, cleanup)
}

func (a *attempt) Failed() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.hasFailed
}

func (a *attempt) Fail() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.hasFailed {
		a.hasFailed, a.stall = true, a.getStall()
	}
}

func (a *attempt) FailNow() {
	a.Fail()
	runtime.Goexit()
}

func (a *attempt) Error(arguments ...any) {
	a.Helper()
	a.Errorf("%s", fmt.Sprintln(arguments...))
}

func (a *attempt) Errorf(format string, arguments ...any) {
	a.Helper()
	a.Fail()
	a.Logf(format, arguments...)
}

func (a *attempt) Fatal(arguments ...any) {
	a.Helper()
	a.Error(arguments...)
	a.FailNow()
}

func (a *attempt) Fatalf(format string, arguments ...any) {
	a.Helper()
	a.Errorf(format, arguments...)
	a.FailNow()
}
