package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func runAdvise(t *testing.T, arguments ...string) (document adviceDocument) {
	var output strings.Builder
	require.NoError(t, runCommand(newParser(t.Context(), &output), append([]string{"advise", "--json"}, arguments...)))
	require.NoError(t, json.Unmarshal([]byte(output.String()), &document))
	return document
}

func TestAdvisedCommandCreatesThePlacement(t *testing.T) {
	t.Chdir(t.TempDir())
	options := runAdvise(t, "--topology=world8").Options
	best := options[len(options)-1]
	require.Less(t, best.P50Ms, options[0].P50Ms)
	require.NoError(t, runArguments(t, strings.Fields(best.Commands[0])[1:]...))
	created, err := config.Load("cluster.toml")
	require.NoError(t, err)
	require.Equal(t, best.LeaderSites, created.LeaderSites)
	require.ElementsMatch(t, best.Voters, created.Cluster.VoterIntervals[0].Sites)
}

func TestAdviceIgnoresNamesOfSitesAndRegions(t *testing.T) {
	t.Chdir(t.TempDir())
	original := runAdvise(t, "--topology=world8")
	for index := range original.Topology.Sites {
		site := &original.Topology.Sites[index]
		site.Name, site.Region = fmt.Sprint("site-", 9-index), "one"
	}
	content, err := json.Marshal(original.Topology)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("renamed.json", content, 0o600))
	renamed := runAdvise(t, "--topology=renamed.json")
	require.Len(t, renamed.Options, len(original.Options))
	for index, option := range renamed.Options {
		require.Equal(t, original.Options[index].Percentiles, option.Percentiles)
		require.Len(t, option.RegionVoters, len(original.Options[index].RegionVoters))
		require.Contains(t, strings.Join(option.Costs, " "), `The configured region "one"`)
	}
}

func TestAdviseRejectsSiteNamesThatInitRejects(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"a b", "a,b", "\x1b[2J", strings.Repeat("a", 64)} {
		content, err := json.Marshal(wan.Topology{Sites: []topology.Site{{Name: name, Region: "one", IsVoter: true}}, RoundTripMilliseconds: [][]float64{{0}}})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile("wan.json", content, 0o600))
		for _, command := range []string{"init", "advise"} {
			require.ErrorContains(t, runArguments(t, command, "--topology=wan.json"), fmt.Sprintf("site name %q does not match", name), command)
		}
	}
}

func TestShellCommandKeepsItsArguments(t *testing.T) {
	arguments := []string{"--config=a b.toml", `leader_sites=["a"]`, "it's", "$(exit)", "", "a\n", "*"}
	output, err := exec.CommandContext(t.Context(), "sh", "-c", `leasekv() { printf '%s|' "$@"; }; `+formatShellCommand(arguments)).Output()
	require.NoError(t, err)
	require.Equal(t, strings.Join(arguments, "|")+"|", string(output))
}
