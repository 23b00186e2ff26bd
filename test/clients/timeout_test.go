package clients

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// batchWriter sets keys to value concurrently, and returns the number of failures that the library has reported.
type batchWriter func(value string, keys []string) (failureCount int)

func newGoBatchWriter(write func(key, value string) error) batchWriter {
	return func(value string, keys []string) int {
		var group sync.WaitGroup
		var failureCount atomic.Int32
		for _, key := range keys {
			group.Go(func() {
				if write(key, value) != nil {
					failureCount.Add(1)
				}
			})
		}
		group.Wait()
		return int(failureCount.Load())
	}
}

func startBatchWriter(t *testing.T, library string, target endpoint) batchWriter {
	switch library {
	case "go-redis":
		writer := connectGoRedis(target, false)
		t.Cleanup(func() { _ = writer.Close() })
		return newGoBatchWriter(func(key, value string) error { return writer.Set(t.Context(), key, value, 0).Err() })
	case "valkey-go":
		writer := connectValkeyGoWithOptions(t, target, true, true)
		return newGoBatchWriter(func(key, value string) error {
			return writer.Do(context.WithoutCancel(t.Context()), writer.B().Set().Key(key).Value(value).Build()).Error()
		})
	}
	exchangeLine := startLineScript(t, library, "writes", target)
	return func(value string, keys []string) int {
		failureCount, err := strconv.Atoi(exchangeLine(value, keys))
		assert.NoError(t, err, "%s with isCluster=%v", library, target.IsCluster)
		return failureCount
	}
}

// A write must not stay in a library's queue, or on an open connection to a paused node, after its reported failure.
func TestFailedWriteDoesNotOverwriteLaterOneAfterPause(t *testing.T) {
	t.Parallel()
	executable := buildExecutable(t)
	t.Run("reconnection", func(t *testing.T) {
		checkFailedWrites(t, executable, false, 2, "go-redis", "valkey-go", "ioredis", "node-redis", "redis-py")
	})
	// The node resumes before the default connectTimeout of ioredis ends the handshake.
	t.Run("TLS handshake", func(t *testing.T) { checkFailedWrites(t, executable, true, 1, "ioredis", "node-redis") })
}

// checkFailedWrites lets each writer send batchCount batches while a node is paused.
func checkFailedWrites(t *testing.T, executable string, usesTLS bool, batchCount int, libraries ...string) {
	target := startCluster(t, executable, siteLayout{nodeCount: 3, copyCount: 2, rangeCount: 16, usesTLS: usesTLS})
	type writerCase struct {
		library           string
		isCluster, isUsed bool // A writer that is not used before the pause may have to connect during it.
	}
	writers := map[writerCase]batchWriter{}
	for _, library := range libraries {
		for _, c := range []writerCase{{library, false, false}, {library, false, true}, {library, true, false}, {library, true, true}} {
			writers[c] = startBatchWriter(t, library, target.selectClientKind(c.isCluster))
		}
	}
	runWriters := func(action func(c writerCase, write batchWriter, keys []string)) {
		var group sync.WaitGroup
		for c, write := range writers {
			group.Go(func() { action(c, write, listRoundKeys(fmt.Sprintf("%s:%v:%v:", c.library, c.isCluster, c.isUsed))) })
		}
		group.Wait()
	}
	writeUntilSuccess := func(c writerCase, write batchWriter, value string, keys []string) {
		assert.Eventually(t, func() bool { return write(value, keys) == 0 }, rerouteTimeout, 50*time.Millisecond, "%+v writes %s", c, value)
	}
	runFault := func(action string) {
		output, err := exec.CommandContext(t.Context(), executable, "fault", action, "london-0", "--data-dir", target.directory).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	issuer := redis.NewClient(&redis.Options{
		Addr: target.Addresses[1], Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig,
		ReadTimeout: rerouteTimeout, MaxRetries: -1, ClientName: "no-resends", PoolSize: len(writers) * len(roundKeys),
	})
	defer issuer.Close()
	writeAsIssuer := newGoBatchWriter(func(key, value string) error { return issuer.Set(t.Context(), key, value, 0).Err() })

	runWriters(func(c writerCase, write batchWriter, keys []string) {
		if !c.isUsed {
			keys = nil // The call still waits for the start of a script.
		}
		writeUntilSuccess(c, write, "initial", keys)
	})
	runFault("pause")
	runWriters(func(c writerCase, write batchWriter, keys []string) {
		for range batchCount {
			failureCount := write("active", keys)
			assert.True(t, c.isCluster || failureCount == len(keys), "%+v has %d failures at the paused node", c, failureCount)
		}
		writeUntilSuccess(c, writeAsIssuer, "frozen", keys)
	})
	runFault("resume")
	runWriters(func(c writerCase, write batchWriter, keys []string) {
		writeUntilSuccess(c, write, "resumed", listRoundKeys(keys[0])) // The library has then emptied its queues.
	})
	time.Sleep(time.Second)
	runWriters(func(c writerCase, _ batchWriter, keys []string) {
		values, err := issuer.MGet(t.Context(), keys...).Result()
		assert.NoError(t, err)
		assert.NotContains(t, values, "active", "%+v", c)
	})
}
