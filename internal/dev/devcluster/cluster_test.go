package devcluster

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// newOptions describes the voter sites a and b.
func newOptions(t *testing.T) Options {
	t.Helper()
	path := filepath.Join(t.TempDir(), "two-sites.json")
	content := `{"sites": [{"name": "a", "voter": true}, {"name": "b", "voter": true}], "rtt_ms": [[0, 20], [20, 0]]}`
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Options{Directory: t.TempDir(), Topology: path, RangeCount: 8}
}

func startCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	cluster, err := Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster
}

func getStatus(t *testing.T, node Node) admin.Status {
	t.Helper()
	answer, err := admin.NewClient(node.AdminAddress).GetStatus(t.Context())
	require.NoError(t, err)
	return answer
}

func TestFaultsReachRunningRestartedAndResumedNodes(t *testing.T) {
	cluster, ctx := startCluster(t, newOptions(t)), t.Context()
	requireFaults := func(expected string) {
		t.Helper()
		for _, node := range cluster.Nodes {
			if faults := getStatus(t, node).Version; faults != expected {
				t.Fatalf("%s has faults %s, expected %s", node.Name, faults, expected)
			}
		}
	}
	require.NoError(t, cluster.KillNode(ctx, "a-0"))
	require.NoError(t, cluster.PauseNode(ctx, "b-0"))
	require.NoError(t, cluster.CutLink(ctx, "a", "b"))
	require.NoError(t, cluster.DelayLink(ctx, wan.Link{From: "b", To: "a"}, 35))
	require.ErrorContains(t, cluster.PauseNode(ctx, "a-0"), "not running")
	require.ErrorContains(t, cluster.StartNode(ctx, "b-0"), "already running")
	require.NoError(t, cluster.StartNode(ctx, "a-0"))
	require.NoError(t, cluster.ResumeNode(ctx, "b-0"))
	requireFaults(`{"cuts":[{"from":"a","to":"b"}],"delays":[{"from":"b","to":"a","ms":35}]}`)

	require.ErrorContains(t, cluster.PartitionSites(ctx, "c"), `site "c"`)
	require.ErrorContains(t, cluster.DelayLink(ctx, wan.Link{From: "a", To: "c"}, 0), `site "c"`)
	require.ErrorContains(t, cluster.SetLoss(ctx, 101), "101")
	require.ErrorContains(t, cluster.SetClockOffset(ctx, "c-0", 1), `node "c-0"`)
	require.NoError(t, cluster.SetClockOffset(ctx, "a-0", -5))
	require.NoError(t, cluster.SlowSite(ctx, "a", 10))
	require.NoError(t, cluster.HealNetwork(ctx))
	requireFaults(`{"clock_offset_ms":{"a-0":-5}}`)

	require.NoError(t, cluster.PauseNode(ctx, "b-0"))
	require.NoError(t, cluster.Stop())
	for _, node := range cluster.Nodes {
		if cluster.IsRunning(&node) {
			t.Errorf("%s runs after Stop", node.Name)
		}
	}
	require.ErrorContains(t, cluster.StartNode(ctx, "a-0"), "is not running")
}

func TestOverlappingCutsAreRestoredSeparately(t *testing.T) {
	cluster, ctx := startCluster(t, newOptions(t)), t.Context()
	partition := []wan.Link{{From: "a", To: "b"}, {From: "b", To: "a"}}
	require.NoError(t, cluster.CutLinks(ctx, partition))
	require.NoError(t, cluster.CutLinks(ctx, partition[:1]))
	require.NoError(t, cluster.SlowSite(ctx, "a", 10))
	require.NoError(t, cluster.RestoreLinks(ctx, partition))
	require.Equal(t, `{"cuts":[{"from":"a","to":"b"}],"slow_ms":{"a":10}}`, getStatus(t, cluster.Nodes[0]).Version)
	require.NoError(t, cluster.RestoreLinks(ctx, partition[:1]))
	require.Equal(t, `{"slow_ms":{"a":10}}`, getStatus(t, cluster.Nodes[0]).Version)
}

func TestReusedDirectoryKeepsItsClusterAndRefusesConflicts(t *testing.T) {
	options := newOptions(t)
	options.AsymmetrySeed = 1
	first := startCluster(t, options)
	clusterID := getStatus(t, first.Nodes[0]).ClusterID
	_, err := Start(t.Context(), options)
	require.ErrorContains(t, err, "already running")
	require.NoError(t, first.Stop())

	for expected, conflicting := range map[string]Options{
		"topology is world8":   {Topology: "world8"},
		"nodes per site is 2":  {NodesPerSite: 2},
		"range count is 16":    {RangeCount: 16},
		"asymmetry seed is 6":  {AsymmetrySeed: 6}, // Draws the other direction.
		"base port is 1":       {BasePort: 1},
		"change the placement": {Settings: []string{"range_count=16"}},
	} {
		conflicting.Directory = options.Directory
		_, err := Start(t.Context(), conflicting)
		require.ErrorContains(t, err, expected)
	}
	second := startCluster(t, Options{Directory: options.Directory, Topology: options.Topology, Settings: []string{"lease_period=1s"}})
	network, err := wan.LoadTopology(second.GetTopologyPath())
	require.NoError(t, err)
	require.Len(t, network.Asymmetries, 1)
	if id := getStatus(t, second.Nodes[0]).ClusterID; id != clusterID || second.LeasePeriodMs != 1000 {
		t.Errorf("cluster ID is %s and lease_period_ms %v, expected %s and 1000", id, second.LeasePeriodMs, clusterID)
	}
	if left, right := second.Nodes[0].ClockOffsetMs, second.Nodes[1].ClockOffsetMs; left == right || max(math.Abs(left), math.Abs(right)) >= 1 {
		t.Errorf("clock offsets are %v and %v ms, expected distinct values within 1 ms", left, right)
	}
}

func TestStartReportsTheLogOfANodeThatExits(t *testing.T) {
	options := newOptions(t)
	cluster := startCluster(t, options)
	require.NoError(t, cluster.Stop())
	require.NoError(t, os.RemoveAll(cluster.Nodes[1].DataDirectory))
	require.NoError(t, os.WriteFile(cluster.Nodes[1].DataDirectory, nil, 0o600))
	_, err := Start(t.Context(), options)
	require.ErrorContains(t, err, "node b-0 exited")
	require.ErrorContains(t, err, "not a directory")
	if cluster.IsRunning(&cluster.Nodes[0]) {
		t.Error("a-0 runs after a failed start")
	}
}

func TestNodesExitWithTheirSupervisor(t *testing.T) {
	cluster, err := Start(t.Context(), newOptions(t))
	require.NoError(t, err)
	require.NoError(t, cluster.supervisorLock.Close()) // The kernel does this when the supervisor is killed.
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.waitForExit(t.Context(), &node, time.Minute))
	}
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	cluster := startCluster(t, newOptions(t))
	require.NoError(t, cluster.StopNode(t.Context(), "a-0"))
	unrelated := exec.Command("cat")
	input, err := unrelated.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, unrelated.Start())
	cluster.Nodes[0].PID = unrelated.Process.Pid
	require.NoError(t, cluster.writeFile())
	require.NoError(t, cluster.KillNode(t.Context(), "a-0"))
	require.NoError(t, input.Close())
	require.NoError(t, unrelated.Wait())
}
