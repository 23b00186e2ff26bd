package replica

import "time"

// followerPenalty is the extra round trip that a holder accepts for a feed source with one follower fewer.
const followerPenalty = 25 * time.Millisecond

// balanceFeeds lets the ranges reconsider their sources by the voters' current loads. Holders do that at random times
// and so one after another: if all reacted to each report, they would move from voter to voter together.
func (e *Engine) balanceFeeds() {
	e.nextBalanceAt = e.now.Add(e.timing.Period/2 + time.Duration(e.options.Random.Int64N(int64(3*e.timing.Period))))
	if !e.hasFeedLoadChanged {
		return
	}
	e.hasFeedLoadChanged, e.unsweptCount = false, len(e.replicaList)
	isSource := map[*peer]bool{}
	for _, r := range e.replicaList {
		isSource[r.source] = true
	}
	for _, p := range e.peerList {
		otherCount := p.followerCount
		if isSource[p] {
			otherCount = max(otherCount-1, 0)
		}
		// Beyond 60% of its longest round trip, a voter's entries and releases would lengthen the lead.
		excessRoundTrip := max(p.roundTrip.GetEstimate()-p.maxHolderRoundTrip*3/5, 0)
		p.feedPenalty = time.Duration(otherCount)*followerPenalty + 8*excessRoundTrip
	}
}
