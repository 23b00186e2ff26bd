package restorecheck

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/inode"
)

// A stamp is fileID[8] writeTime[8] hash[8] at the end of a file. The ID derives from the inode number and the birth
// time, so a copy has another. A file that was overwritten has a later modification time, unless that was restored too.
// The change time is of no use: many start scripts run chown. The hash covers the whole file, because an earlier
// release rewrites the content and leaves the stamp.
const (
	stampBytes = 24
	// maxStampDelay bounds the time from a stamp's writeTime to the end of its write.
	maxStampDelay = 100 * time.Millisecond
)

// readFileID returns zero for a file that is not in the operating system's file system.
func readFileID(path string) uint64 {
	number, birthTime := inode.ReadIdentity(path)
	return number + uint64(birthTime)
}

// HasCopiedModificationTime reports whether the file was created after its last modification. That reveals a copy without a stamp.
func HasCopiedModificationTime(path string) bool {
	_, birthTime := inode.ReadIdentity(path)
	info, err := os.Stat(path)
	return err == nil && time.Unix(0, birthTime).Sub(info.ModTime()) > maxStampDelay
}

// writeStamped repeats a write that was delayed once, since that would look like a restore.
func writeStamped(file disk.File, fileID uint64, content []byte) (err error) {
	for range 2 {
		now, order := time.Now(), binary.LittleEndian
		stamped := order.AppendUint64(order.AppendUint64(content, fileID), uint64(now.UnixNano()))
		if _, err = file.WriteAt(order.AppendUint64(stamped, xxh3.Hash(stamped)), 0); err != nil || time.Since(now) < maxStampDelay {
			break
		}
	}
	return err
}

func hasValidStamp(data []byte) bool {
	return len(data) >= stampBytes && binary.LittleEndian.Uint64(data[len(data)-8:]) == xxh3.Hash(data[:len(data)-8])
}

// readStamped returns up to contentBytes of the file, and whether a valid stamp after those, or else its times, show that it is a copy.
func (c *Checker) readStamped(path string, contentBytes int) (content []byte, isCopy bool, _ error) {
	data, err := disk.ReadPrefix(c.FileSystem, path, int64(contentBytes+stampBytes))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	content = data[:min(len(data), contentBytes)]
	stamp := data[len(content):]
	if len(stamp) < stampBytes || !hasValidStamp(data) {
		return content, HasCopiedModificationTime(path), nil
	}
	info, err := os.Stat(path)
	isOverwritten := err == nil && info.ModTime().Sub(time.Unix(0, int64(binary.LittleEndian.Uint64(stamp[8:])))) > maxStampDelay
	stampedID := binary.LittleEndian.Uint64(stamp)
	return content, isOverwritten || (readFileID(path)^stampedID)&^preallocationFlag != 0 || hasLostPreallocation(path, stampedID), nil
}
