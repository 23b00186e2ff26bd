// Package e2e tests the leasekv binary from outside, on clusters of real processes.
package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// executable is the binary under test, built once.
var executable string

// maxParallelTestCount bounds the default of -parallel, and so the disk space: each node preallocates 64 MiB.
const maxParallelTestCount = 8

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", fmt.Sprint(min(runtime.GOMAXPROCS(0), maxParallelTestCount))) // m.Run parses the command line later.
	directory, err := os.MkdirTemp("", "leasekv-e2e-")
	if err == nil {
		executable = filepath.Join(directory, "leasekv")
		build := exec.Command("go", "build", "-o", executable, "github.com/leasekv/leasekv/cmd/leasekv")
		build.Stderr = os.Stderr
		err = build.Run()
	}
	exitCode := 1
	if err == nil {
		exitCode = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, "build the binary:", err)
	}
	_ = os.RemoveAll(directory)
	os.Exit(exitCode)
}

// testShardCount applies to the clusters of startCluster and startDeployment. The others have the default, which is one.
const testShardCount = 2

var shardCountSetting = fmt.Sprint("shard_count=", testShardCount)

// startCluster starts a dev cluster on free ports, and removes it when the test ends.
func startCluster(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Executable, options.Directory = executable, filepath.Join(t.TempDir(), "cluster")
	options.Settings = append([]string{shardCountSetting}, options.Settings...)
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Remove()) })
	return cluster
}

// startFourSites starts the voter sites a, b and c, and the non-voter site d.
func startFourSites(t *testing.T) *devcluster.Cluster {
	t.Helper()
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites":[{"name":"a","region":"a","voter":true},{"name":"b","region":"b","voter":true},
		{"name":"c","region":"c","voter":true},{"name":"d","region":"d"}],"rtt_ms":[[0,2,2,2],[2,0,2,2],[2,2,0,2],[2,2,2,0]]}`), 0o600))
	return startCluster(t, devcluster.Options{Topology: topologyPath, RangeCount: 4})
}

// connectToNode returns a standalone client that never resends a command.
func connectToNode(t *testing.T, cluster *devcluster.Cluster, name string) *redis.Client {
	t.Helper()
	node, err := cluster.FindNode(name)
	require.NoError(t, err)
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: 10 * time.Second})
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(t, retry.WaitUntil(ctx, check))
}

// setValue writes a value, and retries while the cluster refuses it or cannot tell the outcome.
func setValue(t *testing.T, client redis.Cmdable, key, value string) {
	t.Helper()
	waitUntil(t, func() error { return client.Set(t.Context(), key, value, 0).Err() })
}

// requireValue fails if the first answer that is not a refusal differs from expected.
func requireValue(t *testing.T, client redis.Cmdable, key, expected string) {
	t.Helper()
	var actual []any
	waitUntil(t, func() (err error) {
		actual, err = client.MGet(t.Context(), key).Result()
		return err
	})
	if actual[0] != expected {
		t.Fatalf("key %s has value %v, expected %q", key, actual[0], expected)
	}
}
