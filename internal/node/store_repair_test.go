package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestCorruptStoreIsDeletedOnlyWithoutFreeSpace(t *testing.T) {
	s, path := &server{logger: slog.New(slog.DiscardHandler)}, filepath.Join(t.TempDir(), "store")
	space, err := s.getFileSystem().GetSpace(filepath.Dir(path))
	require.NoError(t, err)
	for _, storeBytes := range []int64{1, space.TotalBytes} {
		require.NoError(t, os.MkdirAll(path, 0o700))
		require.NoError(t, s.freeSpaceForStore(path, storeBytes))
		_, err := os.Stat(path)
		require.Equal(t, storeBytes > 1, os.IsNotExist(err))
	}
}

func TestPausedNodeDeletesOnlyRedundantCorruptStore(t *testing.T) {
	s, directory := &server{logger: slog.New(slog.DiscardHandler)}, t.TempDir()
	s.self = topology.Node{ID: 1, Name: "a-0", Site: "a", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: "a:3"}
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, []topology.Node{s.self})
	require.NoError(t, err)
	s.cluster.Store(cluster)
	retainedPath := filepath.Join(directory, "store.corrupt")
	for baseIndex, isDeleted := range map[uint64]bool{100: false, 1: true} { // From index 1, the Raft log has every write.
		require.NoError(t, os.MkdirAll(retainedPath, 0o700))
		s.capacity.initialLogBases = map[topology.RangeID]storage.LogBase{0: {Position: storage.Position{Term: 1, Index: baseIndex}}}
		s.deleteRedundantCorruptStore(t.Context(), filepath.Join(directory, "store"))
		_, err := os.Stat(retainedPath)
		require.Equal(t, isDeleted, os.IsNotExist(err))
	}
}
