package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func TestStateSurvivesReopening(t *testing.T) {
	const clusterID = 1<<64 - 1
	path := filepath.Join(t.TempDir(), "parent", "node")
	directory, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
	require.NoError(t, err)
	configuration, err := directory.LoadConfiguration()
	require.NoError(t, err)
	storagetest.RequireEqual(t, "configuration", configuration, nil)
	storagetest.RequireEqual(t, "cluster ID", directory.GetClusterID(), 0)
	require.ErrorContains(t, directory.SetClusterID(0), "cluster ID 0")
	require.NoError(t, errors.Join(directory.SetClusterID(clusterID),
		directory.SaveConfiguration([]byte("first version")), directory.SaveConfiguration([]byte("second")), directory.Close()))

	directory, err = Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
	require.NoError(t, err)
	require.ErrorContains(t, directory.SetClusterID(7), "cluster 18446744073709551615, not to cluster 7")
	storagetest.RequireEqual(t, "cluster ID", directory.GetClusterID(), clusterID)
	configuration, err = directory.LoadConfiguration()
	storagetest.RequireEqual(t, "configuration", string(configuration), "second")
	require.NoError(t, errors.Join(err, directory.SetClusterID(clusterID), directory.Close()))
}

func TestOpenRefusesUnusableDirectory(t *testing.T) {
	path := t.TempDir()
	directory, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
	require.NoError(t, err)
	_, err = Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
	require.ErrorContains(t, err, fmt.Sprintf("in use by process %d", os.Getpid()))
	require.NoError(t, directory.Close())

	_, err = Open(path, Options{NodeID: 2, NodeName: "tokyo-1"})
	require.ErrorContains(t, err, `node "tokyo-1" (ID 1), not to node "tokyo-1" (ID 2)`)
	_, err = Open(path, Options{NodeID: 1, NodeName: "paris-1"})
	require.ErrorContains(t, err, `node "tokyo-1" (ID 1), not to node "paris-1" (ID 1)`)

	for content, expected := range map[string]string{
		`{"format_version": 7, "node_id": "x"}`: "version is 7, but this program supports at most 6",
		`{"format_version": 1, "node`:           "corrupt",
		`{}`:                                    "corrupt",
	} {
		require.NoError(t, os.WriteFile(directory.GetPath(identityFileName), []byte(content), 0o600))
		_, err = Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
		require.ErrorContains(t, err, expected)
	}
}
