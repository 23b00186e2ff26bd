package topology

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSiteQuorum(t *testing.T) {
	for _, test := range []struct{ voterCount, siteCount, expected int }{{5, 40, 18}, {5, 11, 4}, {5, 10, 0}, {3, 7, 3}, {3, 6, 0}, {2, 40, 0}, {1, 40, 0}} {
		layout := SiteLayout{VoterCount: test.voterCount, Sites: make([][]NodeID, test.siteCount)}
		require.Equal(t, test.expected, layout.GetSiteQuorum(), "%+v", test)
	}
}

func TestFencedSitesIntersectEverySiteQuorum(t *testing.T) {
	for _, siteCount := range []int{7, 8} {
		layout := SiteLayout{VoterCount: 3}
		for id := range NodeID(siteCount) {
			layout.Sites = append(layout.Sites, []NodeID{id, id + 16}) // The second node is always fenced.
		}
		for unfencedMask := range uint(1) << siteCount {
			hasLease := unfencedMask&7 == 7 || bits.OnesCount(unfencedMask>>3) >= layout.GetSiteQuorum()
			confirmers := layout.ListUnfencedConfirmers([]NodeID{0, 1, 2}, func(id NodeID) bool { return unfencedMask>>id&1 == 0 })
			require.Equal(t, hasLease, len(confirmers) > 0, "unfenced nodes %b of %d sites", unfencedMask, siteCount)
		}
	}
}
