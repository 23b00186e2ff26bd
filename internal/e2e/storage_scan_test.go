package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No write follows that would report the failure of the store.
func TestDamageThatScanMeetsStopsSoleVoter(t *testing.T) {
	cluster, node := startSoleVoterWithValue(t)
	client := connectToNode(t, cluster, node.Name)
	waitUntil(t, func() error { return overwriteStoredValue(node, "A") })
	require.Error(t, client.Scan(t.Context(), 0, "", 100).Err())
	waitUntil(t, func() error { return checkNodeLog(node, node.Name+" stops") })
}
