package node

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestVoterRaisesItsMemoryLimitAndReportsLaterPeers(t *testing.T) {
	buildConfig := func(siteCount int) *config.Config {
		file := config.NewFile()
		file.MemoryLimit = "64MiB"
		for index := range siteCount {
			file.AddSite(topology.Site{Name: fmt.Sprint("s", index), Region: "r", IsVoter: index == 0}, []string{"127.0.0.1"}, config.NewPorts(7000))
		}
		built, err := file.Build()
		require.NoError(t, err)
		return built
	}
	configuration := buildConfig(3)
	s := &server{options: Options{Config: configuration}, self: configuration.Cluster.Nodes[0], logger: slog.New(slog.DiscardHandler)}
	s.cluster.Store(configuration.Cluster)
	_, err := s.raiseMemoryLimit()
	require.NoError(t, err)
	require.EqualValues(t, 72<<20, configuration.MemoryLimit)

	storage := status.Storage{MemoryLimitBytes: configuration.MemoryLimit}
	s.addMemoryShortage(&storage)
	require.Nil(t, storage.Shortage)
	s.cluster.Store(buildConfig(4).Cluster)
	s.addMemoryShortage(&storage)
	require.Equal(t, status.CapacityLow, storage.Shortage.Kind)
	require.Contains(t, storage.Shortage.Detail, "memory_limit is 72MiB, expected at least 76MiB")
}
