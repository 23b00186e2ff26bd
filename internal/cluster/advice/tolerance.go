package advice

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// getRegionDiameter returns the longest one-way delay between two sites that count as one region. It is relative, because a
// region of a worldwide cluster is a continent, and one of a national cluster is a metropolitan area.
func (m *Model) getRegionDiameter() (diameter time.Duration) {
	for _, delays := range m.Delays {
		diameter = max(diameter, slices.Max(delays)/3)
	}
	return diameter
}

// getDiameter returns the longest one-way delay between the elements of sites that the bits of subset select.
func (m *Model) getDiameter(sites []int, subset uint) (diameter time.Duration) {
	for index, site := range sites {
		for otherIndex, other := range sites[:index] {
			if subset>>index&(subset>>otherIndex)&1 != 0 {
				diameter = max(diameter, m.Delays[site][other])
			}
		}
	}
	return diameter
}

// getOutageDiameter returns the diameter of the smallest area whose failure leaves voters no majority.
func (m *Model) getOutageDiameter(voters []int) time.Duration {
	diameter := time.Duration(math.MaxInt64)
	for subset := range uint(1) << len(voters) {
		if bits.OnesCount(subset) == (len(voters)+1)/2 {
			diameter = min(diameter, m.getDiameter(voters, subset))
		}
	}
	return diameter
}

// findLargestRegion returns the most elements of sites that are in one region, and of those the closest.
func (m *Model) findLargestRegion(sites []int) (members []int) {
	largest, regionDiameter := uint(0), m.getRegionDiameter()
	for subset := range uint(1) << len(sites) {
		diameter, gain := m.getDiameter(sites, subset), bits.OnesCount(subset)-bits.OnesCount(largest)
		if diameter < regionDiameter && (gain > 0 || gain == 0 && diameter < m.getDiameter(sites, largest)) {
			largest = subset
		}
	}
	for index, site := range sites {
		if largest>>index&1 != 0 {
			members = append(members, site)
		}
	}
	return members
}

// predictWorstFailure returns the highest median latency while one voter is down, or zero if the others are no majority.
func (m *Model) predictWorstFailure(p Placement) (p50Ms float64) {
	if len(p.Voters) < 3 {
		return 0
	}
	for _, voter := range p.Voters {
		latency, _ := m.predictLatencyWithout(p, voter)
		p50Ms = max(p50Ms, latency.P50Ms)
	}
	return p50Ms
}
