//go:build long

package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/datadir"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

// logCompactionDelay covers the two checkpoint intervals of 10 s for which Raft logs are kept.
const logCompactionDelay = 35 * time.Second

func TestCorruptStoreIsKeptUntilAnotherVoterHasItsWrites(t *testing.T) {
	t.Parallel()
	cluster, ctx := startFourSites(t), t.Context()
	voters := cluster.Nodes[:3]
	client := connectToNode(t, cluster, voters[0].Name)
	setValue(t, client, "card", "frozen")
	time.Sleep(logCompactionDelay)
	for _, node := range voters {
		require.NoError(t, cluster.KillNode(ctx, node.Name))
	}
	damageStoreFiles(t, voters[0], "index", "index.copy")
	requireRefusedStart(t, cluster, voters[0], "no other voter that answers has the writes")
	require.NoError(t, cluster.StartNode(ctx, voters[1].Name))
	waitUntil(t, func() error { return cluster.StartNode(ctx, voters[0].Name) })
	requireValue(t, client, "card", "frozen")
}

func damageLoggedValue(t *testing.T, node devcluster.Node) {
	path := filepath.Join(node.DataDirectory, "store", "000000000001-00000.log")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := bytes.Index(content, []byte("frozen at "+node.Name))
	clear(content[offset-60 : offset+4]) // The update's header, the record's header and the key too.
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestEveryVoterFindsDamageAtItsStart(t *testing.T) {
	t.Parallel()
	const refetchCaseName = "third voter fetches from damaged logs"
	for name, damageStore := range map[string]func(*testing.T, devcluster.Node){
		"checkpoint": func(t *testing.T, node devcluster.Node) { damageStoreFiles(t, node, "index") },
		"failed repair": func(t *testing.T, node devcluster.Node) {
			content, err := os.ReadFile(filepath.Join(node.DataDirectory, "store", "synced")) // It starts with the owner, like a report.
			require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(node.DataDirectory, "store", "corrupt"), content, 0o600)))
		},
		"log":           damageLoggedValue,
		refetchCaseName: damageLoggedValue,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, ctx := startFourSites(t), t.Context()
			voters := cluster.Nodes[:3]
			for _, node := range voters {
				setValue(t, connectToNode(t, cluster, node.Name), node.Name, "frozen at "+node.Name)
			}
			time.Sleep(logCompactionDelay)
			for _, node := range voters {
				require.NoError(t, cluster.KillNode(ctx, node.Name))
				damageStore(t, node)
			}
			salvagedVoters, pausedVoters := voters, voters[:2] // A voter that reaches two other copies does not salvage its own.
			if name == refetchCaseName {
				salvagedVoters, pausedVoters = voters[:2], nil
			}
			for _, node := range voters[:2] {
				require.NoError(t, cluster.StartNode(ctx, node.Name))
			}
			for _, node := range pausedVoters {
				require.NoError(t, cluster.PauseNode(ctx, node.Name))
			}
			require.NoError(t, cluster.StartNode(ctx, voters[2].Name))
			for _, node := range pausedVoters {
				require.NoError(t, cluster.ResumeNode(ctx, node.Name))
			}
			for _, node := range salvagedVoters {
				require.NoError(t, checkNodeLog(node, "but is kept"))
				require.NoDirExists(t, filepath.Join(node.DataDirectory, "store.corrupt"))
			}
			for _, node := range voters[len(salvagedVoters):] {
				require.FileExists(t, filepath.Join(node.DataDirectory, "store.corrupt", "000000000001-00000.log"))
			}
			for _, node := range cluster.Nodes {
				for _, writer := range voters {
					requireValue(t, connectToNode(t, cluster, node.Name), writer.Name, "frozen at "+writer.Name)
				}
			}
		})
	}
}

func overwriteMetadata(t *testing.T, node devcluster.Node, id topology.NodeID, deploymentID uint64) {
	directory, err := datadir.Open(node.DataDirectory, datadir.Options{NodeID: id, NodeName: node.Name, DeploymentID: deploymentID, RuntimeDirectory: node.RuntimeDirectory})
	require.NoError(t, err)
	store, err := logstore.Open(directory.GetPath(datadir.StoreName), logstore.Options{Ownership: directory.GetOwnership()})
	require.NoError(t, err)
	states, err := store.LoadRanges()
	for rangeID := range states {
		err = errors.Join(err, store.Apply([]storage.Update{{Range: rangeID, Metadata: []byte("damaged")}}))
	}
	require.NoError(t, errors.Join(err, store.Close(), directory.Close()))
}

func TestRecoverResumesRangesWithoutMetadata(t *testing.T) {
	t.Parallel()
	c := &recoveryCluster{startFourSites(t), t}
	names := c.listRunningNodes()
	c.writeKeys(names[0], "card", "frozen")
	time.Sleep(logCompactionDelay)
	c.applyToNodes(c.KillNode, names...)
	configuration, err := config.Load(filepath.Join(c.Directory, "cluster.toml"))
	require.NoError(t, err)
	for _, node := range c.Nodes {
		overwriteMetadata(t, node, configuration.Cluster.FindNode(node.Name).ID, configuration.DeploymentID)
	}
	c.applyToNodes(c.StartNode, names...)
	c.runTool("recover", "--if-lossless")
	c.requireKeys("card", "frozen")
}
