package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/storage"
)

// Precedence orders the voters of a range as its leader. Lower is better.
type Precedence struct {
	Health uint8
	Rank   int
}

// IsBefore reports whether p is the better leader.
func (p Precedence) IsBefore(other Precedence) bool {
	return cmp.Or(cmp.Compare(p.Health, other.Health), cmp.Compare(p.Rank, other.Rank)) < 0
}

// GetRank returns the rank of the voter at voterIndex. The first ranks spread evenly over the voters, and so do the
// successors of each.
func GetRank(rangeID, voterIndex, voterCount int) int {
	offset := (voterIndex + voterCount - rangeID%voterCount) % voterCount
	if offset == 0 {
		return 0
	}
	return 1 + (offset+rangeID/voterCount)%(voterCount-1)
}

// GetPreferredRank is GetRank for voters of which isPreferred selects some. The first ranks then spread evenly over those,
// also within each of shardCount shards. Their successors are the voters that are not selected, so a failure adds no
// range to a site that already leads many, and a second failure in its region delays no election.
func GetPreferredRank(rangeID, shardCount, voterIndex int, isPreferred []bool) int {
	preferredCount, groupIndex := 0, 0
	for index := range isPreferred {
		if isPreferred[index] {
			preferredCount++
		}
		if index < voterIndex && isPreferred[index] == isPreferred[voterIndex] {
			groupIndex++
		}
	}
	otherCount := len(isPreferred) - preferredCount
	if preferredCount == 0 || otherCount == 0 || voterIndex < 0 {
		return GetRank(rangeID, voterIndex, len(isPreferred))
	}
	indexInShard, shardIndex := rangeID/shardCount, rangeID%shardCount
	if !isPreferred[voterIndex] {
		return 1 + GetRank(indexInShard/preferredCount+shardIndex, groupIndex, otherCount)
	}
	if rank := GetRank(indexInShard+shardIndex, groupIndex, preferredCount); rank > 0 {
		return otherCount + rank
	}
	return 0
}

// Voter is what one voter of a range knows of another, or of itself.
type Voter struct {
	Precedence
	RoundTrip time.Duration
	// IsUsable is set if it answers in time and its disk is not stalled, and IsElectable if it also sees a usable majority.
	IsUsable, IsElectable bool
	// IsOldLeader is set if the election is to replace it.
	IsOldLeader bool
	// HasReported is set if it has reported in this term that its log ends at Last.
	HasReported bool
	Last        storage.Position
	// HasRejected is set if it has refused its vote to this voter's candidacy.
	HasRejected bool
	// SharesVote is set for the two voters that a joint set swaps. Half of the voters are a majority if they include neither.
	SharesVote bool
}

// Electorate is the voters of a range, as the one at SelfIndex sees them. All derive the same successor from the same reports.
type Electorate struct {
	Voters    []Voter
	SelfIndex int // Negative if this node is no member.
	// HasWaitingWrites is set if the time of the election matters.
	HasWaitingWrites bool
	// HasJustReconnected is set until this voter can have heard of a candidacy that began while it was cut off.
	HasJustReconnected bool
	// MayHaveStaleReports is set if this voter reaches the leader, and its own stalls or an overload may have delayed the reports against it.
	MayHaveStaleReports bool
}

func (e Electorate) hasMajority(isCounted func(*Voter) bool) bool {
	count, hasSharedVote := 0, false
	for index := range e.Voters {
		if isCounted(&e.Voters[index]) {
			count, hasSharedVote = count+1, hasSharedVote || e.Voters[index].SharesVote
		}
	}
	return 2*count > len(e.Voters) || 2*count == len(e.Voters) && !hasSharedVote && slices.ContainsFunc(e.Voters, func(v Voter) bool { return v.SharesVote })
}

func (e Electorate) isElectable() bool { return e.SelfIndex >= 0 && e.Voters[e.SelfIndex].IsElectable }

// canWin reports whether a majority has reported logs that this voter's is not behind. Unusable voters count only if the
// usable ones are no majority.
func (e Electorate) canWin() bool {
	return e.SelfIndex >= 0 && e.hasMajority(func(v *Voter) bool {
		return v.HasReported && !e.Voters[e.SelfIndex].Last.IsBefore(v.Last) && (v.IsUsable || !e.isElectable())
	})
}

// mayWin reports whether the reports so far leave candidate a majority. It may not reach a voter that is not electable.
func (e Electorate) mayWin(candidate *Voter) bool {
	if !candidate.HasReported {
		return candidate.IsUsable && !candidate.IsOldLeader
	}
	return candidate.IsUsable && e.hasMajority(func(v *Voter) bool {
		return v.IsElectable && (v.HasReported && !candidate.Last.IsBefore(v.Last) || !v.HasReported && !v.IsOldLeader)
	})
}

// getCampaignDelay returns the time in which the vote request of a voter would arrive that precedes this one and may win.
func (e Electorate) getCampaignDelay(timing Timing) (delay time.Duration) {
	if !e.isElectable() || e.HasJustReconnected || e.MayHaveStaleReports {
		delay = timing.GetMaxCandidacy() // Its term would only unseat a leader that the other voters follow by now.
	}
	for index := range e.Voters {
		if v := &e.Voters[index]; v.IsBefore(e.Voters[e.SelfIndex].Precedence) && e.mayWin(v) {
			delay = max(delay, v.RoundTrip+timing.GetSilenceTimeout()/2) + timing.GetRenewalInterval()
		}
	}
	if !e.HasWaitingWrites {
		return 4 * delay // That voter may be busy, and a second candidate would add to its work.
	}
	return delay
}

// IsCandidacyLost reports whether this voter needs a vote that it was refused, because the other usable voters are too
// few, or should have answered within candidacyAge. Raft would wait for the votes of the failed ones.
func (e Electorate) IsCandidacyLost(candidacyAge time.Duration, timing Timing) bool {
	hasRejection := slices.ContainsFunc(e.Voters, func(v Voter) bool { return v.HasRejected })
	expectsVote := slices.ContainsFunc(e.Voters, func(v Voter) bool {
		return v.IsUsable && !v.HasRejected && candidacyAge < v.RoundTrip+timing.GetRenewalInterval()
	})
	return hasRejection && e.isElectable() && (!expectsVote && e.FindLongerLog() >= 0 || !e.hasMajority(func(v *Voter) bool { return v.IsUsable && !v.HasRejected }))
}

// FindLongerLog returns the index of the best electable voter that has rejected this one, or -1.
func (e Electorate) FindLongerLog() int {
	bestIndex := -1
	for index, v := range e.Voters {
		if v.HasRejected && v.IsElectable && (bestIndex < 0 || v.IsBefore(e.Voters[bestIndex].Precedence)) {
			bestIndex = index
		}
	}
	return bestIndex
}
