//go:build long

package faultsuite

import (
	"cmp"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/workload"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// runSuite asserts safety, recovery and availability. It only logs missed targets, which depend on the machine.
// A failure keeps the output.
func runSuite(t *testing.T, options Options) {
	t.Helper()
	t.Parallel()
	outputDirectory, err := os.MkdirTemp("", "leasekv-fault-results-")
	if err != nil {
		t.Fatal(err)
	}
	options.Cluster.Topology, options.Cluster.RangeCount = "world8", 64
	options.Scale, options.KeyCount, options.Seed, options.FaultDuration = 0.02, cmp.Or(options.KeyCount, 3000), 1, 3*time.Second
	options.OutputDirectory, options.Progress = outputDirectory, t.Output()
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.FormatTable())
	if report.Err() != nil {
		t.Fatalf("the run failed; see %s", outputDirectory)
	}
	if err := os.RemoveAll(outputDirectory); err != nil {
		t.Fatal(err)
	}
}

func TestScenarios(t *testing.T) {
	runSuite(t, Options{
		Cluster:   devcluster.Options{UsesTLS: true},
		Scenarios: []string{"n-pause-cut", "n-cut-in", "v-clock-cut", "vv-crash", "vv-restore", "majority-pause", "all-reboot", "rolling"},
	})
}

func TestKeyspaceScenarios(t *testing.T) {
	runSuite(t, Options{
		Cluster:   devcluster.Options{Keyspaces: []config.KeyspaceEntry{{Name: "pacific", Prefix: "ap:", Sites: []string{"singapore", "tokyo", "sydney"}}}},
		Scenarios: []string{"n-pause-cut", "n-wipe"},
	})
}

func TestDiskAndMembershipScenarios(t *testing.T) {
	runSuite(t, Options{
		Cluster:   devcluster.Options{NodesPerSite: 2, UsesTLS: true, Settings: []string{"shard_count=2"}},
		Scenarios: []string{"v-stalled-disk", "v-bad-sync", "node-n-full-disk", "node-v-crash", "node-drain-crash", "change-replace"},
	})
}

// The faulted node relays half of the ranges to the other node of its site.
func TestRelayScenarios(t *testing.T) {
	runSuite(t, Options{
		Cluster:   devcluster.Options{NodesPerSite: 2, UsesTLS: true, Settings: []string{"copies_per_site=2"}},
		Scenarios: []string{"node-n-pause", "node-n-crash"},
	})
}

// Each of the five leaders gets twice the hash tags that a dictionary needs.
func TestScenariosWithCompressedValues(t *testing.T) {
	runSuite(t, Options{Values: workload.CardValues, KeyCount: 3 * 5 * 2 * compression.DefaultSampleCount, Scenarios: []string{"vv-wipe", "all-reboot"}})
}

// The other tests have the default urgent_keys. Here the load's freezes and half of the probe's are scheduled, so no check may wait for one.
func TestRandomFaults(t *testing.T) {
	runSuite(t, Options{
		Cluster: devcluster.Options{Settings: []string{fmt.Sprintf("visibility.urgent_keys=[%q]", workload.EvenProbeKeyPattern)}}, RandomDuration: 40 * time.Second,
	})
}
