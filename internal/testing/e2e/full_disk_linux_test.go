//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// enterMountNamespace applies to the calling goroutine and the processes that it starts. Its thread ends with it.
func enterMountNamespace(t *testing.T) {
	runtime.LockOSThread()
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("the test needs a mount namespace: %v", err)
	}
	require.NoError(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
}

func fillFileSystem(t *testing.T, directory string) {
	file, err := os.CreateTemp(directory, "other")
	require.NoError(t, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestVotersRebootAfterAnotherProgramFillsTheirDisks(t *testing.T) {
	t.Parallel()
	enterMountNamespace(t)
	d := startDeployment(t, []string{"a", "b", "c"})
	nodes := d.loadConfig().Cluster.Nodes
	var dataDirectories []string
	for _, node := range nodes {
		d.stopNode(node.Name, syscall.SIGKILL)
		path := filepath.Join(d.directory, fmt.Sprint("data-", node.ID))
		require.NoError(t, os.Rename(path, path+".original"))
		require.NoError(t, os.Mkdir(path, 0o700))
		require.NoError(t, syscall.Mount("tmpfs", path, "tmpfs", 0, "size=400m"))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
		require.NoError(t, os.CopyFS(path, os.DirFS(path+".original")))
		dataDirectories = append(dataDirectories, path)
		d.startNode(node.Name)
	}
	d.waitUntilReady()
	keys := d.writeKeys("a-0", 100)

	for index, node := range nodes {
		fillFileSystem(t, dataDirectories[index])
		d.stopNode(node.Name, syscall.SIGKILL)
		fillFileSystem(t, dataDirectories[index])
		require.NoError(t, os.RemoveAll(d.getRuntimeDirectory(node.Name)))
	}
	for _, node := range nodes {
		d.startNode(node.Name)
	}
	d.waitUntilReady()
	d.requireKeys("b-0", keys)
	client := d.connectToNode("c-0")
	setValue(t, client, keys[0], "frozen")
	waitUntil(t, func() error { return client.Del(t.Context(), keys[1]).Err() })
	require.Equal(t, []any{"frozen", nil}, d.connectToNode("a-0").MGet(t.Context(), keys[:2]...).Val())
}
