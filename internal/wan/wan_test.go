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
	original.SetLoss(1)
	original.SetClockOffset("london-0", -1.5)
	encoded, err := json.Marshal(original)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &faults))
	checkPaths := func(expectedPaths map[string]Path) {
		t.Helper()
		require.NoError(t, emulator.SetFaults(faults))
		for site, expected := range expectedPaths {
			if actual := emulator.GetPath(site); actual != expected {
				t.Errorf("path to %s is %+v, expected %+v", site, actual, expected)
			}
		}
	}
	checkPaths(map[string]Path{
		"london": {},
		"tokyo":  {RoundTrip: 193 * time.Millisecond, LossProbability: 0.01, IsInboundCut: true},
		"sydney": {RoundTrip: 295 * time.Millisecond, LossProbability: 0.01, IsInboundCut: true, IsOutboundCut: true},
	})
	faults.HealNetwork()
	checkPaths(map[string]Path{"sydney": {RoundTrip: 285 * time.Millisecond}})
	if offset, _ := faults.GetClockOffset("london-0"); offset != -1500*time.Microsecond {
		t.Errorf("clock offset after HealNetwork is %v, expected -1.5ms", offset)
	}
}

func TestSetFaultsRejectsInvalidFields(t *testing.T) {
	emulator := newLondonEmulator(t)
	for expected, faults := range map[string]Faults{
		`"paris"`:             {Cuts: []Cut{{From: "paris", To: "london"}}},
		"different sites":     {Cuts: []Cut{{From: "london", To: "london"}}},
		`slow_ms["tokyo"]`:    {SlowMilliseconds: map[string]float64{"tokyo": -1}},
		"loss_percent is 101": {LossPercent: 101},
		"clock_offset_ms":     {ClockOffsetMilliseconds: map[string]float64{"london-0": -1e18}},
	} {
		require.ErrorContains(t, emulator.SetFaults(faults), expected)
	}
}

func TestLossProbabilityGrowsWithSegmentCount(t *testing.T) {
	path := Path{RoundTrip: 100, LossProbability: 0.1}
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
