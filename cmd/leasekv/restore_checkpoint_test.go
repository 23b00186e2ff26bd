package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/backup"
)

func TestRestoreBesideAnotherOneKeepsItsStartBeforeItWrites(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startRestore := func(restoredSecond int64, now changestream.Time) *restoreCheckpoint {
		return startRestoreAt(t, time.Unix(restoredSecond, 0), now)
	}
	startRestore(1, 100)
	startRestore(2, 200)
	require.NoError(t, startRestore(3, 300).removeFile()) // As after a refusal.
	require.EqualValues(t, 100, startRestore(1, 400).BeganAt)

	second := startRestore(2, 500)
	require.EqualValues(t, 200, second.BeganAt)
	require.NoError(t, second.takeOverFile())
	require.NoError(t, second.removeFile())
	files, err := os.ReadDir(filepath.Dir(second.path))
	require.NoError(t, err)
	require.Empty(t, files)

	// A start must not outlive another restore's writes, which it would take for those of clients.
	first := startRestore(1, 600)
	startRestore(2, 700)
	require.NoError(t, first.takeOverFile())
	require.EqualValues(t, 800, startRestore(2, 800).BeganAt)
}

func TestPendingStartIsFoundByRecordedTimeAndWithoutOtherCheckpoint(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	other := startRestoreAt(t, time.UnixMilli(1), 100)
	require.NoError(t, startRestoreAt(t, time.Time{}, 200).recordSource(1, "all", 2))
	require.EqualValues(t, 200, startRestoreAt(t, time.UnixMilli(2), 300).BeganAt)
	require.EqualValues(t, 400, startRestoreAt(t, time.UnixMilli(3), 400).BeganAt)

	require.NoError(t, other.removeFile())
	require.EqualValues(t, 400, startRestoreAt(t, time.UnixMilli(3), 500).BeganAt)
	require.EqualValues(t, 200, startRestoreAt(t, time.UnixMilli(2), 600).BeganAt)
}

func startRestoreAt(t *testing.T, restoredTime time.Time, now changestream.Time) *restoreCheckpoint {
	checkpoint, err := (&restoreCommand{Match: "*", Time: restoredTime}).openCheckpoint(1, "", newKeysLoader("all"))
	require.NoError(t, err)
	defer checkpoint.releaseLock() // The run is interrupted.
	require.NoError(t, checkpoint.recordStart(&changestream.Cursor{Ranges: []changestream.RangeCursor{{Index: 1}}}, now))
	return checkpoint
}

func TestRestoreWithTimeDoesNotContinueOneThatRecordedNoTime(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	first := startRestoreAt(t, time.Time{}, 100)
	require.EqualValues(t, 200, startRestoreAt(t, time.UnixMilli(150), 200).BeganAt)
	require.EqualValues(t, 100, startRestoreAt(t, time.Time{}, 300).BeganAt)
	_, err := (&restoreCommand{Match: "*", Time: time.UnixMilli(150), CheckpointPath: first.path}).openCheckpoint(1, "", newKeysLoader("all"))
	require.ErrorContains(t, err, "the unfinished restore has no --time")
}

func newKeysLoader(keys backup.KeySelection) func() (backup.KeySelection, error) {
	return func() (backup.KeySelection, error) { return keys, nil }
}

func TestBackupsOfDifferentKeysHaveTheirOwnCheckpoints(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startRestore := func(keys backup.KeySelection, restoredTime, now changestream.Time) *restoreCheckpoint {
		checkpoint, err := (&restoreCommand{Match: "*", Time: restoredTime.ConvertToTime()}).openCheckpoint(1, "", newKeysLoader(keys))
		require.NoError(t, err)
		defer checkpoint.releaseLock()
		require.NoError(t, checkpoint.recordStart(&changestream.Cursor{Ranges: []changestream.RangeCursor{{Index: 1}}}, now))
		require.NoError(t, checkpoint.recordSource(1, keys, restoredTime))
		require.NoError(t, checkpoint.takeOverFile())
		return checkpoint
	}
	startRestore("cards", 1, 100)
	for restoredTime := changestream.Time(1); restoredTime <= 2; restoredTime++ {
		other := startRestore("tokens", restoredTime, 200)
		require.EqualValues(t, 200, other.BeganAt)
		require.NoError(t, other.removeFile())
	}
	startRestore("limits", 1, 300)
	cards := startRestore("cards", 1, 400)
	require.EqualValues(t, 100, cards.BeganAt)
	require.NoError(t, cards.removeFile())
	limits := startRestore("limits", 1, 500)
	require.EqualValues(t, 300, limits.BeganAt)
	require.ErrorContains(t, limits.checkSource(1, "tokens", 1), "that of the unfinished restore has limits")
}

func TestSimultaneousRestoresOfDifferentKeysShareNoCheckpoint(t *testing.T) {
	for _, hasRecordedStart := range []bool{false, true} {
		t.Setenv("HOME", t.TempDir())
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		openCheckpoint := func(keys backup.KeySelection) *restoreCheckpoint {
			checkpoint, err := (&restoreCommand{Match: "*", Time: time.UnixMilli(1)}).openCheckpoint(1, "", newKeysLoader(keys))
			require.NoError(t, err)
			t.Cleanup(checkpoint.releaseLock)
			return checkpoint
		}
		start, cards := &changestream.Cursor{Ranges: []changestream.RangeCursor{{Index: 1}}}, openCheckpoint("cards")
		if hasRecordedStart {
			require.NoError(t, cards.recordStart(start, 100))
		}
		tokens := openCheckpoint("tokens")
		require.NoError(t, errors.Join(
			cards.recordStart(start, 100), tokens.recordStart(start, 200), cards.recordSource(1, "cards", 1), tokens.recordSource(1, "tokens", 1),
			cards.takeOverFile(), tokens.takeOverFile(), tokens.removeFile(),
		))
		cards.releaseLock()
		require.EqualValues(t, 100, openCheckpoint("cards").BeganAt)
	}
}
