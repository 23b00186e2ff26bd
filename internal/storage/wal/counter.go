package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"leasekv/internal/storage/disk"
	"leasekv/internal/storage/logstate"
)

// Verdict states whether the disk provably holds everything that the log acknowledged (rule R6).
// A higher value is stronger evidence of loss.
type Verdict uint8

const (
	// Intact means that the disk holds every acknowledged batch.
	Intact Verdict = iota
	// CounterMissing means that there is no evidence either way, as after a reboot.
	CounterMissing
	// Empty means that the directory held no log.
	Empty
	// RolledBack means that the counter is ahead of the disk, or belongs to another store.
	RolledBack
)

// String returns the verdict in lower case.
func (v Verdict) String() string {
	return [...]string{"intact", "counter missing", "empty", "rolled back"}[v]
}

// The counter file is counterVersion[4] storeID[8] batchNumber[8] checksum[4]. It is never synced: it has to survive
// only the death of the process, and must not survive a reboot.
const (
	counterFileName = "wal-counter"
	counterBytes    = 24
	counterVersion  = 1
)

// GetVerdict returns the verdict at the time of opening. A verdict other than Intact persists across restarts while
// any range is recovering or the log has no range, and only a higher one replaces it.
func (l *Log) GetVerdict() Verdict { return l.openVerdict }

// IsIntact implements storage.Log.
func (l *Log) IsIntact() bool { return l.isIntact }

// GetStoreID implements storage.Log.
func (l *Log) GetStoreID() uint64 { return l.storeID }

// checkCounter opens the counter and compares it with the replayed log. Unless that proves the disk intact, it takes
// a new store ID and marks every range; the caller makes both durable before it writes the counter.
func (l *Log) checkCounter(runtimeDirectory string) (err error) {
	if err := disk.CreateDirectory(l.fileSystem, runtimeDirectory, disk.PrivateDirectoryMode); err != nil {
		return err
	}
	l.counterFile, err = l.fileSystem.OpenFile(filepath.Join(runtimeDirectory, counterFileName), os.O_CREATE)
	if err != nil {
		return err
	}
	counter := make([]byte, counterBytes)
	if _, err := l.counterFile.ReadAt(counter, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	verdict := Intact
	switch {
	case len(l.segments) == 0:
		verdict = Empty
	case !hasValidChecksum(counter) || binary.LittleEndian.Uint32(counter) != counterVersion:
		verdict = CounterMissing
	case binary.LittleEndian.Uint64(counter[4:]) != l.storeID || binary.LittleEndian.Uint64(counter[12:]) > l.batchNumber:
		verdict = RolledBack
	}
	l.expireVerdict()
	l.verdict = max(l.verdict, verdict)
	l.openVerdict, l.isIntact = l.verdict, verdict == Intact
	if !l.isIntact {
		l.storeID = logstate.GenerateStoreID()
		l.ranges.MarkRecovering()
	}
	return nil
}

// expireVerdict resets the stored verdict once the log has ranges and none is recovering.
func (l *Log) expireVerdict() {
	for _, state := range l.ranges {
		if state.IsRecovering {
			return
		}
	}
	if len(l.ranges) > 0 {
		l.verdict = Intact
	}
}

// writeCounter records that every batch up to batchNumber is durable.
func (l *Log) writeCounter() error {
	counter := binary.LittleEndian.AppendUint32(make([]byte, 0, counterBytes), counterVersion)
	counter = binary.LittleEndian.AppendUint64(counter, l.storeID)
	counter = binary.LittleEndian.AppendUint64(counter, l.batchNumber)
	if _, err := l.counterFile.WriteAt(appendChecksum(counter), 0); err != nil {
		return fmt.Errorf("write the intact-disk counter: %w", err)
	}
	return nil
}
