package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// sitesPerRelay bounds the copies of the feed that one relay site sends.
const sitesPerRelay = 3

// SiteDistance is the measured round trip to a site.
type SiteDistance struct {
	Site      string
	RoundTrip time.Duration
}

// SelectNearestSites returns up to count names, sorted. The current sites count as a fifth nearer, so near ties do not
// oscillate. A site may occur several times in distances, which it reorders.
func SelectNearestSites(distances []SiteDistance, current []string, count int) (sites []string) {
	getCost := func(distance SiteDistance) time.Duration {
		if slices.Contains(current, distance.Site) {
			return distance.RoundTrip * 4 / 5
		}
		return distance.RoundTrip
	}
	slices.SortFunc(distances, func(left, right SiteDistance) int {
		return cmp.Or(cmp.Compare(getCost(left), getCost(right)), cmp.Compare(left.Site, right.Site))
	})
	for _, distance := range distances {
		if len(sites) < count && !slices.Contains(sites, distance.Site) {
			sites = append(sites, distance.Site)
		}
	}
	slices.Sort(sites)
	return sites
}

// SelectRelaySites returns those members of a voter's region that are nearest to it, since a relay's distance lengthens the
// path of every follower.
func SelectRelaySites(members []SiteDistance, current []string) []string {
	siteCount := len(SelectNearestSites(members, nil, len(members)))
	return SelectNearestSites(members, current, (siteCount+sitesPerRelay-1)/sitesPerRelay)
}

// ChooseRelaySite returns the site that relays a range, or the empty string. A change of sites moves only the ranges of the
// sites that it adds or removes (rendezvous hashing).
func ChooseRelaySite(sites []string, rangeID uint64) (chosen string) {
	var highest uint64
	for _, site := range sites {
		if weight := xxh3.HashStringSeed(site, rangeID); weight >= highest {
			chosen, highest = site, weight
		}
	}
	return chosen
}
