//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestCreationDoesNotAdoptAnInterruptedOneWithOtherSites(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c", "d"})
	interrupted, nodes := d.startTool("keyspace", "create", "india=in:@a,b,c", "--forwarding"), membership.NewClient(d.loadConfig())
	waitUntil(t, func() error {
		record, err := nodes.ReadRecord(t.Context())
		if err == nil {
			_, err = record.Cluster.FindKeyspace("india")
		}
		return err
	})
	interrupted.killProcess(t)
	d.requireRefusal(`keyspace "india" exists`, "keyspace", "create", "india=in:@b,c,d")
}

// The test distributes the step itself, because the command would not begin it during the partition.
func TestSiteThatLeavesAKeyspaceReportsItsCopiesAsMoving(t *testing.T) {
	t.Parallel()
	c := &recoveryCluster{startRegions(t, devcluster.Options{}), t}
	c.runTool("keyspace", "set", "india", "--sites=mumbai,chennai,delhi,london")
	require.NoError(t, c.PartitionSites(t.Context(), indiaSites...))
	nodes := c.newRecoveryClient()
	current := nodes.Cluster
	target, err := current.ChangeKeyspace(1, indiaSites, indiaSites, false)
	require.NoError(t, err)
	next, step, err := current.GetNextStep(target)
	require.NoError(t, err)
	require.Equal(t, topology.StepDrop, step)
	nodes.Cluster = next.StampAfter(current, time.Now())
	require.NoError(t, nodes.DistributeCluster())
	waitForMovingRanges := func(expected int) {
		waitUntil(t, func() error {
			if state := nodes.CollectStatuses()[next.FindNode("london-0").ID]; state.ConfigVersion != next.Version || state.MovingRangeCount != expected {
				return fmt.Errorf("london-0 has version %d and %d moving ranges, expected %d and %d", state.ConfigVersion, state.MovingRangeCount, next.Version, expected)
			}
			return nil
		})
	}
	waitForMovingRanges(next.RangeCount)
	require.NoError(t, c.HealNetwork(t.Context()))
	waitForMovingRanges(0)
}

func TestAdminSearchesOnlyTheReservedPrefixWithoutACertificate(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t).startCluster(t)
	setValue(t, d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, security.ApplicationUserName)), "card:7", "frozen")
	client := admin.NewUserClient(d.loadAccess(t, security.AdminUserName), d.cluster.FindNode("london-0").AdminAddress)
	search := membership.PrefixSearch{Prefix: "card:7", End: topology.RangeID(d.cluster.RangeCount)}
	waitUntil(t, func() error {
		return checkErrorText(client.Call(t.Context(), http.MethodPost, membership.PrefixSearchPath, search, &search), "the prefix is not reserved")
	})

	output, err := d.newCommand(t, "keyspace create cards=card:@london,tokyo").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the prefix has keys")
	require.NotContains(t, string(output), "now that it is reserved", "the certificates permit the first search")

	require.NoError(t, os.RemoveAll(filepath.Join(d.operatorDirectory, "nodes")))
	require.Contains(t, d.runTool(t, "keyspace create india=in:@london,tokyo"), "omitting that search")
}
