package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/dev/cardrecord"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// measureCompressionRatio returns the ratio of the values that the cluster's leaders write during write.
func measureCompressionRatio(t *testing.T, cluster *devcluster.Cluster, write func()) float64 {
	var plainBytes, storedBytes float64
	addCounters := func(sign float64) {
		for index := range cluster.Nodes {
			answer, err := cluster.GetNodeStatus(t.Context(), &cluster.Nodes[index])
			require.NoError(t, err)
			plainBytes, storedBytes = plainBytes+sign*float64(answer.PlainValueBytes), storedBytes+sign*float64(answer.StoredValueBytes)
		}
	}
	addCounters(-1)
	write()
	addCounters(1)
	return plainBytes / storedBytes
}

func buildCardLines(cardCount int) (keys, values, lines []string) {
	for index := range cardCount {
		key, value := fmt.Sprintf("{card:%d}:limit", index), string(cardrecord.AppendRecord(nil, cardrecord.Limit, uint64(index), false))
		keys, values, lines = append(keys, key), append(values, value), append(lines, formatRecordLine(key, value, 0))
	}
	return keys, values, lines
}

func importUntilCompressed(t *testing.T, cluster *devcluster.Cluster, lines []string) {
	waitUntil(t, func() error {
		if ratio := measureCompressionRatio(t, cluster, func() { importLines(t, cluster, lines...) }); ratio < 3 {
			return fmt.Errorf("the ratio is %.2f, expected at least 3", ratio)
		}
		return nil
	})
}

func TestClientsCannotTellThatValuesAreCompressed(t *testing.T) {
	t.Parallel()
	const cardCount = 2400
	cluster, location, ctx := startOneSite(t, false), t.TempDir(), t.Context()
	client := connectToNode(t, cluster, "a-0")
	keys, values, lines := buildCardLines(cardCount)
	importUntilCompressed(t, cluster, lines)
	runDataCommand(t, cluster, "backup", "create", "--to", location)

	key, value := keys[0], values[0]
	require.EqualValues(t, len(value), client.StrLen(ctx, key).Val())
	require.EqualValues(t, len(key)+len(value), client.MemoryUsage(ctx, key).Val())
	require.Equal(t, value[5:10], client.GetRange(ctx, key, 5, 9).Val())
	require.Equal(t, value, client.EvalRO(ctx, "return redis.call('GET', KEYS[1])", []string{key}).Val())
	require.Equal(t, slices.Repeat([]any{value}, 100), client.MGet(ctx, slices.Repeat([]string{key}, 100)...).Val())
	require.ErrorContains(t, client.Get(ctx, keyvalue.DictionaryKey).Err(), "reserved")
	require.ErrorContains(t, client.Del(ctx, keyvalue.DictionaryKey).Err(), "reserved")

	changes := startChanges(t, cluster)
	encodedValue, _ := json.Marshal(value + "!")
	require.NoError(t, client.Watch(ctx, func(transaction *redis.Tx) error {
		_, err := transaction.TxPipelined(ctx, func(commands redis.Pipeliner) error { return commands.Append(ctx, key, "!").Err() })
		return err
	}, key))
	changes.requireChange(fmt.Sprintf(`{"key":%q,"value":%s,"user":null}`, key, encodedValue))
	require.NoError(t, client.HSet(ctx, "hash", "record", value+"!").Err())
	changes.requireChange(fmt.Sprintf(`{"key":"hash","fields":{"record":%s},"user":null}`, encodedValue))
	changes.stopProcess()
	require.Equal(t, value+"!", client.HGet(ctx, "hash", "record").Val())
	require.Equal(t, "hash", client.Type(ctx, "hash").Val())
	require.Equal(t, "OK", client.Do(ctx, "SET", key, "plain", "IFEQ", value+"!").Val())
	for range 2 {
		require.Equal(t, values[1], client.Do(ctx, "ONCE", "{card:1}:id", 3600, "GETSET", keys[1], values[2]).Val())
	}
	require.NoError(t, client.PExpire(ctx, keys[2], time.Millisecond).Err())

	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.KillNode(ctx, node.Name))
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.StartNode(ctx, node.Name))
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
	runDataCommand(t, cluster, "backup", "prune", "--from", location, "--keep", "0s")
	runDataCommand(t, cluster, "restore", "--from", location, "--overwrite")
	requireExport(t, cluster, lines...)
	client = connectToNode(t, cluster, "a-0")
	waitUntil(t, func() error {
		keyCount, err := client.DBSize(ctx).Result()
		if err == nil {
			require.EqualValues(t, cardCount, keyCount)
		}
		return err
	})
	scannedKeys := map[string]bool{}
	for key := range client.Scan(ctx, 0, "", 1000).Iterator().Vals(ctx) {
		scannedKeys[key] = true
	}
	require.Len(t, scannedKeys, cardCount)
}
