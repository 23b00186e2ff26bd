package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
)

const (
	corruptionSpacing = 16 << 10
	// storeSyncDelay is the wait for a sync of a non-voter, which has no log. Its store syncs every few MiB of writes.
	storeSyncDelay = 10 * time.Second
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
			sites: sites, duration: duration, crashesAtRepair: true,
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

func (r *runner) newDiskFaultSetter(value diskfault.Fault) nodeAction {
	return func(ctx context.Context, name string) error { return r.cluster.SetDiskFault(ctx, name, value) }
}

// buildDiskDelay slows or blocks the disks. A voter must then give up its leaderships.
func buildDiskDelay(value diskfault.Fault) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		waitForEffect := func(ctx context.Context, name string) error {
			node := r.getNode(name)
			if !node.IsVoter {
				return retry.Sleep(ctx, storeSyncDelay)
			}
			r.expectReaction(ctx, func(ctx context.Context) error {
				document, err := r.cluster.GetNodeStatus(ctx, &node)
				if err == nil && document.LeaderRangeCount > 0 {
					err = fmt.Errorf("node %s with a %s disk leads %d ranges, expected 0", name, value, document.LeaderRangeCount)
				}
				return err
			})
			return nil
		}
		return fault{
			sites: sites, duration: duration, waitForEffect: r.runOnSites(sites, waitForEffect),
			inject: r.runOnSites(sites, r.newDiskFaultSetter(value)), repair: r.runOnSites(sites, r.newDiskFaultSetter(diskfault.None)),
		}
	}
}

// buildDiskError makes the disks fail with cause. Each node must exit, and log the file and the cause. The duration
// starts then, and the repair restarts the nodes on the same data.
func buildDiskError(value diskfault.Fault, cause syscall.Errno) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		failDisk := func(ctx context.Context, name string) error {
			node := r.getNode(name)
			earlierLog, err := os.Stat(node.LogPath)
			if err != nil {
				return err
			}
			if err := r.cluster.SetDiskFault(ctx, name, value); err != nil {
				return err
			}
			if value == diskfault.SyncError && !node.IsVoter {
				// Under a low write rate the node may not have synced yet. The node syncs at shutdown.
				if err := runInOrder(newSleep(storeSyncDelay), r.runOnSites([]string{name}, r.cluster.StopNode))(ctx); err != nil {
					return err
				}
			}
			message := regexp.MustCompile(regexp.QuoteMeta(node.DataDirectory) + `/\S+: ` + cause.Error())
			r.expectReaction(ctx, func(context.Context) error {
				if r.cluster.IsRunning(&node) {
					return fmt.Errorf("node %s is running with the disk fault %s, expected an exit", name, value)
				}
				log, err := os.ReadFile(node.LogPath)
				if err == nil && !message.Match(log[earlierLog.Size():]) {
					err = fmt.Errorf("node %s exited without a log message that matches %q", name, message)
				}
				return err
			})
			return nil
		}
		// The non-voters fail first, since they have nothing to write once most voters have exited.
		namesByVoterRole := map[bool][]string{}
		for _, node := range r.selectNodes(sites...) {
			namesByVoterRole[node.IsVoter] = append(namesByVoterRole[node.IsVoter], node.Name)
		}
		return fault{
			sites: sites, duration: duration,
			inject: runInOrder(r.runOnSites(namesByVoterRole[false], failDisk), r.runOnSites(namesByVoterRole[true], failDisk)),
			repair: r.runOnSites(sites, r.cluster.KillNode, r.newDiskFaultSetter(diskfault.None), r.cluster.StartNode),
		}
	}
}
