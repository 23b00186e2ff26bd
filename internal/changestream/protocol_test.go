package changestream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeFrame(f *testing.F) {
	record, cursor := Record{Key: []byte("key"), Value: []byte("value"), ExpiresAt: 9, Exists: true}, RangeCursor{1 << 60, 2, 3}
	sample := &Frame{
		Changes: []Change{{record, 1, 2, 3, true, "app", ChangeDeadlines{4, 5}}}, Progress: []Progress{{0, cursor}, {3, RangeCursor{CompleteTime: 8}}},
		Snapshots: []OpenedSnapshot{{Snapshot{2, true, 7}, cursor}}, Refusals: []Refusal{{1, Replaced}},
		IsSnapshotEnd: true, Records: []Record{record, {Key: []byte("deleted")}, {Key: []byte{}, Value: []byte{}, Exists: true, IsUnchanged: true}},
	}
	decoded, err := DecodeFrame(sample.AppendTo(nil), 4)
	require.NoError(f, err)
	require.Equal(f, sample, decoded)
	_, err = DecodeFrame(sample.AppendTo(nil), 3)
	require.Error(f, err)
	f.Add(sample.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, err := DecodeFrame(data, 4); err == nil {
			again, err := DecodeFrame(frame.AppendTo(nil), 4)
			require.NoError(t, err)
			require.Equal(t, frame, again)
		}
	})
}
