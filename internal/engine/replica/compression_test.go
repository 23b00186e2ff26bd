package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

// A client of a release before cluster version 9 may have written dictionaryKey.
func TestClientValueAtDictionaryKeyDisablesCompression(t *testing.T) {
	c, leaderCount := newTestCluster(t), 0
	write := storage.Write{Key: dictionaryKey, Record: storage.Record{Value: []byte("text"), Version: 1, Exists: true}}
	for _, n := range c.nodes {
		require.NoError(t, n.store.Apply([]storage.Update{{Writes: []storage.Write{write}}}))
	}
	for _, n := range c.nodes[:testVoterCount] {
		if v := n.getVoter(); v.leader != nil {
			n.callEngine(func() { v.loadDictionaries(); n.engine.startPendingLoads() })
			c.requireConvergence()
			require.True(t, v.leader.compression.isDisabled)
			leaderCount++
		}
	}
	require.Equal(t, 1, leaderCount)
}
