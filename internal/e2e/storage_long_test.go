//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCorruptStoreIsKeptUntilAnotherVoterHasItsWrites(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	voters := cluster.Nodes[:3]
	client := connectToNode(t, cluster, voters[0].Name)
	setValue(t, client, "card", "frozen")
	time.Sleep(35 * time.Second) // The Raft logs are compacted after two checkpoint intervals of 10 s.
	for _, node := range voters {
		require.NoError(t, cluster.KillNode(ctx, node.Name))
	}
	damageCheckpoint(t, voters[0])
	requireRefusedStart(t, cluster, voters[0], "no other voter that answers has the writes")
	require.NoError(t, cluster.StartNode(ctx, voters[1].Name))
	waitUntil(t, func() error { return cluster.StartNode(ctx, voters[0].Name) })
	requireValue(t, client, "card", "frozen")
}
