package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestRunWritesOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	const applicationKey = "{card:7}:freeze"
	cluster := startFakeCluster(t, 2, 1)
	cluster.handleCommand("", []string{"SET", applicationKey, "stolen"})
	options := cluster.newOptions()
	options.Overload = Overload{Start: 100 * time.Millisecond, Duration: 100 * time.Millisecond, FreezeCount: 20}
	_, err := Run(t.Context(), options)
	require.NoError(t, err)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	require.Equal(t, "stolen", cluster.values[applicationKey])
	delete(cluster.values, applicationKey)
	require.NotEmpty(t, cluster.values)
	for key := range cluster.values {
		require.Regexp(t, "^leasekv:bench:", key)
	}
}

func TestKeysOfACardShareItsSlot(t *testing.T) {
	for _, card := range []cardID{hotCard, 7, firstProbeCard} {
		for field := range fieldCount {
			require.Equal(t, card.getSlot(), topology.HashSlot(card.getKey(field).appendName(nil, 1)))
		}
	}
}
