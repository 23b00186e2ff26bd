package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestGoFollowerWaitsForANodeAtItsStart(t *testing.T) {
	t.Parallel()
	cluster, ctx := startOneSite(t, false), t.Context()
	reader := connectGoClient(t, cluster, "a")
	var cursor client.Cursor
	waitUntil(t, func() (err error) { cursor, err = reader.GetCursor(ctx); return err })
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.StopNode(ctx, node.Name))
	}
	shortContext, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	require.ErrorIs(t, reader.FollowChanges(shortContext, cursor, client.ChangeConsumer{HandleChanges: func([]client.Change) error { return nil }}), context.DeadlineExceeded)
}

func TestGoCursorReportsChangedKeyPatternsOnce(t *testing.T) {
	t.Parallel()
	topologyPath, ctx := filepath.Join(t.TempDir(), "topology.json"), t.Context()
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites":[{"name":"a","region":"a","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	cluster := startCluster(t, devcluster.Options{Topology: topologyPath, RangeCount: 4, UsesTLS: true})
	runDataCommand(t, cluster, "user", "add", "fraud", "--role=read-only", "--keys=card:*")
	reader, err := client.Connect(ctx, client.Options{ConfigPath: cluster.GetConfigPath(), UserName: "fraud"})
	require.NoError(t, err)
	defer reader.Close()
	cursor, err := reader.GetCursor(ctx)
	require.NoError(t, err)
	errRunning := errors.New("the stream is running")
	followChanges := func(handleCursor func() error) error {
		return reader.FollowChanges(ctx, cursor, client.ChangeConsumer{
			HandleChanges: func([]client.Change) error { return nil },
			SaveCursor:    func(saved client.Cursor) error { cursor = saved; return handleCursor() },
		})
	}
	require.ErrorIs(t, followChanges(func() error { return errRunning }), errRunning)

	// failSecondCursor fails the call at its second cursor, which a call that reports a change does not reach.
	failSecondCursor := func() func() error {
		var err error
		return func() (result error) { result, err = err, errRunning; return result }
	}
	runDataCommand(t, cluster, "user", "change", "fraud", "--role=read-only", "--keys=token:*")
	err = followChanges(failSecondCursor())
	require.ErrorContains(t, err, `the key patterns of user "fraud" have changed from ["card:*"] to ["token:*"]`)
	require.ErrorIs(t, err, client.ErrKeyPatternsChanged)
	require.ErrorIs(t, followChanges(failSecondCursor()), errRunning)

	hasChanged := false
	require.ErrorIs(t, followChanges(func() error {
		if !hasChanged {
			hasChanged = true
			runDataCommand(t, cluster, "user", "change", "fraud", "--role=read-only", "--keys=card:*")
		}
		return nil
	}), client.ErrKeyPatternsChanged)
	require.ErrorIs(t, followChanges(failSecondCursor()), errRunning)
}
