package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/storage/disk"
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

// The origin file is isCopy[1] segmentNumber[8] segmentFileID[8] checksum[4], and a stamp. Each new segment rewrites it.
// An incremental restore may replace only that segment.
const (
	originFileName = "origin"
	originBytes    = 21
)

// readFileID returns zero for a file that is not in the operating system's file system.
func readFileID(path string) uint64 {
	number, birthTime := readInode(path)
	return number + uint64(birthTime)
}

// hasCopiedModificationTime reports whether the file was created after its last modification. That reveals a copy without a stamp.
func hasCopiedModificationTime(path string) bool {
	_, birthTime := readInode(path)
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
func (l *Log) readStamped(path string, contentBytes int) (content []byte, isCopy bool, _ error) {
	data, err := disk.ReadPrefix(l.fileSystem, path, int64(contentBytes+stampBytes))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	content = data[:min(len(data), contentBytes)]
	stamp := data[len(content):]
	if len(stamp) < stampBytes || !hasValidStamp(data) {
		return content, hasCopiedModificationTime(path), nil
	}
	info, err := os.Stat(path)
	isOverwritten := err == nil && info.ModTime().Sub(time.Unix(0, int64(binary.LittleEndian.Uint64(stamp[8:])))) > maxStampDelay
	stampedID := binary.LittleEndian.Uint64(stamp)
	return content, isOverwritten || (readFileID(path)^stampedID)&^preallocationFlag != 0 || hasLostPreallocation(path, stampedID), nil
}

// IsCopy reports whether the directory was copied or restored since the recovering ranges were last written, and no counter showed it to be current.
func (l *Log) IsCopy() bool { return l.isCopy }

// describeNewestSegment returns its number and its file ID, or zeros.
func (l *Log) describeNewestSegment() (number, fileID uint64) {
	if len(l.segments) == 0 {
		return 0, 0
	}
	number = l.segments[len(l.segments)-1].number
	return number, readFileID(l.getSegmentPath(number))
}

// checkOrigin requires that verdict is still that of the previous start. It reports whether the directory was copied since then.
func (l *Log) checkOrigin(isCounterMatching bool) (isNewCopy bool, _ error) {
	content, isCopy, err := l.readStamped(filepath.Join(l.directory, originFileName), originBytes)
	isSegmentReplaced, wasCopy := l.isCopy, false // By its times, which a clock step also explains.
	if len(content) == originBytes && hasValidChecksum(content) {
		if number, fileID := l.describeNewestSegment(); binary.LittleEndian.Uint64(content[1:]) == number {
			isSegmentReplaced = binary.LittleEndian.Uint64(content[9:]) != fileID
		}
		wasCopy = l.verdict != Intact && content[0] == 1
	}
	isNewCopy = isCopy || isSegmentReplaced || l.hasCopiedStampFile(l.getStampDirectory())
	l.isCopy = wasCopy || (l.isCopy || isNewCopy) && !isCounterMatching
	return isNewCopy, err
}

func (l *Log) writeOrigin() error {
	path := filepath.Join(l.directory, originFileName)
	file, err := l.fileSystem.OpenFile(path, os.O_CREATE)
	if err != nil {
		return err
	}
	number, fileID := l.describeNewestSegment()
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{byte(wire.EncodeBool(l.isCopy))}, number), fileID)
	return errors.Join(writeStamped(file, readFileID(path)^readPreallocationFlag(path), appendChecksum(content)), file.Sync(), file.Close())
}
