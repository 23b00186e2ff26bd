package policy

import (
	"math"
	"time"
)

const (
	// inboundPeriod is the time constant of the totals of an InboundMeter.
	inboundPeriod = 2 * time.Second
	// A feed of catchUpGain times the write rate ends a lag within twice its length. A link of minLinkGain times that rate
	// also has bandwidth left for replies.
	catchUpGain, minLinkGain = 1.5, 2
)

// InboundMeter compares what a lagging node receives with the writes that it must keep up with.
type InboundMeter struct {
	// These decay. The caller adds to them.
	FeedBytes, ReplyBytes float64
	// EntryCount and EntryBytes are of the entries that have arrived, and ReleasedCount of those that the voters have released.
	EntryCount, EntryBytes, ReleasedCount float64
}

// DecayTotals takes the time since its last call.
func (m *InboundMeter) DecayTotals(interval time.Duration) {
	weight := math.Exp(-interval.Seconds() / inboundPeriod.Seconds())
	for _, total := range [...]*float64{&m.FeedBytes, &m.ReplyBytes, &m.EntryCount, &m.EntryBytes, &m.ReleasedCount} {
		*total *= weight
	}
}

// IsFeedStarved reports whether the feed is too slow to catch up, although it could with the bandwidth that the replies take.
// It is false for a feed that has stopped, and on a link that could not carry the writes anyway.
func (m *InboundMeter) IsFeedStarved() bool {
	if m.EntryCount < 1 {
		return false
	}
	writtenBytes := m.ReleasedCount * m.EntryBytes / m.EntryCount
	return m.FeedBytes < catchUpGain*writtenBytes && m.FeedBytes+m.ReplyBytes > minLinkGain*writtenBytes
}
