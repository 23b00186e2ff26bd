package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
	"github.com/leasekv/leasekv/internal/storage/wal"
)

// extractNode returns a node of the fixture that storagetest.ExtractCluster describes.
func extractNode(t *testing.T, formatVersion int, root string, id topology.NodeID) testNode {
	node := newTestNode(root, id, fmt.Sprintf("%c-0", 'a'+id-1))
	storagetest.ExtractCluster(t, formatVersion, node.options.FileSystem, root, node.options.NodeName)
	content, err := disk.ReadFile(node.options.FileSystem, filepath.Join(node.path, identityFileName))
	var stored identity
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &stored)))
	node.options.DeploymentID = uint64(stored.DeploymentID)
	return node
}

// nodeContent is everything that a node has stored.
type nodeContent struct {
	records map[string]storage.Record
	states  map[topology.RangeID]storage.RangeState
	logs    map[topology.RangeID]*storage.RangeLog
}

func (n testNode) readContent(t *testing.T) (content nodeContent) {
	require.NoError(t, n.runOpened(func(directory *Directory, log *wal.Log, store *logstore.Store) {
		require.NotZero(t, directory.GetClusterID())
		configuration, err := directory.LoadConfiguration()
		require.NoError(t, err)
		_, err = topology.Decode(configuration)
		require.NoError(t, err)
		content.logs, err = log.LoadRanges()
		require.NoError(t, err)
		content.states, err = store.LoadRanges()
		require.NoError(t, err)
		content.records = map[string]storage.Record{}
		for rangeID := range content.states {
			cursor, err := store.OpenCursor(rangeID, 0)
			require.NoError(t, err)
			for {
				write, isValid, err := cursor.Next()
				require.NoError(t, err)
				if !isValid {
					break
				}
				content.records[string(write.Key)], _ = write.CopyValue(nil)
			}
			cursor.Close()
		}
	}))
	return content
}

func TestFormat1OpensWhole(t *testing.T) { requireWholeContent(t, 1) }
func TestFormat2OpensWhole(t *testing.T) { requireWholeContent(t, 2) }

func requireWholeContent(t *testing.T, formatVersion int) {
	t.Parallel()
	for id := topology.NodeID(1); id <= 4; id++ {
		node := extractNode(t, formatVersion, t.TempDir(), id)
		content := node.readContent(t)
		for index := range 200 {
			require.Equal(t, fmt.Sprint("value:", index), string(content.records[fmt.Sprint("key:", index)].Value))
		}
		for index := range 20 {
			require.Equal(t, fmt.Sprintf("%065536d", 180+index), string(content.records[fmt.Sprint("large:", index)].Value))
		}
		var unappliedData strings.Builder
		for rangeID, log := range content.logs {
			for _, entry := range log.Entries {
				if entry.Index > content.states[rangeID].Applied.Index {
					unappliedData.Write(entry.Data)
				}
			}
		}
		unappliedCount := 0
		for index := range 50 {
			expiring, deleted := content.records[fmt.Sprint("expiring:", index)], content.records[fmt.Sprint("deleted:", index)]
			require.Equal(t, int64(4102444800000), expiring.ExpiresAt)
			require.True(t, deleted.Version > 0 && !deleted.Exists, "deleted:%d is %+v, expected a tombstone", index, deleted)
			if key := fmt.Sprint("late:", index); id <= 2 && !content.records[key].Exists {
				require.Contains(t, unappliedData.String(), key)
				unappliedCount++
			}
		}
		require.Equal(t, id <= 2, unappliedCount > 0, "whether node %d has keys that are only in its Raft log", id)
		storagetest.RequireEqual(t, "content after the migration", node.readContent(t), content)

		// The program of format 1 reads this field before any other file, and refuses a value above 1.
		stored, err := disk.ReadFile(node.options.FileSystem, filepath.Join(node.path, identityFileName))
		require.NoError(t, err)
		require.Contains(t, string(stored), `"format_version": 4`)
		require.NotContains(t, string(stored), "is_migrating")
	}
}

func TestMigrationSurvivesPowerLossBeforeEveryFileOperation(t *testing.T) {
	t.Parallel()
	node, random := extractNode(t, 1, t.TempDir(), 1), rand.New(rand.NewPCG(1, 1))
	fileSystem := node.options.FileSystem.(*storagetest.FileSystem)
	restarted := node
	restarted.options.FileSystem = fileSystem.Clone()
	expected, crashCount := restarted.readContent(t), 0
	var restartMutex sync.Mutex // The store's background work changes files too.
	fileSystem.BeforeChange = func(operation, path string) error {
		restartMutex.Lock()
		defer restartMutex.Unlock()
		require.NoError(t, disk.OS{}.Remove(filepath.Join(node.path, lockFileName))) // The interrupted opening holds it.
		restarted.options.FileSystem = fileSystem.Crash(random)
		storagetest.RequireEqual(t, fmt.Sprintf("content after a power loss before %s of %s", operation, path), restarted.readContent(t), expected)
		crashCount++
		return nil
	}
	require.NoError(t, node.runOpened(nil))
	restarted.options.FileSystem = fileSystem.DiscardUnsynced()
	storagetest.RequireEqual(t, "content after the migration and a power loss", restarted.readContent(t), expected)
	t.Logf("%d power losses", crashCount)
}

func TestMigratedDirectoryRefusesOtherFilesOfFormat1(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	node, other := extractNode(t, 1, root, 3), extractNode(t, 1, root, 1)
	require.NoError(t, node.runOpened(func(*Directory, *wal.Log, *logstore.Store) {}))
	own, foreign := node.readFiles(t), fileContents{}
	for path, content := range other.readFiles(t) {
		if name, isData := strings.CutPrefix(path, other.path); isData && filepath.Base(path) != identityFileName {
			foreign[node.path+name] = content
		}
	}
	for path := range foreign {
		node.requireRefusal(t, mixFiles(own, foreign, path), path, "format 1")
	}
	for _, name := range []string{LogName, StoreName} {
		node.requireRefusal(t, mixFiles(own, foreign, filepath.Join(node.path, name)), "format 1")
	}
}

func TestCounterOfFormat1IsProofOnlyInItsBoot(t *testing.T) {
	for age, expected := range map[time.Duration]wal.Verdict{time.Second: wal.Intact, 20 * 365 * 24 * time.Hour: wal.CounterMissing, -time.Hour: wal.CounterMissing} {
		root, modifiedAt := t.TempDir(), time.Now().Add(-age)
		node := newTestNode(root, 3, "c-0")
		node.options.FileSystem = disk.OS{}
		storagetest.ExtractCluster(t, 1, disk.OS{}, root, "c-0")
		require.NoError(t, os.Chtimes(filepath.Join(root, "runtime", "c-0", "wal-counter"), modifiedAt, modifiedAt))
		require.NoError(t, node.runOpened(func(_ *Directory, log *wal.Log, _ *logstore.Store) {
			require.Equal(t, expected, log.GetVerdict(), "age %v", age)
		}))
	}
}
