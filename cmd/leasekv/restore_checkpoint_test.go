package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/changestream"
)

func TestRestoreBesideAnotherOneKeepsItsStartBeforeItWrites(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startRestore := func(restoredSecond int64, now changestream.Time) *restoreCheckpoint {
		checkpoint, err := (&restoreCommand{Match: "*", Time: time.Unix(restoredSecond, 0)}).openCheckpoint(1)
		require.NoError(t, err)
		require.NoError(t, checkpoint.recordStart(&changestream.Cursor{Ranges: []changestream.RangeCursor{{Index: 1}}}, now))
		return checkpoint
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
