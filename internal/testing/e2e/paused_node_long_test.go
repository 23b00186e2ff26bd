//go:build long

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/retry"
)

// A full index pauses the store as a full disk does, and needs no mount.
func TestAddedNodeEndsPauseOfVoter(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	d := startDeployment(t, []string{"a", "b", "c", "d", "e"})
	const name = "e-0"
	d.stopNode(name, syscall.SIGTERM)
	configuration := d.loadConfig()
	node := configuration.Cluster.FindNode(name)
	require.Contains(t, configuration.Cluster.GetVoters(0), node.ID)
	content, err := os.ReadFile(filepath.Join(d.directory, "cluster.toml"))
	require.NoError(t, err)
	d.startNodeWithConfig(name, bytes.Replace(content, []byte("512MiB"), []byte("64MiB"), 1))
	d.waitUntilReady()
	getStatus := func() *admin.Status {
		var state *admin.Status
		waitUntil(t, func() error {
			report := admin.QueryNodes(ctx, configuration.Cluster.Nodes[4:], admin.NewToolConnector(configuration), 10*time.Second)[0]
			if state = report.Status; state == nil {
				return fmt.Errorf("%s: %s", name, report.Problem)
			}
			return nil
		})
		return state
	}

	const batchKeyCount = 1000
	client, batchCount := d.connectToNode("a-0"), 0
	for state := getStatus(); state.Shortage == nil || state.Shortage.Kind != status.StoragePaused; state = getStatus() {
		require.Less(t, batchCount, 2000, "the store does not pause")
		var group errgroup.Group
		for range 8 {
			var arguments []any
			for index := range batchKeyCount {
				arguments = append(arguments, fmt.Sprintf("{%d}%d", batchCount, index), "frozen")
			}
			batchCount++
			group.Go(func() error {
				return retry.WaitUntil(ctx, func() error { return client.MSet(ctx, arguments...).Err() })
			})
		}
		require.NoError(t, group.Wait())
	}
	d.changeMembership([]string{"e-1"}, "node", "add", "e-1", "--site=e", d.allocateHost())
	waitUntil(t, func() error {
		if state := getStatus(); state.RangeCount != 8 || state.MovingRangeCount > 0 || !state.IsReady {
			return fmt.Errorf("%s has %d ranges, of which %d move, and the shortage %v", name, state.RangeCount, state.MovingRangeCount, state.Shortage)
		}
		return nil
	})
	client = d.connectToNode(name)
	for index := range batchCount {
		requireValue(t, client, fmt.Sprintf("{%d}0", index), "frozen")
	}
}
