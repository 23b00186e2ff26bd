package node

import (
	"bytes"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// latencyRecorders measures every successful command that waits, and a sample of the local reads, which do not.
type latencyRecorders struct{ reads, writes status.LatencyRecorder }

// timeRequest returns done with a measurement that starts now.
func (r *latencyRecorders) timeRequest(request *command.Request, done func([]byte, bool)) func([]byte, bool) {
	recorder, startedAt := &r.writes, time.Now()
	if request.IsReadOnly {
		recorder = &r.reads
	}
	return func(reply []byte, isLocal bool) {
		if !bytes.HasPrefix(reply, []byte("-")) { // Quick refusals would make an outage look fast.
			recorder.Record(time.Since(startedAt), 1)
		}
		done(reply, isLocal)
	}
}
