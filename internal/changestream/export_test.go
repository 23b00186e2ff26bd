package changestream

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportIncludesRenewalOfPassedDeadline(t *testing.T) {
	e := newExporter(nil, "", nil)
	e.time = 30
	require.NoError(t, e.addChanges([]Change{
		{Record: Record{Key: []byte("in the cut")}, Time: 30},
		{Record: Record{Key: []byte("before the renewal")}, Time: 40},
		{Record: Record{Key: []byte("in another range")}, Time: 40, Range: 1},
		{Record: Record{Key: []byte("renewed")}, Time: 50, ChangeDeadlines: ChangeDeadlines{RenewedDeadline: 30}},
		{Record: Record{Key: []byte("renewed later")}, Time: 50, ChangeDeadlines: ChangeDeadlines{RenewedDeadline: 31}},
	}))
	require.Equal(t, []string{"before the renewal", "in the cut", "renewed"}, slices.Sorted(maps.Keys(e.overlay)))
}

func TestExportRefusesCutThatIncludesInexactTime(t *testing.T) {
	e := newExporter(nil, "", nil)
	e.time = 30
	require.NoError(t, e.addChanges([]Change{{Time: 31, IsTimeInexact: true}}))
	require.ErrorIs(t, e.addChanges([]Change{{Range: 1, Time: 30, IsTimeInexact: true}}), ErrInexactTime)
}

func TestChangesAfterCutDoNotCountTowardExportLimit(t *testing.T) {
	newChange := func(index uint64, key string, valueBytes int, renewedDeadline Time) Change {
		record := Record{Key: []byte(key), Value: make([]byte, valueBytes), Exists: true}
		return Change{Record: record, Index: index, Time: 28 + Time(index), ChangeDeadlines: ChangeDeadlines{RenewedDeadline: renewedDeadline}}
	}
	readOverlay := func(changes ...Change) ([]string, error) {
		e := newExporter(scriptedNode{changes: changes}.connectClient(t), "", &Cursor{Ranges: []RangeCursor{{Term: 1, Index: 1}}})
		e.time, e.maxBytes = 30, 10_000
		err := e.readOverlay(t.Context())
		return slices.Sorted(maps.Keys(e.overlay)), err
	}
	keys, err := readOverlay(newChange(2, "in the cut", 1, 0), newChange(3, "a", 6000, 0), newChange(4, "b", 6000, 0))
	require.ErrorIs(t, err, errFinished)
	require.Equal(t, []string{"in the cut"}, keys)

	keys, err = readOverlay(newChange(3, "a", 6000, 0), newChange(4, "a", 6000, 0), newChange(5, "renewed", 1, 30), newChange(6, "b", 6000, 0))
	require.ErrorIs(t, err, errFinished)
	require.Equal(t, []string{"a", "renewed"}, keys, "the renewal adds discarded changes to the cut")

	_, err = readOverlay(newChange(3, "a", 6000, 0), newChange(4, "b", 6000, 0), newChange(5, "renewed", 1, 30))
	require.ErrorContains(t, err, "over 10000 bytes were written")
}
