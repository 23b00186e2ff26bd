package wal

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/storage/disk"
)

// A copy from after the last stamp renewal has the current stamp files, so they cannot reveal its restore in place. The counter and
// the origin file therefore have blocks beyond their end. No copy contains those, a restore that truncates the file releases
// them, and chown keeps them. Neither file grows, so no failed write releases them.
const (
	// preallocatedBytes exceeds a block or a page.
	preallocatedBytes = 128 << 10
	// preallocationOffset is beyond what a file system allocates by itself for a small file.
	preallocationOffset = 2 << 30
	// preallocationFlag is XORed into the file ID of a stamp whose file has those blocks.
	preallocationFlag = 1 << 63
)

// readPreallocationFlag returns zero unless the file has preallocatedBytes.
func readPreallocationFlag(path string) uint64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	if !hasBlocksBeyondEnd(file) {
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
func (l *Log) hasTruncatedCounter() bool {
	data, _ := disk.ReadPrefix(disk.OS{}, l.counterPath, counterBytes+stampBytes)
	return hasValidStamp(data) && decodeCounter(data[:len(data)-stampBytes]).bootID == l.bootID &&
		hasLostPreallocation(l.counterPath, binary.LittleEndian.Uint64(data[len(data)-stampBytes:]))
}

// preallocateStampedFiles removes the evidence of a restore, so the verdict and the origin file must be durable.
func (l *Log) preallocateStampedFiles() error {
	if l.counterFileID == 0 {
		return nil // The file system has no inodes.
	}
	preallocateFile(l.counterPath)
	l.counterFileID ^= readPreallocationFlag(l.counterPath)
	originPath := filepath.Join(l.directory, originFileName)
	if readPreallocationFlag(originPath) != 0 {
		return nil
	}
	preallocateFile(originPath)
	return l.writeOrigin()
}

// preallocateFile ignores errors: the stamp records whether it has succeeded.
func preallocateFile(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		allocateBeyondEnd(file)
		_ = file.Close()
	}
}
