package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minimalFile = `
[[sites]]
name = "london"
voter = true

[[nodes]]
id = 7
name = "london-0"
site = "london"
peer_addr = "127.0.0.1:9000"
client_addr = "localhost:7000"
admin_addr = "[::1]:8000"
`

func loadText(t *testing.T, text string) (*Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestLoadAppliesDefaultsAndAcceptsBOMAndCRLF(t *testing.T) {
	loaded, err := loadText(t, "\uFEFF"+strings.ReplaceAll(minimalFile, "\n", "\r\n"))
	require.NoError(t, err)
	if loaded.LeasePeriod != 2*time.Second || loaded.MemoryLimit != 2<<30 || !reflect.DeepEqual(loaded.Clock, Clock{Source: ClockSourceNone}) ||
		loaded.Cluster.RangeCount != 4096 || loaded.Cluster.FindNode("london-0").ID != 7 {
		t.Errorf("configuration is %+v", loaded)
	}
	if err := loaded.CheckLoopback("london-0"); err != nil {
		t.Error(err)
	}
}

func TestListenAddressOverridesAdvertisedAddress(t *testing.T) {
	loaded, err := loadText(t, minimalFile+`client_listen_addr = ":7001"`)
	require.NoError(t, err)
	if addresses := loaded.GetListenAddresses("london-0"); addresses != (Addresses{Peer: "127.0.0.1:9000", Client: ":7001", Admin: "[::1]:8000"}) {
		t.Errorf("listen addresses are %+v", addresses)
	}
	if err := loaded.CheckLoopback("london-0"); err == nil || !strings.Contains(err.Error(), ":7001") {
		t.Errorf("CheckLoopback returned %v for a wildcard address", err)
	}
}

func TestErrorsNameFileKeyAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		`lease_periodd = "2s"` + minimalFile:                      `unknown key "lease_periodd"`,
		`deployment_id = "12ab"` + minimalFile:                    `deployment_id is "12ab"`,
		`lease_period = 2` + minimalFile:                          "line 1 (lease_period = 2)",
		`lease_period = "2"` + minimalFile:                        `lease_period is "2"`,
		`memory_limit = "2"` + minimalFile:                        `memory_limit is "2"`,
		`memory_limit = "99999999TiB"` + minimalFile:              `memory_limit is "99999999TiB"`,
		`range_count = 1000` + minimalFile:                        "range_count is 1000",
		`clock.source = "stated"` + minimalFile:                   `clock.bound is ""`,
		`visibility.mode = "some"` + minimalFile:                  `visibility.mode is "some"`,
		minimalFile + "port = 1":                                  "port = 1",
		minimalFile + `peer_listen_addr = "9000"`:                 `peer_listen_addr of node "london-0" is "9000"`,
		strings.Replace(minimalFile, "localhost", "0.0.0.0", 1):   `client_addr of node "london-0" is "0.0.0.0:7000"`,
		strings.Replace(minimalFile, "[::1]:8", "localhost:7", 1): "an address other than client_addr",
	} {
		if _, err := loadText(t, text); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "cluster.toml") {
			t.Errorf("error is %v, expected the file name and %q", err, expected)
		}
	}
}

func TestSettingsSurviveWriteAndChangeDigest(t *testing.T) {
	file := NewFile()
	require.NoError(t, file.decode([]byte(minimalFile)))
	original, err := file.Build()
	require.NoError(t, err)
	if err := file.ApplySettings([]string{
		"lease_period=1500ms", "memory_limit=1.5 GiB", "clock.source=stated", "clock.bound=250us", "visibility.mode=all",
		`visibility.unscheduled_keys=["x"]`, `visibility.unscheduled_keys=["*:freeze", "a=b"]`, "visibility.lead_covers_expiry=true",
	}); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, file.Write(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	expected := *original
	expected.file = loaded.file
	expected.LeasePeriod, expected.MemoryLimit = 1500*time.Millisecond, 3<<29
	expected.Clock = Clock{Source: ClockSourceStated, Bound: 250 * time.Microsecond}
	expected.Visibility = Visibility{Mode: VisibilityAll, UnscheduledKeys: []string{"*:freeze", "a=b"}, LeadCoversExpiry: true}
	if !reflect.DeepEqual(*loaded, expected) {
		t.Errorf("configuration is %+v, expected %+v", *loaded, expected)
	}
	if loaded.GetDigest() == original.GetDigest() {
		t.Error("the digest ignores lease_period and visibility")
	}
	for _, assignment := range []string{"lease_period", "unknown=1", "range_count=many"} {
		if err := file.ApplySettings([]string{assignment}); err == nil || !strings.Contains(err.Error(), assignment) {
			t.Errorf("setting %q returned %v", assignment, err)
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add([]byte(`memory_limit = "1GB"` + minimalFile))
	f.Fuzz(func(t *testing.T, content []byte) {
		file := NewFile()
		if file.decode(content) != nil {
			return
		}
		if built, err := file.Build(); err == nil && (built.MemoryLimit < MinMemoryLimit || built.LeasePeriod <= 0) {
			t.Fatalf("accepted %+v", built)
		}
	})
}

func TestLoadKnownKeysSkipsTheSettingsOfOtherVersions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	content := `storage_engine = 'pebble'
range_count = 4
[[sites]]
name = 'a'
region = 'r'
voter = true
[[nodes]]
id = 1
name = 'a-0'
site = 'a'
peer_addr = '127.0.0.1:9000'
client_addr = '127.0.0.1:7000'
admin_addr = '127.0.0.1:8000'
`
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	if _, err := Load(path); err == nil {
		t.Error("Load accepted an unknown key")
	}
	if loaded, err := LoadKnownKeys(path); err != nil || loaded.Cluster.RangeCount != 4 {
		t.Errorf("LoadKnownKeys returned %+v, %v; expected 4 ranges", loaded, err)
	}
}

func TestClusterClientPort(t *testing.T) {
	for text, expected := range map[string]string{
		minimalFile: "",
		"cluster_client_port_offset = 500" + minimalFile:                                  "localhost:7500",
		"cluster_client_port_offset = 500" + minimalFile + `client_listen_addr = ":7001"`: ":7501",
	} {
		loaded, err := loadText(t, text)
		require.NoError(t, err)
		require.Equal(t, expected, loaded.GetListenAddresses("london-0").ClusterClient)
	}
	_, err := loadText(t, "cluster_client_port_offset = 60000"+minimalFile)
	require.ErrorContains(t, err, `plus cluster_client_port_offset: the port of "localhost:7000" plus offset 60000`)
	_, err = loadText(t, "cluster_client_port_offset = 1000"+strings.Replace(minimalFile, "[::1]", "localhost", 1))
	require.ErrorContains(t, err, `plus cluster_client_port_offset is "localhost:8000", expected an address other than admin_addr`)
}
