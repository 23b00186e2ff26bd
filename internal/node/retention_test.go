package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"leasekv/internal/changestream/changelog"
	"leasekv/internal/storage/datadir"
	"leasekv/internal/topology"
)

func TestPeerRetentionNeedsNoLaterStepOfTheStart(t *testing.T) {
	self := topology.Node{ID: 1, Name: "a-0", Site: "a", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, []topology.Node{self})
	require.NoError(t, err)
	s := &server{self: self}
	s.cluster.Store(cluster)
	s.directory, err = datadir.Open(t.TempDir(), datadir.Options{NodeID: self.ID, NodeName: self.Name, RuntimeDirectory: t.TempDir()})
	require.NoError(t, err)
	defer s.directory.Close()
	require.NoError(t, s.directory.SetClusterID(1))
	s.changes.archive, err = changelog.OpenArchive(s.directory.GetPath(datadir.ChangesName), 1, slog.Default())
	require.NoError(t, err)

	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*retentionRetryInterval)
		defer cancel()
		require.NotPanics(t, func() { s.followPeerRetention(ctx) })
	})
}
