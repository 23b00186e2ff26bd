package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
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

// testNode has its files in memory. Only the lock is on the disk.
type testNode struct {
	path    string
	options Options
}

func newTestNode(root string, id topology.NodeID, name string) testNode {
	return testNode{filepath.Join(root, "data", name), Options{
		NodeID: id, NodeName: name, RuntimeDirectory: filepath.Join(root, "runtime", name), FileSystem: storagetest.NewFileSystem(),
	}}
}

// runOpened opens everything in the order of a starting node, and calls use unless that is nil.
func (n testNode) runOpened(use func(*Directory, *wal.Log, *logstore.Store)) error {
	if err := disk.CreateDirectory(n.options.FileSystem, n.path, disk.PrivateDirectoryMode); err != nil {
		return err
	}
	directory, err := Open(n.path, n.options)
	if err != nil {
		return err
	}
	defer directory.Close()
	fileSystem, ownership := n.options.FileSystem, directory.GetOwnership()
	log, err := wal.Open(directory.GetPath(LogName), n.options.RuntimeDirectory, wal.Options{FileSystem: fileSystem, Ownership: ownership, SegmentBytes: 1024})
	if err != nil {
		return err
	}
	defer log.Close()
	store, err := logstore.Open(directory.GetPath(StoreName), logstore.Options{FileSystem: fileSystem, Ownership: ownership})
	if err != nil {
		return err
	}
	err = directory.FinishMigration()
	if err == nil && use != nil {
		use(directory, log, store)
	}
	return errors.Join(err, store.Close())
}

// fileContents maps absolute paths to contents.
type fileContents map[string][]byte

func (n testNode) readFiles(t *testing.T) fileContents {
	files := fileContents{}
	directories := []string{n.path, filepath.Join(n.path, LogName), filepath.Join(n.path, StoreName), n.options.RuntimeDirectory}
	for _, directory := range directories {
		names, err := n.options.FileSystem.ListDirectory(directory)
		require.NoError(t, err)
		for _, name := range names {
			if path := filepath.Join(directory, name); !slices.Contains(directories, path) && name != lockFileName && !strings.HasSuffix(name, disk.TemporarySuffix) {
				files[path], err = disk.ReadFile(n.options.FileSystem, path)
				require.NoError(t, err)
			}
		}
	}
	return files
}

// replaceFiles returns the node on a new file system that has only files.
func (n testNode) replaceFiles(t *testing.T, files fileContents) testNode {
	n.options.FileSystem = storagetest.NewFileSystem()
	for path, content := range files {
		require.NoError(t, disk.CreateDirectory(n.options.FileSystem, filepath.Dir(path), disk.PrivateDirectoryMode))
		require.NoError(t, disk.ReplaceFile(n.options.FileSystem, path, content, disk.PrivateFileMode))
	}
	return n
}

// mixFiles returns own with the files at or below path taken from foreign.
func mixFiles(own, foreign fileContents, path string) fileContents {
	mixed := maps.Clone(own)
	maps.DeleteFunc(mixed, func(name string, _ []byte) bool { return strings.HasPrefix(name, path) })
	for name, content := range foreign {
		if strings.HasPrefix(name, path) {
			mixed[name] = content
		}
	}
	return mixed
}

func (n testNode) requireRefusal(t *testing.T, files fileContents, expectedTexts ...string) {
	t.Helper()
	n = n.replaceFiles(t, files)
	err := n.runOpened(nil)
	require.ErrorIs(t, err, storage.ErrForeign, "expected %q", expectedTexts)
	require.NotErrorIs(t, err, storage.ErrCorrupt)
	for _, expected := range expectedTexts {
		require.ErrorContains(t, err, expected)
	}
	require.True(t, maps.EqualFunc(files, n.readFiles(t), bytes.Equal), "a file changed before the refusal: %v", err)
}

// fillNode appends a segment to the Raft log, and enough to the store for a new checkpoint.
func (n testNode) fillNode(t *testing.T, clusterID uint64, filler byte) (owner storage.Owner) {
	require.NoError(t, n.runOpened(func(directory *Directory, log *wal.Log, store *logstore.Store) {
		require.NoError(t, directory.SetClusterID(clusterID))
		owner = directory.GetOwnership().Owner
		require.NoError(t, directory.SaveConfiguration([]byte{filler}))
		readCheckpoint := func() []byte {
			content, _ := disk.ReadFile(n.options.FileSystem, filepath.Join(n.path, StoreName, "index")) // It always exists.
			return content
		}
		initialCheckpoint, value := readCheckpoint(), bytes.Repeat([]byte{filler}, 1<<19)
		for rangeID := range topology.RangeID(5) {
			entries := []storage.LogEntry{{Position: storage.Position{Term: 1, Index: 1}, Data: value[:400]}}
			require.NoError(t, log.Append([]storage.LogUpdate{{Range: rangeID, Base: &storage.LogBase{}, Entries: entries}}))
			writes := []storage.Write{{Key: []byte("key"), Record: storage.Record{Value: value, Version: 1, Exists: true}}}
			require.NoError(t, store.Apply([]storage.Update{{Range: rangeID, Writes: writes}}))
		}
		require.Eventually(t, func() bool { return !bytes.Equal(readCheckpoint(), initialCheckpoint) }, time.Minute, time.Millisecond)
	}))
	return owner
}

