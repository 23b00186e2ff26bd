package resp

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// maxClockBoundMicroseconds keeps a bound within the range of clock.Instant.
const maxClockBoundMicroseconds = math.MaxInt64 / int64(time.Microsecond)

const errClockBehind command.Error = "TRYAGAIN the clock of this node is behind the bound of CLIENT CLOCK"

// clockIncarnation identifies the elapsed clock of this process. It is positive.
var clockIncarnation = rand.Int64() | 1

// clockLag is a period in which the node's clock has been behind every bound of a connection.
type clockLag struct {
	maxLag time.Duration
	// increasedAt is when a bound last revealed a further pause.
	increasedAt clock.Instant
}

// lagResolution exceeds the variation of the fastest commands' transit time.
const lagResolution = time.Millisecond

// recordBound returns the time of a pause that bound confirms and that no longer affects any lease or estimate, or zero.
// The node may never detect that pause itself, and the client would keep its bound.
func (l *clockLag) recordBound(bound clock.Instant, sample clock.Sample) (resumedAt clock.Instant) {
	switch lag := bound.Sub(sample.Elapsed); {
	case lag <= 0:
		*l = clockLag{}
	case l.increasedAt == 0 || lag-lagResolution > l.maxLag:
		*l = clockLag{maxLag: lag, increasedAt: sample.Elapsed}
	case sample.Elapsed.Sub(l.increasedAt) > sample.RecoveryDuration:
		return l.increasedAt
	}
	return 0
}

// handleClientClock takes the client's lower bound of the node's elapsed time, which reveals a pause that has stopped the
// clock. It replies with a sample from which the client computes its next bounds.
func (c *connection) handleClientClock(arguments [][]byte) error {
	sample := c.server.backend.SampleClock()
	if len(arguments) > 2 {
		bound, err := parseClockBound(arguments[2:])
		if err != nil {
			return err
		}
		sample.ResumedAt = max(sample.ResumedAt, c.clockLag.recordBound(bound, sample))
		if bound <= sample.Elapsed {
			bound = 0 // The clock never decreases, so the reads need not check it.
		}
		c.pipeline.clockBound.Store(int64(bound))
	}
	c.appendArrayHeader(3)
	for _, value := range [...]int64{clockIncarnation, time.Duration(sample.Elapsed).Microseconds(), time.Duration(sample.ResumedAt).Microseconds()} {
		c.output = command.AppendInteger(c.output, value)
	}
	return nil
}

// parseClockBound takes an incarnation and a time in microseconds. It returns zero for the bound of another process.
func parseClockBound(arguments [][]byte) (clock.Instant, error) {
	if len(arguments) != 2 {
		return 0, command.NewArityError("client|clock")
	}
	incarnation, err := command.ParseInteger(arguments[0])
	if err != nil || incarnation < 0 {
		return 0, fmt.Errorf("ERR incarnation is '%.128s', expected a non-negative integer", arguments[0])
	}
	microseconds, err := command.ParseInteger(arguments[1])
	if err != nil || microseconds < 0 || microseconds > maxClockBoundMicroseconds {
		return 0, fmt.Errorf("ERR bound is '%.128s', expected 0 to %d microseconds", arguments[1], maxClockBoundMicroseconds)
	}
	if incarnation != clockIncarnation {
		return 0, nil
	}
	return clock.Instant(time.Duration(microseconds) * time.Microsecond), nil
}

// getUnreachedClockBound returns the connection's bound while the node's clock is behind it, and otherwise zero.
func (p *pipeline) getUnreachedClockBound() clock.Instant {
	bound := clock.Instant(p.clockBound.Load())
	if bound == 0 || p.server.backend.ReadElapsedTime() >= bound {
		return 0
	}
	return bound
}

// readCached is Backend.ReadCached, unless the connection's bound shows that the node's lease may have expired.
func (p *pipeline) readCached(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed, needsDisk bool) {
	if p.getUnreachedClockBound() != 0 {
		return clock.Unbounded, false, false
	}
	size := len(*buffer)
	if now, isServed, needsDisk = p.server.backend.ReadCached(slot, keys, records, buffer); !isServed {
		*buffer = (*buffer)[:size]
	}
	return now, isServed, needsDisk
}
