package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelaySitesAreTheNearestThird(t *testing.T) {
	const millisecond = time.Millisecond
	members := []SiteDistance{{"d", 40 * millisecond}, {"b", 20 * millisecond}, {"b", 21 * millisecond}, {"c", 22 * millisecond}, {"a", 10 * millisecond}}
	require.Equal(t, []string{"a", "b"}, SelectRelaySites(members, nil))
	require.Equal(t, []string{"a", "c"}, SelectRelaySites(members, []string{"a", "c"}), "a near tie changes nothing")
	require.Equal(t, []string{"a", "b"}, SelectRelaySites(members, []string{"a", "d"}))
	require.Empty(t, SelectRelaySites(nil, []string{"a"}))
}

func TestLossOfARelaySiteMovesOnlyItsRanges(t *testing.T) {
	counts := map[string]int{}
	for rangeID := range uint64(4096) {
		site := ChooseRelaySite([]string{"a", "b", "c", "d"}, rangeID)
		if counts[site]++; site != "b" {
			require.Equal(t, site, ChooseRelaySite([]string{"a", "c", "d"}, rangeID))
		}
	}
	for _, count := range counts {
		require.InEpsilon(t, 1024, count, 0.1)
	}
}
