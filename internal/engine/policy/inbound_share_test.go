package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFeedIsStarvedOnlyIfItCouldCatchUp(t *testing.T) {
	const entrySize, releasedCount = 1000, 100
	for name, test := range map[string]struct {
		entryCount, replyCount float64
		isStarvedExpected      bool
	}{
		"replies take a link of three times the writes": {50, 250, true},
		"the feed gains":             {200, 100, false},
		"the link is too slow":       {20, 80, false},
		"the feed has stopped":       {0, 300, false},
		"the feed is slow by itself": {50, 0, false},
	} {
		meter := InboundMeter{
			FeedBytes: test.entryCount * entrySize, ReplyBytes: test.replyCount * entrySize,
			EntryCount: test.entryCount, EntryBytes: test.entryCount * entrySize, ReleasedCount: releasedCount,
		}
		meter.DecayTotals(time.Second)
		assert.Equal(t, test.isStarvedExpected, meter.IsFeedStarved(), name)
	}
}
