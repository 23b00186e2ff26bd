package policy

import "time"

// Margins trade the latency of a scheduled write against the number of messages. No write is released everywhere sooner
// than the longest round trip from its leader to a holder, so each is a share of that. Shares of the lead would feed back
// into it, since the holders measure it.
type Margins struct {
	// AcknowledgementShare is when an acknowledgement must reach a voter, which has the release to send yet.
	AcknowledgementShare float64
	// ReleaseShare is when a watermark must reach a holder.
	ReleaseShare float64
	// minLeadThirds is the minimum lead, in thirds. If the voters disagree on a postponement, reads need the last promise
	// too. That is the leader's, which arrives up to one and a half round trips after the proposal.
	minLeadThirds time.Duration
}

// GetMinLead takes the longest round trip from the leader to a holder.
func (m Margins) GetMinLead(maxRoundTrip time.Duration) time.Duration {
	return maxRoundTrip * m.minLeadThirds / 3
}

// GetMargins returns the margins for the entries of a leader. The watermarks of a majority take about 4/3 of a round trip
// from an average voter, and less from a well placed one. For any other leader the small margins would only add messages;
// see journal/leader-sites.md.
func GetMargins(isAtLeaderSite bool) Margins {
	if isAtLeaderSite {
		return Margins{AcknowledgementShare: 0.7, ReleaseShare: 1.1, minLeadThirds: 3}
	}
	return Margins{AcknowledgementShare: 0.83, ReleaseShare: 1.3, minLeadThirds: 4}
}

// GetArrivalDeadline returns the time after a proposal with the given lead that a share of maxRoundTrip stands for.
func GetArrivalDeadline(share float64, maxRoundTrip, lead time.Duration) time.Duration {
	return time.Duration(share * float64(min(maxRoundTrip, lead*4/5)))
}
