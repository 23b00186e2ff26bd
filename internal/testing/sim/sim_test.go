package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds and TestFailoverTime")
	seedCount = flag.Uint64("seed-count", defaultSeedCount, "number of seeds of TestSeeds")
	isTraced  = flag.Bool("trace-events", false, "write the trace of each run to standard output")
	// requiredSetting makes a search for failures of one rare setting or fault cheaper.
	requiredSetting = flag.String("setting", "", "run only the seeds whose settings, as the trace prints them, contain this text; \"disasters\" selects those of forced recovery")
)

func TestMain(m *testing.M) {
	flag.BoolVar(&printsFingerprints, "print-fingerprints", false, "write the fingerprint of each run to standard output")
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(10 << 30) // Otherwise the heap grows to nine times the live size, which reaches 6 GiB in long tests.
	os.Exit(m.Run())
}

func getTraceOutput() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

func isSelectedSeed(seed uint64) bool {
	if *requiredSetting == "disasters" {
		return isDisasterSeed(seed)
	}
	return strings.Contains(fmt.Sprintf("%+v", drawSettings(seed)), *requiredSetting)
}

// runSeeds calls run for count seeds from first-seed on, on all CPUs.
func runSeeds(t *testing.T, count uint64, run func(seed uint64)) {
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	stopsAtFailure := flag.Lookup("test.failfast").Value.String() == "true"
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= count && (!stopsAtFailure || !t.Failed()); number = startedCount.Add(1) {
				run(*firstSeed + number - 1)
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runSeeds(t, *seedCount, func(seed uint64) {
		if !isSelectedSeed(seed) {
			return
		}
		result := Run(seed, getTraceOutput())
		if result.Violation != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestSeeds -first-seed %d -seed-count 1 -trace-events", seed, result.Violation, seed)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range result.Counts {
			counts[name] += count
		}
	})
	t.Logf("counts: %v", counts)
	if *seedCount < defaultSeedCount || *requiredSetting != "" || t.Failed() {
		return
	}
	// A marked time has no lower bound to check, so needless marks would hide wrong times.
	if inexactCount, exactCount := counts["inexact change time"], counts["exact change time"]; 20*inexactCount > exactCount {
		t.Errorf("%d change times are inexact and %d exact, expected a ratio of at most 1 to 20", inexactCount, exactCount)
	}
	for _, name := range []string{"local read", "preempted read", "refused command", "uncertain command", "election", "snapshot", "recovery", "random decision", "repeated ONCE", "logged read", "local read of an expired key",
		"streamed change", "stream gap", "incremental stream snapshot"} {
		if counts[name] == 0 {
			t.Errorf("the count of %q is 0 after %d seeds", name, *seedCount)
		}
	}
}

func TestRunsOfOneSeedAreIdentical(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		var firstTrace, secondTrace bytes.Buffer
		first, second, untraced := Run(seed, &firstTrace), Run(seed, &secondTrace), Run(seed, nil)
		if first.Fingerprint != second.Fingerprint || first.Fingerprint != untraced.Fingerprint || !maps.Equal(first.Counts, untraced.Counts) {
			t.Errorf("seed %d has the results %+v, %+v and %+v, expected equal ones", seed, first, second, untraced)
		}
		// The first line has the address of a function.
		_, firstEvents, _ := strings.Cut(firstTrace.String(), "\n")
		if _, secondEvents, _ := strings.Cut(secondTrace.String(), "\n"); firstEvents == "" || firstEvents != secondEvents {
			t.Errorf("seed %d has traces of %d and %d bytes, expected equal ones", seed, len(firstEvents), len(secondEvents))
		}
	}
}
