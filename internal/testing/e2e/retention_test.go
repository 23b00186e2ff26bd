package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeThatMissedABackupAdoptsTheRetention(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	require.NoError(t, cluster.KillNode(ctx, "c-0"))
	create := startDataCommand(t, cluster, "", "backup", "create", "--to", t.TempDir())
	create.requireSuccess(t)
	require.Contains(t, create.errorOutput.String(), "node c-0 may not retain the changes")

	require.NoError(t, cluster.StartNode(ctx, "c-0"))
	node, err := cluster.FindNode("c-0")
	require.NoError(t, err)
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(node.DataDirectory, "changes", "retain-until"))
		return err
	})
}
