//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/datatools/backup"
)

// With one voter down and another an hour behind, no node knows the time of a write.
func TestBackupHasNoCutNearWriteOfUnknownTime(t *testing.T) {
	t.Parallel()
	cluster, ctx, location := startClockCluster(t), t.Context(), t.TempDir()
	runDataCommand(t, cluster, "backup", "create", "--to", location)
	require.NoError(t, cluster.KillNode(ctx, "c-0"))
	require.NoError(t, cluster.KillNode(ctx, "a-0"))
	require.NoError(t, cluster.SetClockOffset(ctx, "a-0", -3_600_000))
	require.NoError(t, cluster.KillNode(ctx, "b-0")) // It would remember the clock of c-0 for a minute.
	require.NoError(t, cluster.StartNode(ctx, "a-0"))
	require.NoError(t, cluster.StartNode(ctx, "b-0"))
	beforeWrite := time.Now().Add(-10 * time.Millisecond)
	client := connectToNode(t, cluster, "b-0")
	setValue(t, client, "card", "frozen")
	require.NoError(t, cluster.StartNode(ctx, "c-0"))
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })

	intervals := runJSONCommand[backup.Summary](t, cluster, "backup", "create", "--to", location).Intervals
	setValue(t, client, "card", "active")
	arguments := []string{"restore", "--from", location, "--dry-run"}
	startDataCommand(t, cluster, "", append(arguments, "--time", beforeWrite.Format(time.RFC3339Nano))...).requireFailure(t, "does not cover")
	require.Len(t, intervals, 2)
	require.Regexp(t, `replace.*"card"`, runDataCommand(t, cluster, arguments...))
}
