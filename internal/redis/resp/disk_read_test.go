package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestReadsFromAStalledDiskTimeOut(t *testing.T) {
	t.Parallel()
	site := startSite(t, Options{AnswerTimeout: 200 * time.Millisecond})
	client := site.dialServer(t, 0)
	client.sendCommands("GET "+uncachedKey, "PING")
	client.expectReplies("-"+string(errDiskReadTimeout), "+PONG")
	<-site.diskReads
	<-site.diskReads
}

func TestDiskReaderBoundsItsThreadsAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &fakeBackend{records: map[string]storage.Record{uncachedKey: {Version: 7}}, diskReads: make(chan struct{})}
		reader := newDiskReader(backend, 2)
		defer time.Sleep(2 * diskWorkerIdleTimeout) // synctest fails if a worker remains.
		key, records := []byte(uncachedKey), make([]storage.Record, 1)
		readKey := func(timeout time.Duration) (time.Duration, error) {
			startedAt := time.Now()
			copy(key, uncachedKey)
			defer clear(key) // The connection reuses its input.
			_, _, err := reader.readBefore(startedAt.Add(timeout), topology.HashSlot(key), [][]byte{key}, records, new([]byte))
			return time.Since(startedAt), err
		}
		for _, c := range []struct{ timeout, expectedDuration time.Duration }{{0, minDiskReadTimeout}, {0, 0}, {time.Second, time.Second}, {time.Second, time.Second}} {
			duration, err := readKey(c.timeout)
			require.ErrorIs(t, err, errDiskReadTimeout)
			require.Equal(t, c.expectedDuration, duration)
		}
		require.EqualValues(t, cap(reader.semaphore), reader.overdueCount.Load())

		for range 2 * cap(reader.semaphore) {
			<-backend.diskReads
		}
		synctest.Wait()
		require.Zero(t, records[0].Version, "a late read must not change the caller's records")
		go func() { <-backend.diskReads; <-backend.diskReads }()
		_, err := readKey(0)
		require.NoError(t, err)
		require.EqualValues(t, 7, records[0].Version)
	})
}
