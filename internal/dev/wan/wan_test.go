package wan

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newLondonEmulator(t *testing.T) *Emulator {
	t.Helper()
	world, err := LoadTopology("world8")
	require.NoError(t, err)
	emulator, err := NewEmulator(world, "london")
	require.NoError(t, err)
	return emulator
}

func TestLoadTopology(t *testing.T) {
	path := filepath.Join(t.TempDir(), "single.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"sites":[{"name":"a","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	for name, siteCount := range map[string]int{"world8": 8, "world40": 40, path: 1} {
		loaded, err := LoadTopology(name)
		require.NoError(t, err)
		if len(loaded.Sites) != siteCount {
			t.Errorf("%s has %d sites, expected %d", name, len(loaded.Sites), siteCount)
		}
	}
	_, err := LoadTopology("world9")
	require.ErrorContains(t, err, `"world9"`)
}

func TestParseTopologyNamesInvalidField(t *testing.T) {
	for content, expected := range map[string]string{
		`{}`:                                       "sites is empty",
		`{"rtt":[]}`:                               `"rtt"`,
		`{"sites":[{"name":"a"}]}`:                 "rtt_ms has 0 rows",
		`{"sites":[{}],"rtt_ms":[[0]]}`:            "sites[0].name",
		`{"sites":[{"name":"a"}],"rtt_ms":[[]]}`:   "rtt_ms[0] has 0 columns",
		`{"sites":[{"name":"a"}],"rtt_ms":[[-1]]}`: "rtt_ms[0][0] is -1",
		`{"sites":[{"name":"a"},{"name":"a"}],"rtt_ms":[[0,1],[1,0]]}`: "sites[1].name",
	} {
		_, err := ParseTopology([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseTopology(f *testing.F) {
	f.Add([]byte(`{"sites":[{"name":"a"},{"name":"b"}],"rtt_ms":[[0,1],[1,0]]}`))
	f.Add([]byte(`{"sites":[{"name":"a"},{"name":"b"}],"rtt_ms":[[0,1],[1,0]],"asymmetries":[{"from":"a","to":"b","percent":10}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := ParseTopology(content); err == nil {
			_, err = NewEmulator(parsed, parsed.Sites[0].Name)
			require.NoError(t, err)
		}
	})
}

func TestFaultsDeterminePaths(t *testing.T) {
	emulator := newLondonEmulator(t)
	var original, faults Faults
	require.NoError(t, original.AddPartition(emulator.topology, []string{"london", "tokyo"}))
	original.AddCut("tokyo", "london")
	original.SetSlow("london", 10)
	original.SetSlow("tokyo", 20)
	original.SetDelay(Link{From: "london", To: "tokyo"}, 99)
	original.SetDelay(Link{From: "london", To: "tokyo"}, 7)
	original.SetDelay(Link{From: "sydney", To: "london"}, 40)
	original.SetLoss(1)
	original.SetClockOffset("london-0", -1.5)
	encoded, err := json.Marshal(original)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &faults))
	propagationDelays := map[string]time.Duration{"tokyo": convertMilliseconds(81.5), "sydney": convertMilliseconds(142.5)}
	checkPaths := func(expectedPaths map[string]Path) {
		t.Helper()
		require.NoError(t, emulator.SetFaults(faults))
		for site, expected := range expectedPaths {
			expected.OutboundPropagation, expected.InboundPropagation = propagationDelays[site], propagationDelays[site]
			if actual := emulator.GetPath(site); actual != expected {
				t.Errorf("path to %s is %+v, expected %+v", site, actual, expected)
			}
		}
	}
	checkPaths(map[string]Path{
		"london": {},
		"tokyo":  {OutboundDelay: convertMilliseconds(103.5), InboundDelay: convertMilliseconds(96.5), LossProbability: 0.01, IsInboundCut: true},
		"sydney": {
			OutboundDelay: convertMilliseconds(147.5), InboundDelay: convertMilliseconds(187.5),
			LossProbability: 0.01, IsInboundCut: true, IsOutboundCut: true,
		},
	})
	faults.HealNetwork()
	checkPaths(map[string]Path{"sydney": {OutboundDelay: convertMilliseconds(142.5), InboundDelay: convertMilliseconds(142.5)}})
	if offset, _ := faults.GetClockOffset("london-0"); offset != -1500*time.Microsecond {
		t.Errorf("clock offset after HealNetwork is %v, expected -1.5ms", offset)
	}
}

func TestSetFaultsRejectsInvalidFields(t *testing.T) {
	emulator := newLondonEmulator(t)
	for expected, faults := range map[string]Faults{
		`"paris"`:             {Cuts: []Link{{From: "paris", To: "london"}}},
		"different sites":     {Cuts: []Link{{From: "london", To: "london"}}},
		`slow_ms["tokyo"]`:    {SlowMilliseconds: map[string]float64{"tokyo": -1}},
		`delays: site "rome"`: {Delays: []Delay{{Link{"london", "rome"}, 1}}},
		`to "tokyo" is -1`:    {Delays: []Delay{{Link{"london", "tokyo"}, -1}}},
		"loss_percent is 101": {LossPercent: 101},
		"clock_offset_ms":     {ClockOffsetMilliseconds: map[string]float64{"london-0": -1e18}},
	} {
		require.ErrorContains(t, emulator.SetFaults(faults), expected)
	}
}

func TestLossProbabilityGrowsWithSegmentCount(t *testing.T) {
	path := Path{OutboundDelay: 50, InboundDelay: 50, LossProbability: 0.1}
	for _, test := range []struct {
		byteCount int
		random    float64
		expected  time.Duration
	}{{0, 0.91, 150}, {1400, 0.89, 50}, {1401, 0.82, 150}, {1401, 0.80, 50}} {
		if actual := path.GetDelay(test.byteCount, test.random); actual != test.expected {
			t.Errorf("delay is %v for %+v", actual, test)
		}
	}
}

func TestDrawnAsymmetriesKeepTheRoundTrips(t *testing.T) {
	world, err := LoadTopology("world40")
	require.NoError(t, err)
	world.Asymmetries = world.DrawAsymmetries(1)
	require.NoError(t, world.Validate())
	require.Equal(t, world.Asymmetries, world.DrawAsymmetries(1))
	require.NotEqual(t, world.Asymmetries, world.DrawAsymmetries(2))
	linkCounts := map[int]int{} // By the one-way delay, in percent of half of the round trip.
	for _, from := range world.Sites {
		emulator, err := NewEmulator(world, from.Name)
		require.NoError(t, err)
		for _, to := range world.Sites {
			if from != to {
				path, roundTrip := emulator.GetPath(to.Name), world.GetRoundTrip(from.Name, to.Name)
				require.Equal(t, roundTrip, path.OutboundDelay+path.InboundDelay)
				linkCounts[int(200*path.OutboundDelay/roundTrip)]++
			}
		}
	}
	require.Equal(t, map[int]int{90: 78, 100: 1404, 110: 78}, linkCounts)
}

func TestInvalidAsymmetriesAreRefused(t *testing.T) {
	world, link := newLondonEmulator(t).topology, Link{From: "london", To: "tokyo"}
	for expected, asymmetries := range map[string][]Asymmetry{
		`asymmetries[0]: site "rome"`:   {{Link{From: "rome", To: "tokyo"}, 10}},
		"asymmetries[0].percent is 101": {{link, 101}},
		"asymmetries[1] repeats":        {{link, 10}, {link.GetReverse(), 10}},
	} {
		world.Asymmetries = asymmetries
		require.ErrorContains(t, world.Validate(), expected)
	}
}
