package faultsuite

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTargetsApplyToUntouchedSites(t *testing.T) {
	const touchedIndex, untouchedIndex = 0, 1
	windows := []*window{{name: "fault", writeLimit: time.Second, end: time.Minute, outages: []outage{{site: "touched", end: time.Minute}}}}
	for _, test := range []struct {
		siteIndex      int
		kind           sampleKind
		latency        time.Duration
		isFailure      bool
		expectedMisses []string
	}{
		{untouchedIndex, writeSample, time.Second, false, nil},
		{untouchedIndex, writeSample, 1001 * time.Millisecond, false, []string{"write"}},
		{untouchedIndex, writeSample, 0, true, []string{"write"}},
		{untouchedIndex, checkSample, 0, true, []string{"read"}},
		{untouchedIndex, idleKeySample, 20 * time.Millisecond, false, []string{"idle"}},
		{touchedIndex, writeSample, 3 * time.Second, true, nil},
		{touchedIndex, promiseSample, 5 * time.Second, true, []string{"answer"}},
	} {
		samples := newSampleLog([]string{"touched", "untouched"})
		samples.addSample(test.siteIndex, test.kind, samples.origin.Add(time.Second), test.latency, test.isFailure)
		if actual := measureWindows(samples, windows)[0].Misses; !slices.Equal(actual, test.expectedMisses) {
			t.Errorf("%+v: misses are %v", test, actual)
		}
		if err := xml.Unmarshal(drawTimeline(samples, windows), new(struct{})); err != nil {
			t.Errorf("%+v: the timeline is not XML: %v", test, err)
		}
	}
}

func TestCompactTableKeepsTheWorstRow(t *testing.T) {
	report := Report{Rows: append(make([]Row, 300), Row{Name: "worst", SlowestWrite: 3000}), Violations: []string{strings.Repeat("x", 5000)}}
	if table := report.FormatCompactTable(); len(table) > maxCompactLength || !strings.Contains(table, "worst") {
		t.Errorf("the table has %d characters, expected at most %d and the worst row:\n%s", len(table), maxCompactLength, table)
	}
}

func TestUnknownScenarioIsAnError(t *testing.T) {
	if _, err := selectScenarios([]string{"v-*", "absent"}, 1); err == nil || !strings.Contains(err.Error(), `"absent"`) {
		t.Errorf("error is %v, expected one that names the pattern", err)
	}
}

func TestNodeScenariosNeedSeveralNodesPerSite(t *testing.T) {
	for nodesPerSite, isValid := range map[int]bool{1: false, 2: true} {
		if _, err := selectScenarios([]string{"node-*"}, nodesPerSite); (err == nil) != isValid {
			t.Errorf("error is %v with %d nodes per site", err, nodesPerSite)
		}
	}
}

func TestSuspensionInTheNextEpisodeExcludesOnlyTheTimeAfterIt(t *testing.T) {
	for _, test := range []struct {
		kind           sampleKind
		isSuspended    bool
		injectionTime  time.Duration
		expectedMisses []string
	}{
		{promiseSample, false, 2 * time.Second, []string{"answer"}},
		{promiseSample, true, 2 * time.Second, nil},
		{promiseSample, true, 4500 * time.Millisecond, []string{"answer"}},
		{writeSample, true, 1100 * time.Millisecond, nil},
		{writeSample, true, 2 * time.Second, []string{"write"}},
	} {
		samples := newSampleLog([]string{"site"})
		samples.addSample(0, test.kind, samples.origin, 5*time.Second, false)
		first := &window{end: time.Second, writeLimit: 1200 * time.Millisecond}
		next := &window{start: time.Second, faultStart: time.Second, end: time.Minute}
		next.outages = []outage{{site: "site", end: time.Minute, isSuspended: test.isSuspended, injectionTime: test.injectionTime}}
		if misses := measureWindows(samples, []*window{first, next})[0].Misses; !slices.Equal(misses, test.expectedMisses) {
			t.Errorf("misses are %v for %+v", misses, test)
		}
	}
}