// The foreign files have the same names, sizes and keys as the node's own.
func TestEveryForeignFileIsRefused(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	node := newTestNode(root, 1, "node")
	owner := node.fillNode(t, 7, 'a')
	own := node.readFiles(t)
	require.NoError(t, node.replaceFiles(t, own).runOpened(nil))
	identityPath := filepath.Join(node.path, identityFileName)
	for name, origin := range map[string]storage.Owner{
		"another cluster": {NodeID: 1, ClusterID: 8}, "another node": {NodeID: 2, ClusterID: 7}, "an earlier data directory": {NodeID: 1, ClusterID: 7},
	} {
		t.Run(name, func(t *testing.T) {
			other := newTestNode(root, origin.NodeID, "node")
			otherOwner := other.fillNode(t, origin.ClusterID, 'b')
			require.NoError(t, other.runOpened(nil)) // The counter then has the cluster ID.
			foreign := other.readFiles(t)
			for _, path := range slices.AppendSeq([]string{filepath.Join(node.path, LogName), filepath.Join(node.path, StoreName)}, maps.Keys(foreign)) {
				mixed := mixFiles(own, foreign, path)
				switch {
				case path == identityPath:
					node.requireRefusal(t, mixed)
				case filepath.Base(path) == "spare", filepath.Base(path) == "origin": // Neither has data, and each start replaces them.
					require.NoError(t, node.replaceFiles(t, mixed).runOpened(nil))
				case filepath.Dir(path) == node.options.RuntimeDirectory && name == "an earlier data directory":
					require.NoError(t, node.replaceFiles(t, mixed).runOpened(func(_ *Directory, log *wal.Log, _ *logstore.Store) {
						require.NotEqual(t, wal.Intact, log.GetVerdict())
					}))
				default:
					node.requireRefusal(t, mixed, path, owner.String(), fmt.Sprint("belongs to node ", origin.NodeID), topology.FormatID(otherOwner.DirectoryID))
				}
			}
		})
	}
	for _, name := range []string{LogName, StoreName, configurationFileName} {
		node.requireRefusal(t, mixFiles(fileContents{}, own, filepath.Join(node.path, name)), "identity.json is missing", name)
	}
}

func TestFileOfDeletedInstanceIsRefused(t *testing.T) {
	t.Parallel()
	node := newTestNode(t.TempDir(), 1, "node")
	node.fillNode(t, 7, 'a')
	earlier := node.readFiles(t)
	for _, name := range []string{LogName, StoreName} {
		directory := filepath.Join(node.path, name)
		refilled := node.replaceFiles(t, mixFiles(earlier, nil, directory))
		refilled.fillNode(t, 7, 'b')
		for path := range mixFiles(fileContents{}, earlier, directory) {
			if filepath.Base(path) != "origin" {
				node.requireRefusal(t, mixFiles(refilled.readFiles(t), earlier, path), path, "instance ID")
			}
		}
	}
}

func TestFileOfDivergedCopyIsRefused(t *testing.T) {
	t.Parallel()
	node := newTestNode(t.TempDir(), 1, "node")
	require.NoError(t, node.runOpened(nil))
	restored := node.replaceFiles(t, node.readFiles(t))
	node.fillNode(t, 7, 'a')
	restored.fillNode(t, 7, 'b')
	for _, name := range []string{"store/000000000001-00000.log", "log/0000000000000002.wal", "log/0000000000000003.wal"} {
		path := filepath.Join(node.path, name)
		node.requireRefusal(t, mixFiles(restored.readFiles(t), node.readFiles(t), path), path, "different copies")
	}
}

func TestDirectoryOfAnotherDeploymentIsRefused(t *testing.T) {
	t.Parallel()
	const clusterID = 7
	for _, test := range []struct {
		createdID, configuredID uint64
		isAccepted              bool
	}{{1, 1, true}, {0, 0, true}, {0, clusterID, true}, {1, 2, false}, {1, 0, false}, {0, 1, false}} {
		node := newTestNode(t.TempDir(), 1, "node")
		node.options.DeploymentID = 99 // It may change until the node joins a cluster.
		require.NoError(t, node.runOpened(nil))
		node.options.DeploymentID = test.createdID
		node.fillNode(t, clusterID, 'a')
		node.options.DeploymentID = test.configuredID
		if test.isAccepted {
			require.NoError(t, node.runOpened(nil))
		} else {
			node.requireRefusal(t, node.readFiles(t), identityFileName, "deployment_id")
		}
	}
}
