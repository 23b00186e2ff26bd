package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
)

// The sync mark is batchNumber[8] checksum[4]: a batch that was durable before the mark was written. It tells a damaged
// or missing end of the log from a torn write. Only a sole voter writes it, since any other gets that end from its peers.
const (
	syncMarkFileName = "synced"
	syncMarkBytes    = 12
)

func (l *Log) getSyncMarkPath() string { return filepath.Join(l.directory, syncMarkFileName) }

func (l *Log) needsSyncMark(updates []storage.LogUpdate) bool {
	return slices.ContainsFunc(updates, func(update storage.LogUpdate) bool {
		state := l.ranges[update.Range]
		return len(update.Entries) > 0 && state != nil && len(state.Base.Voters) == 1
	})
}

func (l *Log) writeSyncMark() (err error) {
	if l.syncMarkFile == nil {
		if l.syncMarkFile, err = l.fileSystem.OpenFile(l.getSyncMarkPath(), os.O_CREATE); err != nil {
			return err
		}
		if err := l.fileSystem.SyncDirectory(l.directory); err != nil {
			return err
		}
	}
	if _, err := l.syncMarkFile.WriteAt(appendChecksum(binary.LittleEndian.AppendUint64(nil, l.batchNumber)), 0); err != nil {
		return err
	}
	return l.syncMarkFile.SyncData()
}

// checkSyncMark ignores an invalid mark, whose write a power loss may have torn.
func (l *Log) checkSyncMark() error {
	mark, err := disk.ReadPrefix(l.fileSystem, l.getSyncMarkPath(), syncMarkBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(mark) < syncMarkBytes || !hasValidChecksum(mark) || binary.LittleEndian.Uint64(mark) <= l.batchNumber {
		return nil
	}
	end := "no segment exists"
	if len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		end = fmt.Sprintf("%s at offset %d: the log ends with batch %d", l.getSegmentPath(last.number), last.byteCount, l.batchNumber)
	}
	return fmt.Errorf("%w: %s, but batch %d was acknowledged (deleting %s accepts the loss)",
		storage.ErrCorrupt, end, binary.LittleEndian.Uint64(mark), l.getSyncMarkPath())
}
