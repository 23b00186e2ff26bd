package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
)

func runArguments(t *testing.T, arguments ...string) error {
	t.Helper()
	return runCommand(newParser(t.Context(), new(strings.Builder)), arguments)
}

func TestInitWritesALoadableFileOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	arguments := []string{"init", "--config", path, "--site", "a:europe:host1,host1,host2", "--site", "b:asia:host3", "--voters", "b"}
	if err := runArguments(t, arguments...); err != nil {
		t.Fatal(err)
	}
	loaded, err := config.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if address, voters := loaded.Cluster.FindNode("a-1").PeerAddress, loaded.Cluster.GetVoters(0); address != "host1:9001" || len(voters) != 1 || voters[0] != 4 {
		t.Errorf("a-1 has peer address %s and the voters are %v, expected host1:9001 and [4]", address, voters)
	}
	if err := runArguments(t, arguments...); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("a second init returned %v", err)
	}
}

func TestInvalidArgumentsNameTheValue(t *testing.T) {
	t.Chdir(t.TempDir())
	for arguments, expected := range map[string]string{
		"init --site a":        `--site is "a"`,
		"init --voters paris":  `"paris"`,
		"init --leaders tokyo": `"tokyo", which is not a voter site`,
		"advise":               "pass --topology",
		"advise --topology world8 --lease-period 1ms": "--lease-period is 1ms",
		"dev --voters paris":                          `"paris"`,
		"init --ranges 100":                           "range_count is 100",
		"init --base-port 65000":                      "127.0.0.1:66000",
		"init --site a:b:c --topology world8":         "--topology",
		"dev --nodes-per-site 0":                      "--nodes-per-site is 0",
		"dev --nodes-per-site 200":                    "nodes per site is 200",
		"dev --topology absent":                       `topology "absent"`,
		"dev --base-port 0 --set color=1":             `unknown key "color"`,
		"fault --data-dir absent heal":                "not the directory of a dev cluster",
		"status --config absent.toml":                 "absent.toml",
		"bootstrap --config absent.toml":              "absent.toml",
	} {
		if err := runArguments(t, strings.Fields(arguments)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected %q", arguments, err, expected)
		}
	}
}

func TestFaultClockAcceptsANegativeOffset(t *testing.T) {
	for _, arguments := range []string{"fault --data-dir d clock a-0 -2.5", "fault clock a-0 -2.5 --data-dir d", "fault --data-dir d clock a-0 -- -2.5"} {
		parsed, err := newParser(t.Context(), new(strings.Builder)).Parse(escapeNegativeNumber(strings.Fields(arguments)))
		if err != nil {
			t.Fatalf("%s: %v", arguments, err)
		}
		if offset := parsed.Selected().Positional[1].Target.Float(); offset != -2.5 {
			t.Errorf("%s: offset is %v", arguments, offset)
		}
	}
}

func TestInitChoosesCopiesBySiteSize(t *testing.T) {
	for arguments, expected := range map[string]int{
		"--nodes-per-site 1": 1, "--nodes-per-site 2": 2, "--nodes-per-site 3": 2, "--nodes-per-site 3 --set copies_per_site=1": 1,
		"--site a:a:h1,h2,h3 --site b:b:h4": 2, "--site a:a:h1,h2,h3 --site b:b:h4,h5": 2,
	} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		require.NoError(t, runArguments(t, append([]string{"init", "--insecure", "--config", path}, strings.Fields(arguments)...)...))
		loaded, err := config.Load(path)
		require.NoError(t, err)
		require.Equal(t, expected, loaded.Cluster.CopiesPerSite, arguments)
	}
}
