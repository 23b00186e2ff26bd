package node

import (
	"math/rand/v2"
	"time"

	"leasekv/internal/command"
	"leasekv/internal/status"
)

// localReadSampleInterval is the mean number of local reads for each that is timed. Timing all of them would add
// two clock reads and a contended counter to each.
const localReadSampleInterval = 64

// latencyRecorders measures every command that waits, and a sample of the local reads, which do not.
type latencyRecorders struct{ reads, writes status.LatencyRecorder }

// startLocalRead returns the time for finishLocalRead, or the zero time if this read is not in the sample.
func startLocalRead() time.Time {
	if rand.Uint32()%localReadSampleInterval == 0 {
		return time.Now()
	}
	return time.Time{}
}

func (r *latencyRecorders) finishLocalRead(startedAt time.Time, isServed bool) {
	if isServed && !startedAt.IsZero() {
		r.reads.Record(time.Since(startedAt), localReadSampleInterval)
	}
}

// timeRequest returns done with a measurement that starts now.
func (r *latencyRecorders) timeRequest(request *command.Request, done func([]byte, bool)) func([]byte, bool) {
	recorder, startedAt := &r.writes, time.Now()
	if request.IsReadOnly {
		recorder = &r.reads
	}
	return func(reply []byte, isLocal bool) {
		recorder.Record(time.Since(startedAt), 1)
		done(reply, isLocal)
	}
}
