//go:build long

package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
				_, err = file.WriteAt([]byte{^part[1000]}, int64(offset+1000))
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
	require.NoError(t, errors.Join(cluster.StopNode(ctx, holder.Name), cluster.StartNode(ctx, holder.Name))) // The restart empties its caches.
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	require.GreaterOrEqual(t, damageDictionaries(t, holder), 4)
	requireCards(holder.Name)
	waitUntil(t, func() error { return checkNodeLog(holder, "replaced a damaged record") })
	requireExport(t, cluster, lines...)
}
