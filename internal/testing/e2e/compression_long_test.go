//go:build long

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// damageDictionaries overwrites a byte of each record of dictionaries in the store of node.
func damageDictionaries(t *testing.T, node devcluster.Node) (damagedCount int) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		offset := -len(keyvalue.DictionaryKey)
		for _, part := range slices.Collect(bytes.SplitSeq(content, []byte(keyvalue.DictionaryKey))) {
			if offset += len(keyvalue.DictionaryKey); offset > 0 {
				_, err = file.WriteAt([]byte{part[1000] + 1}, int64(offset+1000))
				require.NoError(t, err)
				damagedCount++
			}
			offset += len(part)
		}
		require.NoError(t, file.Close())
	}
	return damagedCount
}

func TestDictionariesSurviveLostAndDamagedDisks(t *testing.T) {
	t.Parallel()
	cluster, ctx := startFourSites(t), t.Context()
	keys, values, lines := buildCardLines(4000)
	requireCards := func(name string) {
		client := connectToNode(t, cluster, name)
		for index := 0; index < len(keys); index += 20 {
			requireValue(t, client, keys[index], values[index])
		}
	}

	// The first leader that adds a dictionary loses its disk during the load.
	load := startDataCommand(t, cluster, strings.Join(lines, ""), "import", "-", "--overwrite", "--max-rate=1000")
	var lost devcluster.Node
	waitUntil(t, func() error {
		for _, lost = range cluster.Nodes {
			if answer, err := cluster.GetNodeStatus(ctx, &lost); err == nil && answer.AddedDictionaryCount > 0 {
				return nil
			}
		}
		return errors.New("no leader has added a dictionary")
	})
	require.NoError(t, errors.Join(cluster.KillNode(ctx, lost.Name), os.RemoveAll(lost.DataDirectory), cluster.StartNode(ctx, lost.Name)))
	load.requireSuccess(t)
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	importUntilCompressed(t, cluster, lines)
	requireCards(lost.Name)

	holder := cluster.Nodes[3]
	damageHolder := func() {
		require.NoError(t, errors.Join(cluster.StopNode(ctx, holder.Name), cluster.StartNode(ctx, holder.Name))) // The restart empties its caches.
		waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
		require.GreaterOrEqual(t, damageDictionaries(t, holder), 4)
	}
	damageHolder()
	requireCards(holder.Name)
	waitUntil(t, func() error { return checkNodeLog(holder, "replaced a damaged record") })
	requireExport(t, cluster, lines...)
	damageHolder()
	require.Equal(t, len(lines), strings.Count(runDataCommand(t, cluster, "export", "--site", "d"), `{"key":`))
}

// The former holder has the only history of the writes. It has deleted the ranges, and its restart has emptied its caches.
func TestChangesOfCompressedValuesSurviveRangeMove(t *testing.T) {
	t.Parallel()
	cluster, cursorPath, ctx := startOneSite(t, false), filepath.Join(t.TempDir(), "cursor"), t.Context()
	keys, values, lines := buildCardLines(2400)
	importUntilCompressed(t, cluster, lines)
	startChanges(t, cluster, "--cursor-file", cursorPath).stopProcess()
	const changedKeyCount = 32
	client := connectToNode(t, cluster, "a-0")
	maxRepeatCounts := map[[2]string]int{} // Only an attempt with an unknown outcome may add a change.
	for _, value := range values[:2] {
		for _, key := range keys[:changedKeyCount] {
			waitUntil(t, func() error {
				err := client.Set(ctx, key, value, 0).Err()
				if err != nil && !redis.HasErrorPrefix(err, "TRYAGAIN") && !redis.HasErrorPrefix(err, "CLUSTERDOWN") {
					maxRepeatCounts[[2]string{key, value}]++
				}
				return err
			})
		}
	}
	runDataCommand(t, cluster, "node", "drain", "a-1")
	require.NoError(t, errors.Join(cluster.StopNode(ctx, "a-1"), cluster.StartNode(ctx, "a-1")))
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })

	changes, valuesByKey := startChanges(t, cluster, "--cursor-file", cursorPath), map[string][]string{}
	for changeCount := 0; changeCount < 2*changedKeyCount; {
		require.True(t, changes.lines.Scan(), "the output has ended")
		var change struct{ Key, Value string }
		require.NoError(t, json.Unmarshal(changes.lines.Bytes(), &change))
		earlier, write := valuesByKey[change.Key], [2]string{change.Key, change.Value}
		if len(earlier) > 0 && earlier[len(earlier)-1] == change.Value && maxRepeatCounts[write] > 0 {
			maxRepeatCounts[write]--
			continue
		}
		valuesByKey[change.Key] = append(earlier, change.Value)
		changeCount++
	}
	changes.stopProcess()
	for _, key := range keys[:changedKeyCount] {
		require.Equal(t, values[:2], valuesByKey[key], key)
	}
}
