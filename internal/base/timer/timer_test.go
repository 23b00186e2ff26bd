package timer

import (
	"sync"
	"testing"
	"time"
)

// TestSleepLastsAtLeastDelay reuses timers, and has more callers than there are idle timers.
func TestSleepLastsAtLeastDelay(t *testing.T) {
	var group sync.WaitGroup
	for range 100 {
		group.Go(func() {
			for _, delay := range []time.Duration{0, 300 * time.Microsecond, time.Nanosecond, time.Millisecond} {
				startedAt := time.Now()
				if Sleep(delay); time.Since(startedAt) < delay {
					t.Errorf("Sleep returned after %v, expected at least %v", time.Since(startedAt), delay)
				}
			}
		})
	}
	group.Wait()
}
