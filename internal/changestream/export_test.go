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
