package runner

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/admin/status"
)

func TestStealShareOmitsTheTimeBeforeTheStart(t *testing.T) {
	var meter stealMeter
	meter.nextReadAt.Store(math.MaxInt64)
	meter.addTimes(status.MachineTimes{MachineCPUSeconds: 1000, MachineStealSeconds: 900})
	assert.Zero(t, meter.getShare(0))
	meter.addTimes(status.MachineTimes{MachineCPUSeconds: 1008, MachineStealSeconds: 902})
	assert.InDelta(t, 0.25, meter.getShare(0), 0.001)
	meter.addTimes(status.MachineTimes{MachineCPUSeconds: 1016, MachineStealSeconds: 902})
	assert.InDelta(t, 0.125, meter.getShare(0), 0.001)
}
