package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// buildNextRelease returns a binary with one more wire version, handshake field and shared setting.
func buildNextRelease(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, edit := range []struct{ file, oldText, newText string }{
		{"network/transport/version.go", "maxWireVersion = ", "maxWireVersion = 1 + "},
		{"network/transport/handshake_encoding.go", "if len(body) >", "body = append(body, `later field`...)\nif len(body) >"},
		{"node/transport.go", `transport.LeasePeriodSetting:`, `"later_setting": "1", transport.LeasePeriodSetting:`},
	} {
		sourcePath, err := filepath.Abs(filepath.Join("../..", edit.file))
		require.NoError(t, err)
		source, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.oldText), "occurrences of %q in %s", edit.oldText, edit.file)
		replacements[sourcePath] = filepath.Join(directory, filepath.Base(edit.file))
		require.NoError(t, os.WriteFile(replacements[sourcePath], []byte(strings.Replace(string(source), edit.oldText, edit.newText, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "leasekv")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binaryPath, "github.com/leasekv/leasekv/cmd/leasekv").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

// runUnderWrites calls action while every node but excludedName increments the key "counter". No write may fail.
func runUnderWrites(t *testing.T, cluster *devcluster.Cluster, excludedName string, writeCount *atomic.Int64, action func()) {
	var writers sync.WaitGroup
	defer writers.Wait()
	running, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	for _, node := range cluster.Nodes {
		if node.Name == excludedName {
			continue
		}
		client := connectToNode(t, cluster, node.Name)
		writers.Go(func() {
			for running.Err() == nil {
				acknowledgedCount := writeCount.Load()
				value, err := client.Incr(t.Context(), "counter").Result()
				if err != nil || value <= acknowledgedCount {
					t.Errorf("INCR at %s during the restart of %s returned %d, %v; expected more than %d", node.Name, excludedName, value, err, acknowledgedCount)
					return
				}
				writeCount.Add(1)
			}
		})
	}
	action()
}

// waitForWireVersion waits until node is ready, and the lowest version of its connections is expected.
func waitForWireVersion(t *testing.T, cluster *devcluster.Cluster, node devcluster.Node, expected int) {
	t.Helper()
	waitUntil(t, func() error {
		state, err := cluster.GetNodeStatus(t.Context(), &node)
		if err != nil {
			return err
		}
		if state.LowestPeerWireVersion != expected {
			return fmt.Errorf("lowest_peer_wire_version of %s is %d, expected %d", node.Name, state.LowestPeerWireVersion, expected)
		}
		return state.CheckReady()
	})
}

func TestRollingUpgrade(t *testing.T) {
	nextExecutable, ctx := buildNextRelease(t), t.Context()
	cluster := startFourSites(t)
	state, err := cluster.GetNodeStatus(ctx, &cluster.Nodes[0])
	require.NoError(t, err)
	oldVersion := state.MaxWireVersion
	require.EqualValues(t, topology.LatestClusterVersion, state.MinWireVersion)

	var writeCount atomic.Int64
	replaceBinary := func(node devcluster.Node, path string, expectedVersion int) {
		runUnderWrites(t, cluster, node.Name, &writeCount, func() {
			require.NoError(t, cluster.SetExecutable(path))
			require.NoError(t, cluster.StopNode(ctx, node.Name))
			require.NoError(t, cluster.StartNode(ctx, node.Name))
			waitForWireVersion(t, cluster, node, expectedVersion)
		})
		for _, reader := range cluster.Nodes {
			requireValue(t, connectToNode(t, cluster, reader.Name), "counter", fmt.Sprint(writeCount.Load()))
		}
	}
	lastIndex := len(cluster.Nodes) - 1
	for _, node := range cluster.Nodes[:lastIndex] {
		replaceBinary(node, nextExecutable, oldVersion)
	}
	replaceBinary(cluster.Nodes[lastIndex], nextExecutable, oldVersion+1)
	for _, node := range cluster.Nodes {
		waitForWireVersion(t, cluster, node, oldVersion+1)
	}
	replaceBinary(cluster.Nodes[0], executable, oldVersion)
	t.Logf("%d writes succeeded", writeCount.Load())
}
