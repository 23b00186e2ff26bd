//go:build long

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// residencyMarker is in each key and value of the keyspace. Compression leaves its first occurrence in a block unchanged.
const residencyMarker = "Zq7xK2vR9mW4"

// capturedClusterOptions keep the nodes from using UDP, whose packets are encrypted even without TLS.
var capturedClusterOptions = devcluster.Options{Settings: []string{"lease_transport=tcp"}}

const ownNetworkVariable = "LEASEKV_TEST_HAS_OWN_NETWORK"

// runInOwnNetwork repeats the test in a new network namespace, and reports whether this process is that repetition.
func runInOwnNetwork(t *testing.T) (isInside bool) {
	if os.Getenv(ownNetworkVariable) != "" {
		control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		loopback, err := unix.NewIfreq("lo")
		require.NoError(t, err)
		loopback.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
		require.NoError(t, errors.Join(unix.IoctlIfreq(control, unix.SIOCSIFFLAGS, loopback), unix.Close(control)))
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env, child.SysProcAttr = append(os.Environ(), ownNetworkVariable+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	child.Stdout, child.Stderr = t.Output(), t.Output()
	err := child.Run()
	if errors.Is(err, syscall.EPERM) {
		t.Skipf("the test needs a network namespace: %v", err)
	}
	require.NoError(t, err)
	return false
}

func listFilesWithMarker(t *testing.T, node devcluster.Node, marker string) (paths []string) {
	for _, root := range []string{node.DataDirectory, node.RuntimeDirectory, node.LogPath} {
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			if bytes.Contains(content, []byte(marker)) {
				paths = append(paths, path)
			}
			return err
		}))
	}
	return paths
}

func TestKeyspaceDataReachesNoOtherSiteUnderFaults(t *testing.T) {
	if t.Parallel(); !runInOwnNetwork(t) {
		return
	}
	cluster := startRegions(t, capturedClusterOptions)
	finishCapture := startCapture(t, cluster, residencyMarker)
	writeCount, stopLoad := startResidencyLoad(t, cluster, func() string { return residencyMarker })
	injectResidencyFaults(t, cluster)
	stopLoad()
	require.Positive(t, writeCount.Load(), "no write has succeeded")
	runDataCommand(t, cluster, "backup", "create", "--keyspace=india", "--to", t.TempDir())
	require.NotContains(t, runDataCommand(t, cluster, "export"), residencyMarker)
	require.NotContains(t, runDataCommand(t, cluster, "status", "--json"), residencyMarker)
	requireMarkerOnlyInIndia(t, cluster, residencyMarker, finishCapture())
}

// requireMarkerOnlyInIndia kills the nodes, and then searches their files.
func requireMarkerOnlyInIndia(t *testing.T, cluster *devcluster.Cluster, marker string, packetCounts map[string]int) {
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.KillNode(t.Context(), node.Name))
		// That the members have the marker shows that the search would find a leak.
		paths, isMember := listFilesWithMarker(t, node, marker), slices.Contains(indiaSites, node.Site)
		assert.Equal(t, isMember, len(paths) > 0, "files of %s with the marker: %q", node.Name, paths)
		assert.Equal(t, isMember, packetCounts[node.Site] > 0, "packets of %s with the marker: %d", node.Site, packetCounts[node.Site])
	}
}

// startResidencyLoad runs clients in India, and scans at the other sites. writeCount counts the successful writes.
func startResidencyLoad(t *testing.T, cluster *devcluster.Cluster, getMarker func() string) (writeCount *atomic.Int64, stopLoad func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	writeCount = new(atomic.Int64)
	startWorker := func(runStep func(ctx context.Context, key, marker string) error) {
		workers.Go(func() {
			for index := 0; retry.Sleep(ctx, 20*time.Millisecond) == nil; index++ {
				stepContext, cancel := context.WithTimeout(ctx, time.Second)
				if marker := getMarker(); runStep(stepContext, fmt.Sprintf("in:{%d}%s", index%50, marker), marker) == nil {
					writeCount.Add(1)
				}
				cancel()
			}
		})
	}
	for _, connection := range []*redis.Client{connectToNode(t, cluster, "chennai-0"), connectToProxy(t, cluster, "mumbai"), connectToProxy(t, cluster, "delhi")} {
		startWorker(func(ctx context.Context, key, marker string) error {
			connection.Get(ctx, key)
			connection.Scan(ctx, 0, "", 100)
			_, _ = connection.TxPipelined(ctx, func(p redis.Pipeliner) error { p.Get(ctx, "{0}"); p.Del(ctx, key); return nil }) // It is refused.
			return connection.Set(ctx, key, marker, 0).Err()
		})
	}
	for _, site := range indiaSites {
		connected := connectGoClient(t, cluster, site)
		startWorker(func(ctx context.Context, key, marker string) error {
			_, _ = connected.GetMany(ctx, key) // Faults make it fail.
			return connected.Set(ctx, key, []byte(marker), time.Minute)
		})
	}
	for _, connection := range []*redis.Client{connectToNode(t, cluster, "paris-0"), connectToProxy(t, cluster, "london")} {
		startWorker(func(ctx context.Context, key, marker string) error {
			connection.Set(ctx, strings.TrimSuffix(strings.TrimPrefix(key, "in:"), marker), "global", 0)
			assert.NotContains(t, connection.Scan(ctx, 0, "", 1000).String(), residencyMarker)
			return errors.New("not a regional write")
		})
	}
	return writeCount, func() { cancel(); workers.Wait() }
}

// injectResidencyFaults runs each fault once, in a seeded order. All outlast a lease, so clients and nodes seek other sources.
func injectResidencyFaults(t *testing.T, cluster *devcluster.Cluster) {
	ctx := t.Context()
	awaitReaction := func() { time.Sleep(2500 * time.Millisecond) }
	restartNodes := func(isDiskLost bool, names ...string) {
		for _, name := range names {
			node, err := cluster.FindNode(name)
			require.NoError(t, errors.Join(err, cluster.KillNode(ctx, name)))
			if isDiskLost {
				require.NoError(t, os.RemoveAll(node.DataDirectory))
			}
		}
		awaitReaction()
		for _, name := range names {
			require.NoError(t, cluster.StartNode(ctx, name))
		}
	}
	partitionSites := func(sites ...string) {
		require.NoError(t, cluster.PartitionSites(ctx, sites...))
		awaitReaction()
		require.NoError(t, cluster.HealNetwork(ctx))
	}
	faults := []func(){
		func() { restartNodes(true, "mumbai-0") },
		func() { restartNodes(false, "mumbai-0", "chennai-0", "delhi-0") },
		func() { restartNodes(false, "london-0") },
		func() { partitionSites("delhi", "london", "paris") },
		func() { partitionSites(indiaSites...) },
		func() {
			require.NoError(t, cluster.PauseNode(ctx, "mumbai-0"))
			awaitReaction()
			require.NoError(t, cluster.ResumeNode(ctx, "mumbai-0"))
		},
	}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(faults)) {
		faults[index]()
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
}
