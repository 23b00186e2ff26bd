package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/changestream"
)

func TestTornLastLineIsTerminated(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{": "{}\n{\n"} {
		path := filepath.Join(t.TempDir(), "changes.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.NoError(t, terminateLastLine(output))
		require.NoError(t, output.Close())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func TestEarlierReleaseReadsCursorFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	saved := cursorFile{SavedCursor: changestream.SavedCursor{Cursor: &changestream.Cursor{Site: "a", Ranges: []changestream.RangeCursor{{Index: 1}}}, KeyPatterns: `["card:*"]`}}
	require.NoError(t, saved.saveContent(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	cursor := new(changestream.Cursor)
	require.NoError(t, textfile.DecodeJSON(content, cursor)) // As in 15a9483.
	require.Equal(t, saved.Cursor, cursor)

	for _, content := range [][]byte{content, []byte(`{"site":"a","ranges":[{"index":1}],"key_patterns":"[\"card:*\"]"}`)} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		loaded, err := loadCursorFile(path)
		require.NoError(t, err)
		require.Equal(t, []any{saved.Cursor, saved.KeyPatterns}, []any{loaded.Cursor, loaded.KeyPatterns})
	}
}

func TestSignalBeforeFirstAnswerEndsChangesButFailsExport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, runArguments(t, "init", "--insecure", "--config", path, "--site", "a:a:127.0.0.1"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No request is sent.
	require.NoError(t, runCommand(newParser(ctx, io.Discard), []string{"changes", "--config", path}))
	require.ErrorIs(t, runCommand(newParser(ctx, io.Discard), []string{"export", "--config", path}), context.Canceled)
}
