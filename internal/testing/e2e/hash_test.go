package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashesInScanChangesBackupAndImport(t *testing.T) {
	t.Parallel()
	cluster, location, ctx := startOneSite(t, false), t.TempDir(), t.Context()
	client := connectToNode(t, cluster, "a-0")
	createBackup := func(expectedVersion int) {
		runDataCommand(t, cluster, "backup", "create", "--to", location)
		manifest, err := os.ReadFile(filepath.Join(location, "manifest"))
		require.NoError(t, err)
		require.Contains(t, string(manifest), fmt.Sprint(`"format_version":`, expectedVersion))
	}
	lines := []string{
		`{"key":"text","value":"\u0004\u0000\u0000\u0000\u0001a1"}` + "\n", // The encoding of a hash.
		`{"key":"card","fields":{"limit":"100","spent":"5"},"expires_at":"2100-01-01T00:00:00.001Z"}` + "\n",
		`{"key":"binary","fields_base64":{"/w==":"/g=="}}` + "\n",
	}
	importLines(t, cluster, lines[0])
	createBackup(1)
	importLines(t, cluster, lines[1:]...)
	createBackup(2)
	requireExport(t, cluster, lines...)
	for typeName, expected := range map[string][]string{"hash": {"card", "binary"}, "string": {"text"}, "list": nil} {
		var keys []string
		for cursor, isFinished := uint64(0), false; !isFinished; isFinished = cursor == 0 {
			page, nextCursor, err := client.ScanType(ctx, cursor, "*", 10, typeName).Result()
			require.NoError(t, err)
			keys, cursor = append(keys, page...), nextCursor
		}
		require.ElementsMatch(t, expected, keys, typeName)
	}

	changes := startChanges(t, cluster)
	require.NoError(t, client.HIncrBy(ctx, "card", "spent", 1).Err())
	changes.requireChange(`{"fields":{"limit":"100","spent":"6"},"key":"card","user":null}`)
	changes.stopProcess()

	require.NoError(t, errors.Join(client.Del(ctx, "text", "binary").Err(), client.HSet(ctx, "text", "a", "1").Err(), client.HSet(ctx, "added", "a", "1").Err()))
	runDataCommand(t, cluster, "backup", "prune", "--from", location, "--keep", "0s")
	require.Contains(t, runDataCommand(t, cluster, "restore", "--from", location, "--overwrite"), "1 created, 2 replaced, 1 deleted")
	requireExport(t, cluster, lines...)
}
