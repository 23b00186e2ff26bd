package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/storage"
	"leasekv/internal/storage/disk"
)

// reopenLog opens and closes the log under root. If recovers is set, range 0 finishes its recovery in between.
func reopenLog(t *testing.T, root string, recovers bool) *Log {
	t.Helper()
	log, err := Open(filepath.Join(root, "wal"), filepath.Join(root, "run"), Options{})
	require.NoError(t, err)
	if recovers {
		require.NoError(t, log.Append([]storage.LogUpdate{{Clear: true, Base: &storage.LogBase{}}}))
	}
	require.NoError(t, log.Close())
	return log
}

func TestRestoredCounterProvesNothing(t *testing.T) {
	original, copied, renamed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	reopenLog(t, original, true)
	require.NoError(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Rename(original, renamed)))
	require.Equal(t, CounterMissing, reopenLog(t, copied, true).GetVerdict())
	require.Equal(t, Intact, reopenLog(t, copied, true).GetVerdict())
	require.Equal(t, Intact, reopenLog(t, renamed, true).GetVerdict())

	path := filepath.Join(renamed, "run", counterFileName)
	time.Sleep(2 * maxStampDelay)
	require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
	require.Equal(t, Intact, reopenLog(t, renamed, true).GetVerdict())

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	time.Sleep(2 * maxStampDelay)
	require.NoError(t, os.WriteFile(path, content, 0o600)) // This keeps the inode.
	require.Equal(t, CounterMissing, reopenLog(t, renamed, true).GetVerdict())

	current, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.WriteFile(path, append(current[:counterBytes], content[counterBytes:]...), 0o600)))
	require.Equal(t, Intact, reopenLog(t, renamed, true).GetVerdict(), "an earlier release has left an old stamp")

	require.NoError(t, os.Truncate(path, counterBytes)) // An earlier release writes no stamp.
	require.Equal(t, Intact, reopenLog(t, renamed, true).GetVerdict())
}

func TestCopiedLogDiffersFromRebootedOneUntilItRecovers(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	reopenLog(t, original, true)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(original, "run")), os.CopyFS(copied, os.DirFS(original))))
	require.False(t, reopenLog(t, original, false).IsCopy())
	require.True(t, reopenLog(t, copied, false).IsCopy())
	require.True(t, reopenLog(t, copied, true).IsCopy())
	require.NoError(t, os.RemoveAll(filepath.Join(copied, "run")))
	log := reopenLog(t, copied, false)
	require.False(t, log.IsCopy())

	number, _ := log.describeNewestSegment()
	content, err := os.ReadFile(log.getSegmentPath(number))
	require.NoError(t, errors.Join(err, disk.ReplaceFile(disk.OS{}, log.getSegmentPath(number), content, disk.PrivateFileMode))) // As rsync does.
	require.True(t, reopenLog(t, copied, false).IsCopy())
}
