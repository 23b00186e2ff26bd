package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Otherwise only the next write reports the failure of the store, which an idle node makes after over 20 s.
func TestDamageThatScanMeetsStopsSoleVoter(t *testing.T) {
	cluster, node := startSoleVoterWithValue(t)
	client := connectToNode(t, cluster, node.Name)
	waitUntil(t, func() error { return overwriteStoredValue(node, "A") })
	require.Error(t, client.Scan(t.Context(), 0, "", 100).Err())
	require.Eventually(t, func() bool { return checkNodeLog(node, node.Name+" stops") == nil }, 15*time.Second, 20*time.Millisecond)
}
