package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestEvaluateExpiration(t *testing.T) {
	buildInterval := func(earliest, latest time.Duration) clock.Interval {
		return clock.Interval{Earliest: int64(earliest * time.Millisecond), Latest: int64(latest * time.Millisecond)}
	}
	before, around, after := buildInterval(97, 99), buildInterval(99, 101), buildInterval(100, 102)
	unbounded := clock.Interval{Earliest: before.Earliest, Latest: clock.Unbounded.Latest}
	position := storage.Position{Term: 1, Index: 8}
	sealed := View{Seals: rangelog.Seals{{Index: 7, Until: 100}}}
	committed := View{Entries: []*rangelog.Entry{{Position: position, SealedUntil: 100}}}
	for name, test := range map[string]struct {
		view           View
		visibleIndex   uint64
		startedAt, now clock.Interval
		expected       ExpirationState
	}{
		"no seal, before":                {View{}, 7, before, after, BeforeExpiration},
		"no seal, around":                {View{}, 7, around, around, UnsealedExpiration},
		"no seal, unbounded":             {View{}, 7, unbounded, unbounded, BeforeExpiration},
		"seal of an earlier time":        {View{Seals: rangelog.Seals{{Index: 7, Until: 99}}}, 7, after, after, UnsealedExpiration},
		"seal before the write":          {View{Seals: rangelog.Seals{{Index: 4, Until: 100}}}, 7, after, after, UnsealedExpiration},
		"sealed, before":                 {sealed, 7, before, before, BeforeExpiration},
		"sealed, around":                 {sealed, 7, around, around, NearExpiration},
		"sealed, passes during the read": {sealed, 7, before, after, NearExpiration},
		"sealed, after":                  {sealed, 7, after, after, AfterExpiration},
		"sealed, unbounded":              {sealed, 7, unbounded, unbounded, NearExpiration},
		"seal is not visible":            {committed, 7, after, after, UnsealedExpiration},
		"seal is visible by the clock":   {committed, 8, after, after, AfterExpiration},
		"committed seal, unbounded":      {committed, 7, unbounded, unbounded, UnsealedExpiration},
		"announced seal, unbounded":      {View{Intents: rangelog.NewIntentList(rangelog.Intent{Position: position, SealedUntil: 100})}, 7, unbounded, unbounded, UnsealedExpiration},
	} {
		v, record := test.view, storage.Record{Version: 5, ExpiresAt: 100, Exists: true}
		v.StoredIndex, v.VisibleIndex = 7, 7
		state := v.EvaluateExpiration(&record, test.visibleIndex, v.GetReadTime(test.startedAt), func() clock.Interval { return test.now })
		require.Equal(t, test.expected, state, name)
	}
}
