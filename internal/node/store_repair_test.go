package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptStoreIsDeletedOnlyWithoutRoom(t *testing.T) {
	s, path := &server{logger: slog.New(slog.DiscardHandler)}, filepath.Join(t.TempDir(), "store")
	space, err := s.getFileSystem().GetSpace(filepath.Dir(path))
	require.NoError(t, err)
	for _, storeBytes := range []int64{1, space.TotalBytes} {
		require.NoError(t, os.MkdirAll(path, 0o700))
		require.NoError(t, s.makeRoomForStore(path, storeBytes))
		_, err := os.Stat(path)
		require.Equal(t, storeBytes > 1, os.IsNotExist(err))
	}
}
