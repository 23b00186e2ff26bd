//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// admissionCapacity is about the number of writes of admissionValueSize bytes that runAdmissionScript's voters carry in a second.
const admissionCapacity, admissionValueSize = 5000, 2048

// admissionRun has the loads that run beside the one under test.
type admissionRun struct {
	*simulation
	urgentWrites, reads *openLoad
	usualLatency        time.Duration // The median of urgentWrites in an idle cluster.
}

// runAdmissionScript uses the topology of the flag -topology, and voters whose CPUs limit the rate of writes.
func runAdmissionScript(t *testing.T, script func(*admissionRun)) {
	t.Helper()
	t.Parallel()
	runOnTopology(t, *timingTopology, func(s *simulation) {
		copyCount := time.Duration(2*s.voterSiteCount + len(s.nodes)) // That all voters together receive or send.
		for _, n := range s.nodes {
			n.cpuCosts = cpuCosts{perCall: 10 * time.Microsecond, perKiB: 400 * time.Microsecond / copyCount}
		}
		r := &admissionRun{simulation: s, urgentWrites: startOpenLoad(s, s.nodes[1:], 50, 1), reads: startOpenLoad(s, s.nodes[1:s.voterSiteCount+1], 500, 0)}
		r.urgentWrites.priority, r.urgentWrites.isUrgent = command.UnpipelinedPriority, true
		s.runFor(4 * time.Second)
		measureLoads(s, 2*time.Second, r.urgentWrites)
		r.usualLatency = r.urgentWrites.getMedianLatency()
		script(r)
	})
}

// assertUnaffected runs for duration, in which no read, urgent write or command of loads may fail, nor a median latency rise by a tenth.
func (r *admissionRun) assertUnaffected(t *testing.T, duration time.Duration, loads ...*openLoad) {
	t.Helper()
	r.assertNoFailure(t, duration, loads...)
	for index, load := range append(loads, r.urgentWrites) {
		assert.Less(t, load.getMedianLatency(), r.usualLatency*11/10, "load %d", index)
	}
}

func (r *admissionRun) assertNoFailure(t *testing.T, duration time.Duration, loads ...*openLoad) {
	t.Helper()
	loads = append(loads, r.urgentWrites, r.reads)
	measureLoads(r.simulation, duration, loads...)
	t.Logf("usual latency %v; loads %v", r.usualLatency, loads)
	for index, load := range loads {
		assert.Zero(t, load.failureCount, "load %d", index)
	}
}

func TestStepFromIdleNeedsNoRamp(t *testing.T) {
	runAdmissionScript(t, func(r *admissionRun) {
		writes := startOpenLoad(r.simulation, r.nodes, admissionCapacity*7/10, admissionValueSize)
		r.assertNoFailure(t, 3*time.Second, writes)
		r.assertUnaffected(t, time.Second, writes)
	})
}

func TestRestartedLeaderNeedsNoRamp(t *testing.T) {
	runAdmissionScript(t, func(r *admissionRun) {
		writes := startOpenLoad(r.simulation, r.nodes[1:], admissionCapacity*7/10, admissionValueSize)
		r.runFor(4 * time.Second)
		r.crashNodes(1)
		r.startNodes(1)
		r.assertNoFailure(t, 12*time.Second, writes)
		assert.Positive(t, r.nodes[0].process.engine.GetStatus().LeaderRangeCount)
		r.assertUnaffected(t, time.Second, writes)
	})
}

// Timers are late where other processes share the CPUs. Both loads are 60% of the capacity.
func TestLateTimersGetNoWriteRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		initialRate int
		disturb     func(*admissionRun)
	}{
		"restart": {admissionCapacity * 6 / 10, func(r *admissionRun) { r.restartNode(r.nodes[0], time.Second) }},
		"tripled load and distant site": {admissionCapacity * 2 / 10, func(r *admissionRun) {
			r.addSiteRoundTrip(r.nodes[len(r.nodes)-1].site, 400*time.Millisecond, time.Minute)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runAdmissionScript(t, func(r *admissionRun) {
				writes := startOpenLoad(r.simulation, r.nodes[1:len(r.nodes)-1], test.initialRate, admissionValueSize)
				r.runFor(2 * time.Second)
				for _, n := range r.nodes {
					n.schedulingDelay = 3 * time.Millisecond
				}
				r.runFor(2 * time.Second)
				test.disturb(r)
				writes.rate = admissionCapacity * 6 / 10
				measureLoads(r.simulation, 6*time.Second, writes)
				assert.Zero(t, writes.failureCount, "writes %v", writes)
			})
		})
	}
}

