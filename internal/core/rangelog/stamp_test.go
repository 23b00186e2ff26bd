package rangelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestStampEncoding(t *testing.T) {
	when := Schedule{VisibleAt: 1.8e18, MaxWait: 3 * time.Millisecond}
	for _, test := range []struct {
		schedule, stamp Schedule
		isInexact       bool
		user            string
		effects         ExpirationEffects
		expectedSize    int
	}{
		{schedule: when}, {schedule: when, user: "app", expectedSize: 5}, {stamp: when, expectedSize: 8}, {stamp: when, user: "app", expectedSize: 12},
		{schedule: when, effects: ExpirationEffects{HasRelativeExpiration: true}, expectedSize: 1},
		{stamp: when, user: "app", effects: ExpirationEffects{true, 1.8e12, []int64{1.7e12}, nil}, expectedSize: 24},
		{schedule: when, effects: ExpirationEffects{OverwrittenExpirations: []KeyExpiration{{1<<32 - 1, 1.7e12}}}, expectedSize: 14},
		{stamp: when, isInexact: true, expectedSize: 8},
	} {
		data := EncodeCommand(RequestID{}, test.schedule, nil, []storage.Write{{Key: []byte("key")}})
		entry, err := DecodeEntry(storage.Position{}, AppendStamp(data, test.stamp, test.isInexact, test.user, test.effects, &WriteHistory{}))
		require.NoError(t, err)
		require.Equal(t, []any{when.VisibleAt, test.stamp, test.user}, []any{entry.GetTime(), entry.Stamp, string(entry.GetUser())})
		require.Equal(t, test.effects, entry.ExpirationEffects)
		require.Equal(t, test.isInexact, entry.IsStampInexact)
		require.Len(t, entry.Data, len(data)+test.expectedSize)
		for size := len(data) + 1; size < len(entry.Data); size++ {
			_, err := DecodeEntry(storage.Position{}, entry.Data[:size])
			require.Error(t, err)
		}
	}
}
