package clients

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// scannedKeyCount is also in check.mjs and check.py.
const scannedKeyCount = 300

func listScannedKeys() (keys []string) {
	for index := range scannedKeyCount {
		keys = append(keys, fmt.Sprint("key:", index))
	}
	return keys
}

func (e endpoint) requireScannedKeys(t *testing.T, keys []string) {
	if t.Logf("the scan returned %d names for %d keys", len(keys), scannedKeyCount); e.AllowsDuplicates {
		keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	}
	require.ElementsMatch(t, listScannedKeys(), keys)
}

// restartSite stops and starts each node of london in turn, and returns once every node's slot map lists all of them.
func restartSite(t *testing.T, executable string, target endpoint) {
	hasCompleteMap := func(address string) bool {
		node := redis.NewClient(&redis.Options{Addr: address, Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig})
		defer node.Close()
		return len(node.ClusterShards(t.Context()).Val()) == len(target.Addresses) && node.DBSize(t.Context()).Val() == scannedKeyCount
	}
	for index := range target.Addresses {
		for _, action := range []string{"stop", "start"} {
			output, err := exec.CommandContext(t.Context(), executable, "fault", action, fmt.Sprint("london-", index), "--data-dir", target.directory).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		for _, address := range target.Addresses {
			require.Eventually(t, func() bool { return hasCompleteMap(address) }, 4*rerouteTimeout, 50*time.Millisecond)
		}
	}
}

func checkGoRedisScan(t *testing.T, target endpoint) {
	client := connectGoRedis(target, false)
	defer client.Close()
	var mutex sync.Mutex
	var keys []string
	scanNode := func(ctx context.Context, node *redis.Client) error {
		mutex.Lock()
		defer mutex.Unlock()
		iterator := node.Scan(ctx, 0, "*", 10).Iterator()
		keys = slices.AppendSeq(keys, iterator.Vals(ctx))
		return iterator.Err()
	}
	switch client := client.(type) {
	case *redis.ClusterClient:
		require.NoError(t, client.ForEachMaster(t.Context(), scanNode))
	case *redis.Client:
		require.NoError(t, scanNode(t.Context(), client))
	}
	target.requireScannedKeys(t, keys)
	requireResult(t, fmt.Sprint(scannedKeyCount))(client.DBSize(t.Context()).Result())
}

func checkValkeyGoScan(t *testing.T, target endpoint) {
	var keys []string
	var totalCount int64
	for _, node := range connectValkeyGo(t, target, true).Nodes() {
		for cursor, isFinished := uint64(0), false; !isFinished; isFinished = cursor == 0 {
			page, err := node.Do(t.Context(), node.B().Scan().Cursor(cursor).Build()).AsScanEntry()
			require.NoError(t, err)
			keys, cursor = append(keys, page.Elements...), page.Cursor
		}
		keyCount, err := node.Do(t.Context(), node.B().Dbsize().Build()).AsInt64()
		require.NoError(t, err)
		totalCount += keyCount
	}
	target.requireScannedKeys(t, keys)
	require.EqualValues(t, scannedKeyCount, totalCount)
}

func TestEachKeyIsListedAndCountedOnce(t *testing.T) {
	t.Parallel()
	executable := buildExecutable(t)
	checks := map[string]func(*testing.T, endpoint){
		"go-redis": checkGoRedisScan, "valkey-go": checkValkeyGoScan, "ioredis": newScriptCheck("ioredis", "scan"),
		"node-redis": newScriptCheck("node-redis", "scan"), "node-redis-4": newScriptCheck("node-redis-4", "scan"),
		"redis-py": newScriptCheck("redis-py", "scan"),
	}
	for _, layout := range []siteLayout{{1, 1, 4096, false}, {3, 1, 16, false}, {3, 2, 16, true}} {
		t.Run(fmt.Sprintf("%+v", layout), func(t *testing.T) {
			target := startCluster(t, executable, layout)
			target.isDropArmed = new(atomic.Bool)
			writer := connectGoRedis(target, false)
			defer writer.Close()
			pipeline := writer.Pipeline()
			for _, key := range listScannedKeys() {
				pipeline.Set(t.Context(), key, 1, 0)
			}
			_, err := pipeline.Exec(t.Context())
			require.NoError(t, err)
			runChecks(t, target, checks)
			if layout.copyCount == 1 {
				return
			}
			t.Run("after a rolling restart", func(t *testing.T) {
				restartSite(t, executable, target)
				restartedChecks := map[string]func(*testing.T, endpoint){}
				for name, check := range checks {
					restartedChecks[name] = func(t *testing.T, target endpoint) {
						target.AllowsDuplicates = target.IsCluster
						check(t, target)
					}
				}
				runChecks(t, target, restartedChecks)
			})
		})
	}
}
