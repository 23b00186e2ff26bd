package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"leasekv/internal/devcluster"
)

const (
	corruptionSpacing = 16 << 10
	// logHeadroom leaves a node with a file size limit room to log why it stops.
	logHeadroom = 16 << 10
)

func removeDataDirectory(_ *runner, node devcluster.Node) error {
	return os.RemoveAll(node.DataDirectory)
}

func removeRuntimeDirectory(_ *runner, node devcluster.Node) error {
	return os.RemoveAll(node.RuntimeDirectory)
}

func (r *runner) getBackupPath(node devcluster.Node) string {
	return filepath.Join(r.scratchDirectory, "backup-"+node.Name)
}

func saveBackup(r *runner, node devcluster.Node) error {
	return os.CopyFS(r.getBackupPath(node), os.DirFS(node.DataDirectory))
}

func restoreBackup(r *runner, node devcluster.Node) error {
	backupPath := r.getBackupPath(node)
	return errors.Join(os.RemoveAll(node.DataDirectory), os.CopyFS(node.DataDirectory, os.DirFS(backupPath)), os.RemoveAll(backupPath))
}

// buildRollback copies the data directories, lets the nodes acknowledge more writes, and then restarts them at once
// from the copies.
func buildRollback(damage ...func(*runner, devcluster.Node) error) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		first := buildCrash(saveBackup)(r, sites, 0)
		f := buildCrash(append(damage, restoreBackup)...)(r, sites, 0)
		f.inject = runInOrder(first.inject, first.repair, r.runOnSites(sites, r.waitForNode), newSleep(duration), f.inject)
		return f
	}
}

// buildCorruption damages the largest file of a subdirectory. The nodes may refuse to start, exit later or go on; only
// their answers count. The repair replaces the disk, since unread damage would otherwise fail a later episode.
func buildCorruption(subdirectory string) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		corruptAndStart := func(ctx context.Context, name string) error {
			node := r.getNode(name)
			if err := corruptLargestFile(filepath.Join(node.DataDirectory, subdirectory), r.options.Seed); err != nil {
				return err
			}
			if err := r.cluster.StartNode(ctx, name); err != nil && r.cluster.IsRunning(&node) {
				return err
			}
			return nil
		}
		replacement := buildCrash(removeDataDirectory)(r, sites, 0)
		return fault{
			sites: sites, duration: duration,
			inject: r.runOnSites(sites, r.cluster.StopNode, corruptAndStart), repair: runInOrder(replacement.inject, replacement.repair),
		}
	}
}

// corruptLargestFile inverts one bit in every corruptionSpacing bytes.
func corruptLargestFile(directory string, seed uint64) error {
	var largestPath string
	var largestSize int64
	if err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		information, err := entry.Info()
		if err == nil && information.Size() > largestSize {
			largestPath, largestSize = path, information.Size()
		}
		return err
	}); err != nil {
		return err
	}
	content, err := os.ReadFile(largestPath)
	if err != nil {
		return fmt.Errorf("read the largest file in %s: %w", directory, err)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for offset := 0; offset < len(content); offset += corruptionSpacing {
		content[offset+random.IntN(min(corruptionSpacing, len(content)-offset))] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(largestPath, content, 0o600)
}

// buildFullDisk emulates a full disk without root: under a file size limit, writes are cut short and then fail.
// The repair restarts the nodes on the same data.
func buildFullDisk(r *runner, sites []string, duration time.Duration) fault {
	limitNode := func(_ context.Context, name string) error {
		current, err := devcluster.LoadManifest(r.cluster.Directory)
		if err != nil {
			return err
		}
		node, err := current.FindNode(name)
		if err != nil {
			return err
		}
		information, err := os.Stat(node.LogPath)
		if err != nil || !current.IsRunning(node) {
			return err
		}
		return limitFileSize(node.PID, uint64(information.Size())+logHeadroom)
	}
	return fault{
		sites: sites, duration: duration,
		inject: r.runOnSites(sites, limitNode), repair: r.runOnSites(sites, r.cluster.KillNode, r.cluster.StartNode),
	}
}
