package server

import (
	"encoding/binary"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

const snapshotRangeCount = 2

type storeNode struct {
	unleasedNode
	store *logstore.Store
}

func (n storeNode) NewMergedCursor() storage.MergedCursor { return n.store.NewMergedCursor() }

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

// describeSnapshotResponse returns the keys of a response for two ranges, whose writes alternate, with | for each end and ! for a DiskShortage.
func describeSnapshotResponse(t *testing.T, mergesSnapshots bool, availableBytes int64) (description string) {
	store, err := logstore.Open(t.TempDir(), logstore.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	for index, key := range []byte("aAbB") {
		write := storage.Write{Key: []byte{key}, Record: storage.Record{Value: make([]byte, snapshotFrameBytes), Version: 1, Exists: true}}
		require.NoError(t, store.Apply([]storage.Update{{Range: topology.RangeID(index % snapshotRangeCount), Writes: []storage.Write{write}}}))
	}
	var snapshots []replica.Snapshot
	for rangeID := range topology.RangeID(snapshotRangeCount) {
		cursor, err := store.OpenCursor(rangeID, 0)
		require.NoError(t, err)
		snapshots = append(snapshots, replica.Snapshot{Range: rangeID, Cursor: cursor})
	}
	s, recorder := New(storeNode{store: store}, Options{Logger: slog.New(slog.DiscardHandler)}), httptest.NewRecorder()
	r := &response{writer: deadlineRecorder{recorder}, request: changestream.Request{MergesSnapshots: mergesSnapshots}}
	s.LimitSnapshots(100, 50)
	defer s.snapshots.addResponse(r)()
	s.LimitSnapshots(availableBytes, 50)
	require.NoError(t, s.sendSnapshots(r, new(changestream.Frame), snapshots))
	for recorder.Body.Len() > 0 {
		frame, err := changestream.DecodeFrame(recorder.Body.Next(int(binary.LittleEndian.Uint32(recorder.Body.Next(4)))), snapshotRangeCount)
		require.NoError(t, err)
		for _, record := range frame.Records {
			description += string(record.Key)
		}
		if frame.IsSnapshotEnd {
			description += "|"
		}
		if len(frame.Refusals) > 0 && frame.Refusals[0].Cause == changestream.DiskShortage {
			description += "!"
		}
	}
	return description
}

func TestOnlyMergedSnapshotsFollowTheOrderOfTheFiles(t *testing.T) {
	require.Equal(t, "aAbB||", describeSnapshotResponse(t, true, 100))
	require.Equal(t, "ab|AB|", describeSnapshotResponse(t, false, 100))
}

func TestMergedSnapshotsEndWithDiskShortage(t *testing.T) {
	require.Equal(t, "!", describeSnapshotResponse(t, true, 40))
}
