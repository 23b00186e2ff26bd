package e2e

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/datatools/backup"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// checkBackupRoundTrip takes keys from an import through an incremental backup into a cluster of another shape, which it returns.
func checkBackupRoundTrip(t *testing.T, location string) (target *devcluster.Cluster) {
	source, target, lines := startFourSites(t), startOneSite(t, true), buildSampleLines(500)
	importLines(t, source, lines...)
	first := runJSONCommand[backup.Summary](t, source, "backup", "create", "--to", location)
	addedLine := formatRecordLine("added", "1", 0)
	importLines(t, source, addedLine)
	second := runJSONCommand[backup.Summary](t, source, "backup", "create", "--to", location)
	require.Less(t, second.Size-first.Size, int64(100))

	runDataCommand(t, target, "restore", "--from", location, "--time", first.Intervals[0].To.Format(time.RFC3339Nano))
	requireExport(t, target, lines...)
	runDataCommand(t, target, "backup", "prune", "--from", location, "--keep", "0s")
	require.EqualValues(t, len(lines)+1, runJSONCommand[backup.Verification](t, target, "backup", "verify", "--from", location).KeyCount)
	startDataCommand(t, target, "", "restore", "--from", location).requireFailure(t, "nothing was written", "--overwrite")
	startDataCommand(t, target, "", "restore", "--from", location, "--overwrite", "--user", "edge-reader").requireFailure(t, "NOPERM")
	require.Contains(t, runDataCommand(t, target, "restore", "--from", location, "--dry-run"), "create \"added\" = \"1\"\n")
	require.Contains(t, runDataCommand(t, target, "restore", "--from", location, "--overwrite"), "1 created, 0 replaced, 0 deleted, 500 unchanged")
	requireExport(t, target, append(lines, addedLine)...)
	checkEncryptedBackup(t, target, strings.TrimSuffix(location, "/")+"-encrypted")
	requireExport(t, target, append(lines, addedLine)...)
	return target
}

// checkEncryptedBackup overwrites the key "added", and restores it.
func checkEncryptedBackup(t *testing.T, cluster *devcluster.Cluster, location string) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	identityPath, recipientsPath := filepath.Join(t.TempDir(), "identity"), filepath.Join(t.TempDir(), "recipients")
	require.NoError(t, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	require.NoError(t, os.WriteFile(recipientsPath, []byte(identity.Recipient().String()), 0o600))
	identityFlag, recipientsFlag := "--identity-file="+identityPath, "--recipients-file="+recipientsPath

	startDataCommand(t, cluster, "", "backup", "create", "--to", location, "--recipients-file", "").requireFailure(t, "--recipients-file")
	require.Contains(t, runDataCommand(t, cluster, "backup", "create", "--to", location, recipientsFlag), "encrypted backup")
	importLines(t, cluster, formatRecordLine("added", "2", 0))
	runDataCommand(t, cluster, "backup", "prune", "--from", location, "--keep", "0s", identityFlag, recipientsFlag)
	require.True(t, runJSONCommand[backup.Verification](t, cluster, "backup", "verify", "--from", location, identityFlag).IsEncrypted)
	startDataCommand(t, cluster, "", "restore", "--from", location, "--overwrite").requireFailure(t, "nothing was written", "--identity-file")
	require.Contains(t, runDataCommand(t, cluster, "restore", "--from", location, "--overwrite", identityFlag), "0 created, 1 replaced")
}

func TestBackupInDirectory(t *testing.T) {
	t.Parallel()
	checkObjectStore(t, filepath.Join(t.TempDir(), "store"))
	location := filepath.Join(t.TempDir(), "backup")
	target := checkBackupRoundTrip(t, location)
	require.NoError(t, filepath.Walk(location, func(path string, info fs.FileInfo, err error) error {
		require.Zero(t, info.Mode()&0o077, path)
		return err
	}))
	startDataCommand(t, target, "", "backup", "create", "--to", location).requireFailure(t, "use another location")
	startDataCommand(t, target, "key,value\na,1\n", "import", "-", "--user", "edge-reader").requireFailure(t, "NOPERM")
}

func TestRestoreSkipsWritesMadeAfterItsFirstRunBegan(t *testing.T) {
	cluster, location := startFourSites(t), t.TempDir()
	client := connectToNode(t, cluster, "d-0")
	importLines(t, cluster, "key,value\nuntouched,old\nrewritten,old\nrecreated,old\ndeleted,old\n")
	runDataCommand(t, cluster, "backup", "create", "--to", location)
	waitUntil(t, func() error { return client.Del(t.Context(), "untouched", "recreated").Err() })

	// A pipe in place of the manifest suspends the restore after its start.
	manifestPath := filepath.Join(location, "manifest")
	manifest, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(manifestPath))
	require.NoError(t, syscall.Mkfifo(manifestPath, 0o600))
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	arguments := []string{"restore", "--from", location, "--overwrite", "--checkpoint-file", checkpointPath}
	restore := startDataCommand(t, cluster, "", arguments...)
	var pipe *os.File
	waitUntil(t, func() (err error) {
		pipe, err = os.OpenFile(manifestPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	for _, key := range []string{"rewritten", "recreated", "added"} {
		setValue(t, client, key, "new")
	}
	waitUntil(t, func() error { return client.Del(t.Context(), "deleted").Err() })
	checkpoint, err := os.ReadFile(checkpointPath)
	require.NoError(t, err)
	_, err = pipe.Write(manifest)
	require.NoError(t, err)
	require.NoError(t, pipe.Close())

	require.Contains(t, restore.requireSuccess(t), "1 created, 0 replaced, 0 deleted, 0 unchanged, 4 skipped")
	require.NoFileExists(t, checkpointPath)

	require.NoError(t, errors.Join(os.Remove(manifestPath), os.WriteFile(manifestPath, manifest, 0o600), os.WriteFile(checkpointPath, checkpoint, 0o600)))
	require.Contains(t, runDataCommand(t, cluster, arguments...), "0 created, 0 replaced, 0 deleted, 1 unchanged, 4 skipped")
	requireExport(t, cluster, formatRecordLine("untouched", "old", 0), formatRecordLine("rewritten", "new", 0),
		formatRecordLine("recreated", "new", 0), formatRecordLine("added", "new", 0))
}
