package faultsuite

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// maxOnceAttemptCount bounds the attempts of a ONCE command of which none succeeds.
const maxOnceAttemptCount = 3

// runOnce runs command under ONCE at the worker's node, and then at least once more at a random site. It returns the
// reply of one command that lasted as long as all attempts.
func (w *worker) runOnce(ctx context.Context, key, command string) reply {
	command = fmt.Sprintf("ONCE %s:request:%d 3600 %s", key, w.lastValue.Add(1), command)
	merged := w.runCommands(ctx, consistencySample, command)[0]
	for attemptCount := 1; attemptCount == 1 || attemptCount < maxOnceAttemptCount && merged.outcome != history.Succeeded; attemptCount++ {
		other := w.newWorker(w.random.IntN(len(w.load.Sites)), w.random.Int())
		repeat := other.runCommands(ctx, consistencySample, command)[0]
		other.closeSocket()
		if merged.outcome == history.Succeeded && repeat.outcome == history.Succeeded && !slices.Equal(merged.values, repeat.values) {
			other.reportReply(fmt.Sprintf("%s, first answered with %q,", command, merged.values), repeat.values)
		}
		if merged.outcome == history.Refused || repeat.outcome == history.Succeeded {
			merged = repeat
		}
	}
	return merged
}
