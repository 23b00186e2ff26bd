package logwriter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestUpdateWaitsForTheBatchBeingWritten(t *testing.T) {
	var w Writer
	w.QueueUpdate(&storage.LogUpdate{Range: 1})
	w.StartBatch(10)
	w.QueueUpdate(&storage.LogUpdate{Range: 2})
	_, isStarted := w.StartBatch(20)
	require.False(t, isStarted)
	w.FinishBatch(30)
	batch, _ := w.StartBatch(40)
	require.Equal(t, []storage.LogUpdate{{Range: 2}}, batch.Updates)
}

func TestStallIsNoPartOfTheWriteDuration(t *testing.T) {
	var w Writer
	w.QueueCompletion(func() {})
	w.StartBatch(10)
	w.RecordStall(100, 80)
	w.FinishBatch(105)
	require.Equal(t, time.Duration(15), w.GetLastWriteDuration())
}
