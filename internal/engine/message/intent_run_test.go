package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

func buildIntentRun(length int) (entries []*rangelog.Entry) {
	for index := range uint64(length) {
		entries = append(entries, &rangelog.Entry{
			Position: storage.Position{Term: 1 << 40, Index: 77 + index}, Kind: rangelog.CommandEntry,
			Schedule: rangelog.Schedule{VisibleAt: 9e15, MaxWait: time.Second}, Keys: rangelog.NewSingleKeySet(rangelog.KeyHash(0xfedcba98 + index)),
		})
	}
	return entries
}

func newIntentRunSample() sample {
	entries := buildIntentRun(2)
	return sample{
		expected: IntentRun{entries[0].Position, entries[0].Schedule, []byte{0x98, 0xba, 0xdc, 0xfe, 0x99, 0xba, 0xdc, 0xfe}},
		encoded:  AppendIntentRun(nil, rangeCount-1, entries), decode: func(d *Decoder) any { return d.ReadIntentRun() },
	}
}

func TestIntentRunEqualsSingleIntents(t *testing.T) {
	entries := buildIntentRun(100)
	d := NewDecoder(AppendIntentRun(nil, 0, entries), 1)
	require.True(t, d.ReadNext())
	run := d.ReadIntentRun()
	require.Equal(t, len(entries), run.GetLength())
	for offset, announced := range entries {
		single := NewDecoder(AppendIntent(nil, 0, announced, 0, 0), 1)
		require.True(t, single.ReadNext())
		require.Equal(t, single.ReadIntent(single.ReadPosition()), run.GetIntent(offset))
	}
}

func TestIntentRunEndsAtEntryThatItCannotDescribe(t *testing.T) {
	require.Equal(t, 4, CountIntentRun(buildIntentRun(4)))
	for name, edit := range map[string]func(*rangelog.Entry){
		"term":                func(e *rangelog.Entry) { e.Term++ },
		"time":                func(e *rangelog.Entry) { e.VisibleAt += 1e6 },
		"wait":                func(e *rangelog.Entry) { e.MaxWait += time.Millisecond },
		"kind":                func(e *rangelog.Entry) { e.Kind = rangelog.DictionaryEntry },
		"no key":              func(e *rangelog.Entry) { e.Keys.Count = 0 },
		"two keys":            func(e *rangelog.Entry) { e.Keys.Count = 2 },
		"relative expiration": func(e *rangelog.Entry) { e.HasRelativeExpiration = true },
	} {
		entries := buildIntentRun(4)
		edit(entries[2])
		require.Equal(t, 2, CountIntentRun(entries), name)
	}
}

func TestIntentRunWithPartialHashIsMalformed(t *testing.T) {
	d := NewDecoder(appendRecord(nil, IntentRunKind, 0, 1, 2, 0, 0, 3, 7, 7, 7), 1)
	require.True(t, d.ReadNext())
	d.ReadIntentRun()
	require.False(t, d.IsValid())
}
