package logstore

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestLargeReadWaitsForAllocationOfAnother(t *testing.T) {
	store, err := Open(t.TempDir(), Options{isManual: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.NoError(t, applyWrite(store, 0, storage.Record{Value: make([]byte, largeRecordBytes), Version: 1, Exists: true}))
	require.NoError(t, applyWrite(store, 1, storage.Record{Value: []byte("small"), Version: 2, Exists: true}))

	var hasRead atomic.Bool
	result := make(chan error)
	largeAllocationMutex.Lock()
	go func() {
		_, _, err := store.Get(0, getKey(0), nil)
		hasRead.Store(true)
		result <- err
	}()
	requireValue(t, store, 1, []byte("small"))
	time.Sleep(20 * time.Millisecond) // A read that does not wait ends meanwhile.
	hasReadEarly := hasRead.Load()
	largeAllocationMutex.Unlock()
	require.NoError(t, <-result)
	require.False(t, hasReadEarly)
}
