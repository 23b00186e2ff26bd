package wal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/inode"
)

// restoreDelay exceeds the tolerance of restorecheck for the times of a file.
const restoreDelay = 200 * time.Millisecond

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
	time.Sleep(restoreDelay)
	require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
	require.Equal(t, Intact, reopenLog(t, renamed, true).GetVerdict())

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	time.Sleep(restoreDelay)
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

	number := log.getOrigin().NewestSegment.Number
	content, err := os.ReadFile(log.getSegmentPath(number))
	require.NoError(t, errors.Join(err, disk.ReplaceFile(disk.OS{}, log.getSegmentPath(number), content, disk.PrivateFileMode))) // As rsync does.
	require.NoError(t, os.RemoveAll(filepath.Join(copied, "run")))
	require.True(t, reopenLog(t, copied, false).IsCopy())
}

// copyWithTimes overwrites the existing files of destination in place, and keeps the modification times of source.
func copyWithTimes(t *testing.T, source, destination string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(destination, name)
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(path, 0o700))
		}
		info, err := entry.Info()
		require.NoError(t, err)
		content, err := os.ReadFile(filepath.Join(source, name))
		return errors.Join(err, os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, info.ModTime()))
	}))
}

func TestRestoreOverTheExistingFilesIsDetected(t *testing.T) {
	for _, hasRebooted := range []bool{false, true} {
		root, backup := t.TempDir(), t.TempDir()
		reopenLog(t, root, true)
		log, err := Open(filepath.Join(root, "wal"), filepath.Join(root, "run"), Options{})
		require.NoError(t, err)
		copyWithTimes(t, root, backup)
		require.NoError(t, errors.Join(log.Append(newEntryUpdate(0, 0, 1)), log.Close()))
		copyWithTimes(t, backup, root)
		if hasRebooted {
			require.NoError(t, os.RemoveAll(filepath.Join(root, "run")))
		}
		log = reopenLog(t, root, false)
		require.Equal(t, CounterMissing, log.GetVerdict())
		require.True(t, log.IsCopy())
	}
}

func TestRestoredBackupOfAnEarlierReleaseIsDetected(t *testing.T) {
	original, restored := t.TempDir(), t.TempDir()
	reopenLog(t, original, true)
	for _, name := range []string{"wal/origin", "wal/stamps", "run/stamp"} {
		require.NoError(t, os.RemoveAll(filepath.Join(original, name)))
	}
	require.NoError(t, os.Truncate(filepath.Join(original, "run", counterFileName), counterBytes))
	time.Sleep(restoreDelay)
	copyWithTimes(t, original, restored)
	log := reopenLog(t, original, false)
	require.Equal(t, Intact, log.GetVerdict())
	require.False(t, log.IsCopy())
	log = reopenLog(t, restored, false)
	_, birthTime := inode.ReadIdentity(restored) // Only birth times reveal a copy without stamps.
	require.Equal(t, birthTime != 0, log.GetVerdict() == CounterMissing)
	require.Equal(t, birthTime != 0, log.IsCopy())
}

// Only a recovery takes a new generation, by which the other nodes recognize the original directory as superseded.
func TestCopiedLogRecoversAlthoughItsCounterMatches(t *testing.T) {
	root := t.TempDir()
	reopenLog(t, root, true)
	directory, original := filepath.Join(root, "wal"), filepath.Join(root, "original")
	require.NoError(t, os.Rename(directory, original))
	copyWithTimes(t, original, directory)
	for _, recovers := range []bool{false, true} {
		log := reopenLog(t, root, recovers)
		require.Equal(t, CounterMissing, log.GetVerdict())
		require.False(t, log.IsCopy(), "the counter shows that the copy is current")
	}
	require.Equal(t, Intact, reopenLog(t, root, false).GetVerdict())
}

func TestLogStaysIntactAfterTheClockIsSetBack(t *testing.T) {
	root := t.TempDir()
	log := reopenLog(t, root, true)
	number := log.getOrigin().NewestSegment.Number
	require.NoError(t, os.Chtimes(log.getSegmentPath(number), time.Time{}, time.Now().Add(-time.Hour)))
	require.Equal(t, Intact, reopenLog(t, root, false).GetVerdict())
}

func TestRestoreWithoutStampFilesIsDetected(t *testing.T) {
	root, backup := t.TempDir(), t.TempDir()
	reopenLog(t, root, true)
	log, err := Open(filepath.Join(root, "wal"), filepath.Join(root, "run"), Options{})
	require.NoError(t, err)
	log.restoreChecker.StopRecording()
	paths, err := filepath.Glob(filepath.Join(root, "*", "stamp*"))
	require.NoError(t, errors.Join(err, os.RemoveAll(paths[0]), os.RemoveAll(paths[1])))
	copyWithTimes(t, root, backup)
	require.NoError(t, errors.Join(log.Append(newEntryUpdate(0, 0, 1)), log.Close()))
	copyWithTimes(t, backup, root)
	log = reopenLog(t, root, true)
	require.Equal(t, CounterMissing, log.GetVerdict())
	require.True(t, log.IsCopy())

	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
		require.Equal(t, Intact, reopenLog(t, root, true).GetVerdict(), "a full disk can leave one stamp file absent")
	}
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(root, "run")), os.RemoveAll(paths[1])))
	require.False(t, reopenLog(t, root, true).IsCopy(), "a power loss can leave both absent")
}

// tar fails if a directory changes while it reads the files in it.
func TestStampRenewalDoesNotModifyTheLogDirectory(t *testing.T) {
	directory, expected := t.TempDir(), time.Unix(1e9, 0)
	log, err := Open(directory, t.TempDir(), Options{})
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(directory, time.Time{}, expected))
	require.NoError(t, errors.Join(log.Append(newEntryUpdate(0, 0, 1)), log.Close()))
	info, err := os.Stat(directory)
	require.NoError(t, err)
	require.Equal(t, expected.Unix(), info.ModTime().Unix())
}
