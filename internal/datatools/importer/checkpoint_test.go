package importer

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

// testHistory has lost the writes of every other term.
type testHistory struct {
	clusterID, term uint64
	cursorErr       error
}

func (h *testHistory) GetClusterID() uint64 { return h.clusterID }

func (h *testHistory) GetTransientCursor(context.Context) (*changestream.Cursor, error) {
	return &changestream.Cursor{Ranges: []changestream.RangeCursor{{Term: h.term}}}, h.cursorErr
}

func (h *testHistory) VerifyCursor(_ context.Context, cursor *changestream.Cursor) error {
	if cursor.Ranges[0].Term != h.term {
		return changestream.ErrHistoryReplaced
	}
	return nil
}

func TestCheckpointCoversOnlyWritesOfVerifiedHistory(t *testing.T) {
	text, path := "key,value\n"+formatRows(0, 3000, "v"), filepath.Join(t.TempDir(), "checkpoint")
	target := testTarget{failingWriteCount: 2500}
	for _, target.history.cursorErr = range []error{errInjected, nil} {
		_, err := target.resumeImport(t, path, strings.NewReader(text))
		require.ErrorIs(t, err, errInjected, "a run without a cursor must not advance the position")
	}
	target.history.term++
	_, err := target.resumeImport(t, path, strings.NewReader(text))
	require.ErrorIs(t, err, changestream.ErrHistoryReplaced)

	require.NoError(t, os.WriteFile(path, []byte(`{"cluster_id":"0","position":"1000:00"}`), 0o600))
	_, err = target.resumeImport(t, path, strings.NewReader(text))
	require.ErrorContains(t, err, "an earlier release")
}
