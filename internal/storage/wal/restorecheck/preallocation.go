package restorecheck

import (
	"encoding/binary"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/inode"
)

// A copy from after the last stamp renewal has the current stamp files, so they cannot reveal its restore in place. The counter and
// the origin file therefore have blocks beyond their end. No copy contains those, a restore that truncates the file releases
// them, and chown keeps them. Neither file grows, so no failed write releases them.

// preallocationFlag is XORed into the file ID of a stamp whose file has those blocks.
const preallocationFlag = 1 << 63

// readPreallocationFlag returns zero unless the file has blocks beyond its end.
func readPreallocationFlag(path string) uint64 {
	if !inode.HasPreallocation(path) {
		return 0
	}
	return preallocationFlag
}

// hasLostPreallocation reports whether the file with stampedID in its stamp was truncated. A restore of the modification time
// leaves another change time, which excludes a file system that releases the blocks by itself.
func hasLostPreallocation(path string, stampedID uint64) bool {
	var status unix.Stat_t
	return stampedID == readFileID(path)^preallocationFlag && readPreallocationFlag(path) == 0 &&
		unix.Stat(path, &status) == nil && status.Ctim != status.Mtim
}

// hasTruncatedCounter also reveals a restore that skips the unchanged files.
func (c *Checker) hasTruncatedCounter() bool {
	data, _ := disk.ReadPrefix(disk.OS{}, c.CounterPath, int64(c.CounterBytes+stampBytes))
	return hasValidStamp(data) && hasLostPreallocation(c.CounterPath, binary.LittleEndian.Uint64(data[len(data)-stampBytes:]))
}

// preallocateStampedFiles removes the evidence of a restore, so the verdict and the origin file must be durable.
func (c *Checker) preallocateStampedFiles(origin Origin) error {
	if c.counterFileID == 0 {
		return nil // The file system has no inodes.
	}
	inode.PreallocateFile(c.CounterPath)
	c.counterFileID ^= readPreallocationFlag(c.CounterPath)
	originPath := filepath.Join(c.Directory, originFileName)
	if readPreallocationFlag(originPath) != 0 {
		return nil
	}
	inode.PreallocateFile(originPath)
	return c.WriteOrigin(origin)
}
