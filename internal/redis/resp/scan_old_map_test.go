package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func hasMissedSlotMaps() bool { return false }

// A client whose map predates a restart of its only node sends the same bytes as one with the current map.
func TestRestartedNodeListsEveryKeyForMapOfAnyAge(t *testing.T) {
	site := startSite(t, Options{HasSeenAllSlotMaps: hasMissedSlotMaps})
	site.setSlotMap(site.GetSlotMap())
	keys := site.addKeys("key:%d", 100)
	site.advanceClock(365 * 24 * time.Hour)
	require.Equal(t, keys, site.dialClusterPort(t, 0).scanToEnd(0, 7))
}

// The client got its map from a node that has left, or took its list of nodes before it reloaded the map.
func TestNodeListsFormerRangesWhateverTheConnectionShows(t *testing.T) {
	for _, script := range []string{"PING => +PONG", "CLUSTER SLOTS => [[:0 :8191..."} {
		site := startSite(t, Options{})
		site.setSlotMap(newSlotMap(16, nodeIDs{1}, nodeIDs{1}))
		keys := site.addKeys("key:%d", 100)
		site.setSlotMap(newSlotMap(16, nodeIDs{1, 2}, nodeIDs{1, 2}))
		site.advanceClock(365 * 24 * time.Hour)
		client := site.dialClusterPort(t, 0)
		client.runScript(script)
		require.Equal(t, keys, client.scanToEnd(0, 7))
	}
}

// The substitute lists the ranges of a node that has returned, so a third node need not.
func TestNodeListsOnlyRangesThatAMapHasGivenIt(t *testing.T) {
	site := startSite(t, Options{FormerRanges: []int{15}})
	primaries := nodeIDs{1, 2, 3, 3}
	for _, servingNodes := range []nodeIDs{{1, 2, 2, 2}, primaries} {
		site.setSlotMap(newSlotMap(16, primaries, servingNodes))
	}
	require.Equal(t, []int{0, 1, 2, 3, 15}, site.servers[0].ListOwnRanges())
}
