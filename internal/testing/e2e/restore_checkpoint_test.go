package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/datatools/backup"
)

func TestRestoreContinuesOnlyAnInterruptedRunWithItsSelection(t *testing.T) {
	const keyCount = 200
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	cluster, location, checkpointPath := startOneSite(t, false), t.TempDir(), filepath.Join(t.TempDir(), "checkpoint")
	client := connectToNode(t, cluster, "a-0")
	setAllKeys := func(value string) (lines []string) {
		for index := range keyCount {
			lines = append(lines, formatRecordLine(fmt.Sprint("card:", index), value, 0))
		}
		importLines(t, cluster, lines...)
		return lines
	}
	startRestore := func(arguments ...string) *dataCommand {
		return startDataCommand(t, cluster, "", append([]string{"restore", "--from", location}, arguments...)...)
	}
	createBackup := func() (latestTime string) {
		return runJSONCommand[backup.Summary](t, cluster, "backup", "create", "--to", location).Intervals[0].To.Format(time.RFC3339Nano)
	}
	frozenLines := setAllKeys("frozen")
	createBackup()

	startRestore("--checkpoint-file", checkpointPath).requireFailure(t, "nothing was written", "--overwrite")
	require.NoFileExists(t, checkpointPath)
	// A failure of the storage is no refusal.
	unreadableLocation := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(unreadableLocation, "manifest"), 0o700))
	startDataCommand(t, cluster, "", "restore", "--from", unreadableLocation, "--checkpoint-file", checkpointPath+".failed").requireFailure(t, "is a directory")
	assert.FileExists(t, checkpointPath+".failed")

	for _, arguments := range [][]string{{"--overwrite"}, {"--overwrite", "--checkpoint-file", checkpointPath}} {
		frozenTime := createBackup()
		setAllKeys("active")
		interrupted := startRestore(append(arguments, "--max-rate", "2")...)
		waitUntil(t, func() error {
			for index := range keyCount {
				if client.Get(t.Context(), fmt.Sprint("card:", index)).Val() == "frozen" {
					return nil
				}
			}
			return fmt.Errorf("none of %d keys is restored", keyCount)
		})
		require.NoError(t, interrupted.Process.Kill())
		interrupted.requireFailure(t)
		setValue(t, client, "added", "1")
		if len(arguments) == 1 { // Without --time, the command may be meant as a new restore.
			startRestore("--overwrite", "--time", "2020-01-01T00:00:00Z").requireFailure(t, "does not cover")
			startRestore(arguments...).requireFailure(t, "1 keys were skipped")
			createBackup()
			startRestore("--dry-run").requireFailure(t, "nothing was written", "to finish that restore, pass --time")
			startRestore(arguments...).requireFailure(t, "nothing was written", "to finish that restore, pass --time")
			arguments = append(arguments, "--time", frozenTime)
		} else {
			startRestore(append(arguments, "--time", createBackup())...).requireFailure(t, "nothing was written", "another --time")
			startRestore(append(arguments, "--match", "card:*")...).requireFailure(t, "nothing was written", `has --match "*"`)
		}
		require.Contains(t, startRestore(arguments...).requireSuccess(t), " 1 skipped")
		requireExport(t, cluster, append(frozenLines, formatRecordLine("added", "1", 0))...)
		waitUntil(t, func() error { return client.Del(t.Context(), "added").Err() })
	}
}
