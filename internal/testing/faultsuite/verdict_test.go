package faultsuite

import (
	"encoding/xml"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

// The names and addresses of the test nodes. touchedNode and neighborNode share a site.
const touchedNode, neighborNode, remoteNode = "a-0", "a-1", "b-0"

func newEmptySamples() *sampleLog {
	var nodes []workload.Node
	for _, name := range []string{touchedNode, neighborNode, remoteNode} {
		nodes = append(nodes, workload.Node{Name: name, ClientAddress: name})
	}
	return newSampleLog([]workload.Site{{Name: "a", Nodes: nodes[:2]}, {Name: "b", Nodes: nodes[2:]}})
}

// newPassingSamples returns a successful write, check and two idle reads at time zero.
func newPassingSamples() *sampleLog {
	samples := newEmptySamples()
	for _, kind := range []sampleKind{writeSample, purchaseReadSample, idleKeySample, idleKeySample} {
		samples.addSample(remoteNode, kind, samples.origin, 0, false)
	}
	return samples
}

func newCrashWindow() *window {
	return &window{name: "fault", writeLimit: time.Second, end: time.Minute, outages: []outage{{node: touchedNode, site: "a", end: time.Minute}}}
}

// requireVerdict requires one failure that contains expectedFailure, or none if that is empty.
func requireVerdict(t *testing.T, samples *sampleLog, expectedFailure string, windows ...*window) Row {
	t.Helper()
	report := Report{Rows: measureWindows(samples, windows)[:1]}
	if expectedFailure == "" {
		require.NoError(t, report.Err())
	} else {
		require.ErrorContains(t, report.Err(), expectedFailure)
		require.Len(t, report.listFailures(), 1)
	}
	require.NoError(t, xml.Unmarshal(drawTimeline(samples, windows), new(struct{})))
	return report.Rows[0]
}

func TestVerdictAndMissesOfOneRequest(t *testing.T) {
	for name, test := range map[string]struct {
		node            string
		kind            sampleKind
		milliseconds    float64
		isFailure       bool
		expectedMisses  []string
		expectedFailure string
	}{
		"write at its target":              {remoteNode, writeSample, 1000, false, nil, ""},
		"write within the margin":          {remoteNode, writeSample, 1001, false, []string{"write"}, ""},
		"write beyond the margin":          {remoteNode, writeSample, 2001, false, []string{"write"}, "slowest_write_ms is 2001"},
		"failed write":                     {remoteNode, writeSample, 0, true, []string{"write"}, "failed_write_count is 1"},
		"failed check":                     {remoteNode, purchaseReadSample, 0, true, []string{"read"}, "failed_check_count is 1"},
		"slow check":                       {remoteNode, purchaseReadSample, 2001, false, []string{"read"}, "slowest_read_ms is 2001"},
		"delayed idle read":                {remoteNode, idleKeySample, 20, false, []string{"idle"}, ""},
		"failed idle read":                 {remoteNode, idleKeySample, 0, true, []string{"idle"}, "failed_command_count is 1"},
		"failed pipeline":                  {remoteNode, pipelineSample, 0, true, nil, "failed_command_count is 1"},
		"failed write at a neighbor":       {neighborNode, writeSample, 0, true, []string{"write"}, "failed_write_count is 1"},
		"failed check at a neighbor":       {neighborNode, purchaseReadSample, 0, true, nil, "failed_check_count is 1"},
		"failed idle read at a neighbor":   {neighborNode, idleKeySample, 0, true, nil, "failed_command_count is 1"},
		"remote read at a neighbor":        {neighborNode, idleKeySample, 300, false, nil, ""},
		"forwarded command at a neighbor":  {neighborNode, consistencySample, 0, true, nil, ""},
		"failed write at the touched node": {touchedNode, writeSample, 3000, true, nil, ""},
		"answer within the margin":         {touchedNode, consistencySample, 4001, true, []string{"answer"}, ""},
		"answer beyond the margin":         {touchedNode, consistencySample, 5001, true, []string{"answer"}, "slowest_answer_ms is 5001"},
	} {
		t.Run(name, func(t *testing.T) {
			samples := newPassingSamples()
			samples.addSample(test.node, test.kind, samples.origin.Add(time.Second), convertMilliseconds(test.milliseconds), test.isFailure)
			require.Equal(t, test.expectedMisses, requireVerdict(t, samples, test.expectedFailure, newCrashWindow()).Misses)
		})
	}
}

func TestSlowestCheckOfOneFault(t *testing.T) {
	for _, test := range []struct {
		scenario, node  string
		milliseconds    float64
		expectedMisses  []string
		expectedFailure string
	}{
		{"n-crash", remoteNode, 60, nil, ""},
		{"n-crash", remoteNode, 61, []string{"check"}, ""},
		{"n-crash", remoteNode, 161, []string{"check"}, "slowest_check_ms is 161"},
		{"v-partition", remoteNode, 150, nil, ""},
		{"node-v-pause", remoteNode, 151, []string{"check"}, ""},
		{"node-v-pause", neighborNode, 1500, nil, ""},
		{"vv-crash", remoteNode, 1500, nil, ""},
		{"v-clock-fwd", remoteNode, 1500, nil, ""},
	} {
		scenarios, err := selectScenarios([]string{test.scenario}, 2)
		require.NoError(t, err)
		samples, faults := newPassingSamples(), newCrashWindow()
		faults.checkLimit = scenarios[0].getCheckLimit()
		for range 100 { // The slow check is above the p99.
			samples.addSample(remoteNode, purchaseReadSample, samples.origin, 0, false)
		}
		samples.addSample(test.node, purchaseReadSample, samples.origin, convertMilliseconds(test.milliseconds), false)
		require.Equal(t, test.expectedMisses, requireVerdict(t, samples, test.expectedFailure, faults).Misses, "%+v", test)
	}
}

func TestCheckMarginGrowsWithStallsOfTheMachine(t *testing.T) {
	for slowestIdleRead, limit := range map[workload.Milliseconds]workload.Milliseconds{0: 160, 10: 260, 500: 1060} {
		row := Row{WriteLimit: 1200, WriteCount: 1, CheckCount: 1, CheckLimit: 60, SlowestIdleRead: slowestIdleRead, SlowestCheck: limit}
		require.Empty(t, row.listFailures())
		row.SlowestCheck++
		require.Len(t, row.listFailures(), 1)
	}
}

func TestEpisodeWithoutRequestsFails(t *testing.T) {
	requireVerdict(t, newEmptySamples(), "write_count is 0", newCrashWindow())
}

func TestNodeThatForwardsMostIdleReadsFails(t *testing.T) {
	samples := newPassingSamples()
	for range 3 {
		samples.addSample(remoteNode, idleKeySample, samples.origin, 100*time.Millisecond, false)
	}
	requireVerdict(t, samples, "delayed_idle_read_percent is 60", newCrashWindow())
}

func TestWritesMayFailWithoutAMajority(t *testing.T) {
	samples := newPassingSamples()
	samples.addSample(remoteNode, writeSample, samples.origin, 3*time.Second, true)
	requireVerdict(t, samples, "", &window{end: time.Minute})
}

func TestFaultedVoterExemptsOnlyWritesThatMayBeForwardedToIt(t *testing.T) {
	faults := newCrashWindow()
	faults.outages = append(faults.outages, outage{node: "c-0", site: "c", isVoter: true, end: time.Minute})
	for _, test := range []struct {
		node            string
		kind            sampleKind
		latency         time.Duration
		expectedFailure string
	}{
		{neighborNode, writeSample, 3800 * time.Millisecond, ""},
		{neighborNode, purchaseReadSample, 0, "failed_check_count"},
		{remoteNode, writeSample, 0, "failed_write_count"},
	} {
		samples := newPassingSamples()
		samples.addSample(test.node, test.kind, samples.origin, test.latency, true)
		requireVerdict(t, samples, test.expectedFailure, faults)
	}
}

func TestNeighborIsExemptOnlyDuringFailover(t *testing.T) {
	faults := newCrashWindow()
	faults.setFailoverEnd([]string{touchedNode}, 2*time.Second)
	for start, expectedFailure := range map[time.Duration]string{1999 * time.Millisecond: "", 2 * time.Second: "failed_command_count"} {
		samples := newPassingSamples()
		samples.addSample(neighborNode, consistencySample, samples.origin.Add(start), time.Second, true)
		requireVerdict(t, samples, expectedFailure, faults)
	}
}

func TestRollingRestartExemptsOnlyTheNodeThatIsDown(t *testing.T) {
	rolling := newCrashWindow()
	rolling.outages = []outage{{node: touchedNode, site: "a", isPlanned: true, start: 2 * time.Second, end: 4 * time.Second}}
	for _, test := range []struct {
		node            string
		kind            sampleKind
		start           time.Duration
		expectedFailure string
	}{
		{touchedNode, writeSample, 3 * time.Second, ""},
		{touchedNode, writeSample, 1900 * time.Millisecond, "failed_write_count"}, // In flight at the signal.
		{touchedNode, writeSample, 5 * time.Second, "failed_write_count"},
		{neighborNode, consistencySample, 3 * time.Second, "failed_command_count"},
	} {
		samples := newPassingSamples()
		samples.addSample(test.node, test.kind, samples.origin.Add(test.start), 500*time.Millisecond, true)
		requireVerdict(t, samples, test.expectedFailure, rolling)
	}
}

func TestFaultOfTheNextEpisodeExcludesOnlyItsOwnEffects(t *testing.T) {
	for _, test := range []struct {
		node            string
		kind            sampleKind
		isSuspended     bool
		injectionTime   time.Duration
		expectedMisses  []string
		expectedFailure string
	}{
		{touchedNode, consistencySample, false, 2 * time.Second, []string{"answer"}, ""},
		{touchedNode, consistencySample, true, 2 * time.Second, nil, ""},
		{touchedNode, consistencySample, true, 4500 * time.Millisecond, []string{"answer"}, ""},
		{touchedNode, consistencySample, true, 6 * time.Second, []string{"answer"}, "failed_command_count"},
		{remoteNode, consistencySample, true, 2 * time.Second, []string{"answer"}, "failed_command_count"},
		{touchedNode, writeSample, true, 1100 * time.Millisecond, nil, ""},
		{touchedNode, writeSample, true, 2 * time.Second, []string{"write"}, ""},
		{touchedNode, writeSample, false, 3 * time.Second, []string{"write"}, "slowest_write_ms is 3000"},
	} {
		samples := newPassingSamples()
		samples.addSample(test.node, test.kind, samples.origin, 5*time.Second, true)
		first, next := &window{end: time.Second, writeLimit: 1200 * time.Millisecond}, newCrashWindow()
		next.start, next.faultStart = time.Second, time.Second
		next.outages[0].isSuspended, next.outages[0].injectionTime = test.isSuspended, test.injectionTime
		require.Equal(t, test.expectedMisses, requireVerdict(t, samples, test.expectedFailure, first, next).Misses, "%+v", test)
	}
}
