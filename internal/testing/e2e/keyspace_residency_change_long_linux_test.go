//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/base/retry"
)

// earlierMarker replaces residencyMarker until london has left the keyspace.
const earlierMarker = "Hb3nT8cY5jL1"

func TestKeyspaceDataReachesNoFormerSite(t *testing.T) {
	if t.Parallel(); !runInOwnNetwork(t) {
		return
	}
	ctx, c := t.Context(), &recoveryCluster{startRegions(t, capturedClusterOptions), t}
	var marker atomic.Pointer[string]
	marker.Store(new(earlierMarker))
	finishEarlierCapture, finishCapture := startCapture(t, c.Cluster, earlierMarker), startCapture(t, c.Cluster, residencyMarker)
	writeCount, stopLoad := startResidencyLoad(t, c.Cluster, func() string { return *marker.Load() })
	waitForWrites := func() {
		expectedCount := writeCount.Load() + 50
		waitUntil(t, func() error {
			if count := writeCount.Load(); count < expectedCount {
				return fmt.Errorf("%d writes have succeeded, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	restartNode := func(name string, whileStopped func(dataDirectory string)) {
		node, err := c.FindNode(name)
		require.NoError(t, errors.Join(err, c.KillNode(ctx, name)))
		whileStopped(node.DataDirectory)
		require.NoError(t, c.StartNode(ctx, name))
		require.NoError(t, c.WaitUntilReady(ctx))
		waitForWrites()
	}

	// London is the nearest voter and the nearest fallback of every other site, so each old configuration leads there.
	c.runTool("keyspace", "set", "india", "--sites=mumbai,chennai,delhi,london", "--voters=chennai,delhi,london")
	oldDirectory := t.TempDir()
	for _, name := range []string{"mumbai-0", "chennai-0", "london-0"} {
		restartNode(name, func(directory string) {
			require.NoError(t, os.CopyFS(filepath.Join(oldDirectory, name), os.DirFS(directory)))
		})
	}
	oldConfig, err := os.ReadFile(c.GetConfigPath())
	oldConfigPath := filepath.Join(oldDirectory, "cluster.toml")
	require.NoError(t, errors.Join(err, os.WriteFile(oldConfigPath, oldConfig, 0o600)))
	c.runTool("keyspace", "set", "india", "--sites=mumbai,chennai,delhi", "--voters=mumbai,chennai,delhi")
	marker.Store(new(residencyMarker))
	waitForWrites()

	restartNode("mumbai-0", func(string) { writeThroughOutdatedClients(t, oldConfigPath) })
	for _, name := range []string{"mumbai-0", "chennai-0", "london-0"} {
		restartNode(name, func(directory string) {
			require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(filepath.Join(oldDirectory, name)))))
		})
	}
	restartNode("delhi-0", func(directory string) { require.NoError(t, os.RemoveAll(directory)) })
	stopLoad()

	earlierPacketCounts, packetCounts := finishEarlierCapture(), finishCapture()
	requireMarkerOnlyInIndia(t, c.Cluster, residencyMarker, packetCounts)
	require.Positive(t, earlierPacketCounts["london"], "the capture misses the packets of london")
	for _, name := range []string{"paris-0", "rome-0"} { // They were never members.
		node, err := c.FindNode(name)
		require.NoError(t, err)
		require.Zero(t, earlierPacketCounts[node.Site], name)
		require.Empty(t, listFilesWithMarker(t, *node, earlierMarker))
	}
}

// writeThroughOutdatedClients starts a proxy and a Go client for mumbai, which is down, and waits until each has failed over.
func writeThroughOutdatedClients(t *testing.T, configPath string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const key = "in:outdated" + residencyMarker
	proxy := redis.NewClient(&redis.Options{Addr: startProxy(t, configPath, "--site=mumbai", "--fallback=london,chennai"), MaxRetries: -1, ReadTimeout: -1})
	connected, err := client.Connect(ctx, client.Options{ConfigPath: configPath, Site: "mumbai"})
	require.NoError(t, err)
	defer connected.Close()
	var writers sync.WaitGroup
	var errs [2]error
	for index, writeAndRead := range []func() error{
		func() error {
			return errors.Join(proxy.Set(ctx, key, residencyMarker, 0).Err(), proxy.Get(ctx, key).Err())
		},
		func() error {
			_, err := connected.Get(ctx, key)
			return errors.Join(err, connected.Set(ctx, key, []byte(residencyMarker), 0))
		},
	} {
		writers.Go(func() { errs[index] = retry.WaitUntil(ctx, writeAndRead) })
	}
	writers.Wait()
	require.NoError(t, errors.Join(errs[0], errs[1], proxy.Close()))
}
