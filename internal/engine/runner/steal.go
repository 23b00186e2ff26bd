package runner

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
)

const stealWindow = time.Second

// stealMeter measures the share of the machine's CPU time that its hypervisor withholds.
type stealMeter struct {
	nextReadAt atomic.Int64
	share      atomic.Pointer[float64]

	mutex     sync.Mutex
	lastTimes status.MachineTimes
}

// machineSteal serves all shards.
var machineSteal stealMeter

// getShare returns a moving average of the last few windows. It does not block.
func (m *stealMeter) getShare(now time.Duration) float64 {
	if dueAt := m.nextReadAt.Load(); int64(now) >= dueAt && m.nextReadAt.CompareAndSwap(dueAt, int64(now+stealWindow)) {
		go func() { m.addTimes(status.ReadMachineTimes()) }()
	}
	if share := m.share.Load(); share != nil {
		return *share
	}
	return 0
}

func (m *stealMeter) addTimes(times status.MachineTimes) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := times.MachineCPUSeconds - m.lastTimes.MachineCPUSeconds; elapsed > 0 && m.lastTimes.MachineCPUSeconds > 0 {
		share := (times.MachineStealSeconds - m.lastTimes.MachineStealSeconds) / elapsed
		if previous := m.share.Load(); previous != nil {
			share = (share + *previous) / 2
		}
		m.share.Store(&share)
	}
	m.lastTimes = times
}