func TestOverloadDelaysNoUrgentWrite(t *testing.T) {
	runAdmissionScript(t, func(r *admissionRun) {
		flood := startOpenLoad(r.simulation, r.nodes, 3*admissionCapacity, admissionValueSize)
		flood.priority = command.UnpipelinedPriority
		r.assertNoFailure(t, 6*time.Second)
		require.Less(t, r.urgentWrites.getMedianLatency(), r.usualLatency*3/2) // The interval includes the first seconds.
		assert.Less(knownissue.ExpectIntermittentFailure(t, "overload-delays-urgent-writes"), r.urgentWrites.getMedianLatency(), r.usualLatency*11/10)
		flood.loadCounts = loadCounts{}
		r.assertUnaffected(t, 8*time.Second)
		t.Log(flood)
		assert.Greater(t, flood.successCount, 8*admissionCapacity*8/10)
		assert.Greater(t, flood.failureCount, flood.successCount)
	})
}

func TestHotSlotFailsNoOtherWrite(t *testing.T) {
	runAdmissionScript(t, func(r *admissionRun) {
		writes := startOpenLoad(r.simulation, r.nodes, admissionCapacity/4, admissionValueSize)
		r.runFor(3 * time.Second)
		flood := startOpenLoad(r.simulation, r.nodes, 2*admissionCapacity, admissionValueSize)
		flood.keyPrefix, r.urgentWrites.keyPrefix = "{hot}", "{hot}urgent"
		r.assertNoFailure(t, 10*time.Second, writes)
		t.Log(flood)
		assert.Positive(t, flood.failureCount)
	})
}

func TestBulkLoadDelaysNoOtherWrite(t *testing.T) {
	runAdmissionScript(t, func(r *admissionRun) {
		writes := startOpenLoad(r.simulation, r.nodes, admissionCapacity/4, admissionValueSize)
		r.runFor(3 * time.Second)
		bulk := startOpenLoad(r.simulation, r.nodes[1:2], 2*admissionCapacity, admissionValueSize)
		bulk.priority = command.LowPriority
		r.assertUnaffected(t, 12*time.Second, writes)
		t.Log(bulk)
		assert.Greater(t, bulk.successCount, 12*admissionCapacity/2)
	})
}

func TestBusyMinorityOfSitesSlowsNoOrdinaryWrite(t *testing.T) {
	runAdmissionScript(t, func(r *admissionRun) {
		healthyCount := len(r.nodes) - (len(r.nodes)-r.voterSiteCount)/3
		for _, n := range r.nodes[healthyCount:] {
			n.schedulingDelay, n.cpuCosts.perKiB = 5*time.Millisecond, 80*time.Microsecond
		}
		writes := startOpenLoad(r.simulation, r.nodes[:healthyCount], admissionCapacity/4, admissionValueSize)
		r.runFor(3 * time.Second)
		writes.rate *= 3
		r.assertUnaffected(t, 8*time.Second, writes)
	})
}

// TestStolenCPUTimeStopsNoBulkLoad pauses mostly idle nodes for 20 to 250 ms at a time, as a busy hypervisor does.
func TestStolenCPUTimeStopsNoBulkLoad(t *testing.T) {
	t.Parallel()
	const seconds, bulkRate = 10, 5000
	allIndexes := []int{0, 1, 2, 3, 4, 5, 6, 7}
	for name, c := range map[string]struct {
		indexes                       []int
		meanInterval, schedulingDelay time.Duration
		minBulkPercent                int
	}{
		"a third often": {[]int{2, 5, 7}, 200 * time.Millisecond, 0, 75},
		"all rarely":    {allIndexes, 1500 * time.Millisecond, 0, 60},
		"all often":     {allIndexes, 500 * time.Millisecond, 0, 45},
		"late timers":   {allIndexes, 1500 * time.Millisecond, 3 * time.Millisecond, 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnTopology(t, "world8", func(s *simulation) {
				for _, n := range s.nodes {
					n.cpuCosts = cpuCosts{perCall: 40 * time.Microsecond, perKiB: 12 * time.Microsecond}
				}
				for _, index := range c.indexes {
					n := s.nodes[index]
					n.schedulingDelay = c.schedulingDelay
					for start := s.drawDuration(0, c.meanInterval); start < 2*seconds*time.Second; {
						duration := s.drawDuration(20*time.Millisecond, 250*time.Millisecond)
						s.schedule(start, func() { s.pauseProcess(n.process, duration) })
						start += duration + s.drawDuration(time.Millisecond, 2*c.meanInterval)
					}
				}
				origins := []*node{s.nodes[1], s.nodes[6]}
				writes, bulk := startOpenLoad(s, origins, 1000, 2048), startOpenLoad(s, origins, bulkRate, 2048)
				bulk.priority = command.LowPriority
				s.runFor(seconds * time.Second)
				measureLoads(s, seconds*time.Second, writes, bulk)
				t.Logf("%s: writes %v, bulk %v", name, writes, bulk)
				assert.Zero(t, writes.failureCount)
				assert.Greater(t, bulk.successCount, seconds*bulkRate*c.minBulkPercent/100)
			})
		})
	}
}
