//go:build long

package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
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
	damageCheckpoint(t, voters[0])
	requireRefusedStart(t, cluster, voters[0], "no other voter that answers has the writes")
	require.NoError(t, cluster.StartNode(ctx, voters[1].Name))
	waitUntil(t, func() error { return cluster.StartNode(ctx, voters[0].Name) })
	requireValue(t, client, "card", "frozen")
}

func TestEveryVoterFindsDamageAtItsStart(t *testing.T) {
	t.Parallel()
	cluster, ctx := startFourSites(t), t.Context()
	voters := cluster.Nodes[:3]
	setValue(t, connectToNode(t, cluster, voters[0].Name), "card", "frozen")
	time.Sleep(logCompactionDelay)
	for _, node := range voters {
		require.NoError(t, cluster.KillNode(ctx, node.Name))
		damageCheckpoint(t, node)
	}
	marker := knownissue.ExpectFailure(t, "damage-at-start-of-every-voter")
	for _, node := range voters {
		assert.NoError(marker, cluster.StartNode(ctx, node.Name))
		require.NoDirExists(t, filepath.Join(node.DataDirectory, "store.corrupt"))
	}
}
