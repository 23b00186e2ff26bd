package wal

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The counter matches, as after the snapshot of a running machine.
func TestDeclaredRestoreLastsUntilTheLogRecovers(t *testing.T) {
	root := t.TempDir()
	reopenLog(t, root, true)
	log, err := Open(filepath.Join(root, "wal"), filepath.Join(root, "run"), Options{IsRestored: true})
	require.NoError(t, err)
	ranges, err := log.LoadRanges()
	require.NoError(t, err)
	require.True(t, ranges[0].IsRecovering)
	require.Equal(t, RolledBack, log.GetVerdict())
	require.NoError(t, log.Close())
	require.Equal(t, RolledBack, reopenLog(t, root, true).GetVerdict())
	require.Equal(t, Intact, reopenLog(t, root, false).GetVerdict())
}
