//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestKeyspaceVotersConfirmUsersOnlyForItsChangeStream(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, devcluster.Options{UsesTLS: true})
	importLines(t, cluster, formatRecordLine("in:card", "1", 0))
	configuration, err := config.Load(cluster.GetConfigPath())
	require.NoError(t, err)
	access, err := cluster.LoadClientAccess(security.ApplicationUserName)
	require.NoError(t, err)
	stream, err := changestream.Connect(t.Context(), changestream.Options{Config: configuration, Access: access})
	require.NoError(t, err)
	endpoint := adminhttp.Endpoint{Address: configuration.Cluster.FindNode("mumbai-0").AdminAddress, Access: access}
	requestGlobalRange := func(keyspaceName string) error {
		body, err := endpoint.OpenResponse(t.Context(), http.MethodPost, adminhttp.AddKeyspaceName(changestream.SnapshotPath, keyspaceName),
			changestream.Request{ClusterID: stream.GetClusterID(), Cursors: []changestream.Progress{{Range: 0}}})
		if err == nil {
			require.NoError(t, body.Close())
		}
		return err
	}

	require.NoError(t, cluster.PartitionSites(t.Context(), indiaSites...))
	waitUntilRefusal := func(keyspaceName, expected string) {
		waitUntil(t, func() error {
			if err := requestGlobalRange(keyspaceName); !strings.Contains(fmt.Sprint(err), expected) {
				return fmt.Errorf("the result is %s, expected %q", fmt.Sprint(err), expected)
			}
			return nil
		})
	}
	waitUntilRefusal("", "its users may be outdated")
	waitUntilRefusal("india", "cursor 0 has range 0")
	require.Contains(t, runDataCommand(t, cluster, "export", "--keyspace=india"), "in:card")
}
