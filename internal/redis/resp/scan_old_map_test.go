package resp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A client whose map predates a restart of its only node sends the same bytes as one with the current map.
func TestClusterScanWithoutEarlierConnectionNeedsCurrentSlotMap(t *testing.T) {
	site := startSite(t, Options{IsRestarted: true})
	site.setSlotMap(site.GetSlotMap())
	keys := site.addKeys("key:%d", 100)
	site.advanceClock(2 * staleMapPeriod)
	firstNodeKeys := site.dialClusterPort(t, 0).scanToEnd(0, 7)
	require.Less(t, len(firstNodeKeys), len(keys))
	require.ElementsMatch(t, keys, append(firstNodeKeys, site.dialClusterPort(t, 1).scanToEnd(0, 7)...))
}
