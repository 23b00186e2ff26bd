package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"leasekv/internal/storage/disk"
	"leasekv/internal/wire"
)

// A stamp is inode[8] writeTime[8] checksum[4] at the end of a file. It tells the file from a copy: no tool can choose
// the inode or the change time of the file that it restores. A snapshot of a whole file system keeps both.
const (
	stampBytes = 20
	// maxStampDelay bounds the time from a stamp's writeTime to the end of its write.
	maxStampDelay = 100 * time.Millisecond
)

// The origin file is isCopy[1] and a stamp. Each start rewrites it.
const originFileName = "origin"

// readInode returns zeros for a file that is not in the operating system's file system.
func readInode(path string) (number uint64, changeTime int64) {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0, 0
	}
	return status.Ino, status.Ctim.Nano()
}

// writeStamped repeats a write that was delayed once, since that would look like a restore.
func writeStamped(file disk.File, inode uint64, content []byte) (err error) {
	for range 2 {
		now, order := time.Now(), binary.LittleEndian
		stamp := appendChecksum(order.AppendUint64(order.AppendUint64(make([]byte, 0, stampBytes), inode), uint64(now.UnixNano())))
		if _, err = file.WriteAt(append(content, stamp...), 0); err != nil || time.Since(now) < maxStampDelay {
			break
		}
	}
	return err
}

// readStamped returns up to contentBytes of the file, and whether a valid stamp after those shows that it is a copy.
func (l *Log) readStamped(path string, contentBytes int) (content []byte, isCopy bool, _ error) {
	data, err := disk.ReadPrefix(l.fileSystem, path, int64(contentBytes+stampBytes))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	content = data[:min(len(data), contentBytes)]
	stamp := data[len(content):]
	if len(stamp) < stampBytes || !hasValidChecksum(stamp) {
		return content, false, nil
	}
	inode, changeTime := readInode(path)
	delay := time.Duration(changeTime - int64(binary.LittleEndian.Uint64(stamp[8:])))
	return content, inode != binary.LittleEndian.Uint64(stamp) || delay > maxStampDelay, nil
}

// IsCopy reports whether the directory was copied or restored since the recovering ranges were last written.
func (l *Log) IsCopy() bool { return l.isCopy }

// checkOrigin requires that verdict is still that of the previous start.
func (l *Log) checkOrigin() error {
	content, isCopy, err := l.readStamped(filepath.Join(l.directory, originFileName), 1)
	l.isCopy = isCopy || l.verdict != Intact && len(content) == 1 && content[0] == 1
	return err
}

func (l *Log) writeOrigin() error {
	path := filepath.Join(l.directory, originFileName)
	file, err := l.fileSystem.OpenFile(path, os.O_CREATE)
	if err != nil {
		return err
	}
	inode, _ := readInode(path)
	return errors.Join(writeStamped(file, inode, []byte{byte(wire.EncodeBool(l.isCopy))}), file.Sync(), file.Close())
}
