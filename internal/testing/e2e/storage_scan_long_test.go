//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An idle node has no later write or sync that would report the failure of the store.
func TestDamageThatScanMeetsStopsSoleVoter(t *testing.T) {
	cluster, node := startSoleVoterWithValue(t)
	client := connectToNode(t, cluster, node.Name)
	time.Sleep(22 * time.Second) // Two checkpoint intervals.
	waitUntil(t, func() error { return overwriteStoredValue(node, "A") })
	require.Error(t, client.Scan(t.Context(), 0, "", 100).Err())
	require.Eventually(t, func() bool { return checkNodeLog(node, node.Name+" stops") == nil }, 15*time.Second, 20*time.Millisecond)
}
