package clock

import (
	"sync"
	"time"
)

// minEmulatedPause exceeds the time between two readings of a running node, whose engine ticks at least every 50 ms.
const minEmulatedPause = int64(80 * time.Millisecond)

// pausingClocks emulates a guest whose clocks stop while its process is paused. It derives all clocks from the monotonic
// one, and omits each gap of over minEmulatedPause between two readings.
type pausingClocks struct {
	origin                  time.Time
	mutex                   sync.Mutex
	lastReadAt, runningTime int64
}

func (p *pausingClocks) readSample() sample {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gap := int64(time.Since(p.origin)) - p.lastReadAt
	if p.lastReadAt += gap; gap <= minEmulatedPause {
		p.runningTime += gap
	}
	return sample{wall: p.origin.UnixNano() + p.runningTime, monotonic: p.runningTime}
}

// readRaw starts at one hour, because an Instant is positive.
func (p *pausingClocks) readRaw() int64 { return int64(time.Hour) + p.readSample().monotonic }

func (*pausingClocks) readSuspended() int64 { return 0 }
