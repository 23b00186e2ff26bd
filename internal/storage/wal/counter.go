package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/wal/restorecheck"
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
	// RolledBack means that the counter is ahead of the disk, or belongs to another store, or that Options.IsRestored was set.
	RolledBack
)

// String returns the verdict in lower case.
func (v Verdict) String() string {
	return [...]string{"intact", "counter missing", "empty", "rolled back"}[v]
}

// The counter file is formatVersion[4] storeID[8] batchNumber[8] bootID[8] owner[36] checksum[4], and a stamp. Format 1 lacks bootID
// and owner. The file is never synced, so it is up to date only until the next boot.
const (
	counterFileName     = "wal-counter"
	format1CounterBytes = 24
	counterBytes        = format1CounterBytes + 8 + storage.OwnerBytes
)

// counter is the content of the counter file. It is zero if the file is missing or invalid.
type counter struct {
	version                      uint32
	storeID, batchNumber, bootID uint64
	owner                        storage.Owner
}

// getBootID returns a hash of the kernel's boot ID. Without one, each process counts as a new boot.
var getBootID = sync.OnceValue(func() uint64 {
	bootID, err := readBootID()
	if err != nil || len(bootID) == 0 {
		slog.Warn("the kernel's boot ID is unavailable, so every restart is treated as a reboot", "error", err)
		return rand.Uint64()
	}
	return xxh3.Hash(bootID)
})

func (l *Log) readCounter() (counter, error) {
	data, err := disk.ReadPrefix(l.fileSystem, l.counterPath, counterBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return counter{}, nil
	}
	return decodeCounter(data), err
}

func decodeCounter(data []byte) counter {
	if len(data) < format1CounterBytes || !hasValidChecksum(data) {
		return counter{}
	}
	order := binary.LittleEndian
	decoded := counter{version: order.Uint32(data), storeID: order.Uint64(data[4:]), batchNumber: order.Uint64(data[12:])}
	if decoded.version == formatVersion && len(data) == counterBytes {
		decoded.bootID, decoded.owner = order.Uint64(data[20:]), storage.DecodeOwner(data[28:])
	} else if decoded.version != 1 {
		return counter{}
	}
	return decoded
}

// GetVerdict returns the verdict at the time of opening. A verdict other than Intact persists across restarts while
// any range is recovering or the log has no range, and only a higher one replaces it.
func (l *Log) GetVerdict() Verdict { return l.openVerdict }

// IsCopy reports whether the directory was copied or restored since the recovering ranges were last written, and no counter showed it to be current.
func (l *Log) IsCopy() bool { return l.isCopy }

func (l *Log) getOrigin() restorecheck.Origin {
	origin := restorecheck.Origin{IsCopy: l.isCopy}
	if len(l.segments) > 0 {
		number := l.segments[len(l.segments)-1].number
		origin.NewestSegment = restorecheck.Segment{Number: number, Path: l.getSegmentPath(number)}
	}
	return origin
}

func generateID() uint64 { return max(rand.Uint64(), 1) }

// checkCounter opens the counter and compares it with the replayed log. Unless that proves the disk intact, it takes
// a new store ID and marks every range; the caller makes both durable before it writes the counter.
func (l *Log) checkCounter() error {
	stored, err := l.readCounter()
	if err != nil {
		return err
	}
	if err := disk.CreateDirectory(l.fileSystem, filepath.Dir(l.counterPath), disk.PrivateDirectoryMode); err != nil {
		return err
	}
	evidence, err := l.restoreChecker.ClassifyDirectory(restorecheck.LogState{
		NewestSegment: l.getOrigin().NewestSegment, MayBeCopy: l.isCopy, HasCurrentBootID: stored.bootID == l.bootID,
	})
	if err != nil {
		return err
	}
	if evidence.IsCounterCopied {
		stored.bootID = 0
	}
	verdict, flags := Intact, os.O_CREATE
	switch {
	case len(l.segments) == 0:
		verdict, flags = Empty, os.O_CREATE|os.O_TRUNC // The counter may have another owner.
	case l.isRestored:
		verdict = RolledBack
	case stored.version == 0:
		verdict = CounterMissing
	case stored.storeID == l.storeID && stored.batchNumber > l.batchNumber: // A counter of any boot is a lower bound.
		verdict = RolledBack
	case stored.bootID != l.bootID && !l.isCurrentFormat1Counter(stored):
		verdict = CounterMissing
	case stored.storeID != l.storeID:
		verdict = RolledBack
	}
	if l.counterFile, err = l.restoreChecker.OpenCounter(flags); err != nil {
		return err
	}
	l.expireVerdict()
	l.isCopy = evidence.WasCopy && l.verdict != Intact || evidence.MayBeCopy && verdict != Intact
	if evidence.IsNewCopy {
		verdict = max(verdict, CounterMissing) // The generation of a recovery supersedes the original directory.
	}
	l.wasReplaced = verdict > CounterMissing || evidence.MayBeCopy && verdict != Intact
	l.verdict = max(l.verdict, verdict)
	l.openVerdict = l.verdict
	if verdict != Intact {
		l.storeID = generateID()
		l.ranges.MarkRecovering()
	}
	return nil
}

// WasReplaced reports whether Activate has found the log empty, rolled back or copied. Unlike GetVerdict and IsCopy, it ignores earlier starts.
func (l *Log) WasReplaced() bool { return l.wasReplaced }

// isCurrentFormat1Counter reports whether stored, which has no boot ID in format 1, matches the log and was written in this boot.
func (l *Log) isCurrentFormat1Counter(stored counter) bool {
	if stored.version != 1 || stored.storeID != l.storeID || stored.batchNumber != l.batchNumber {
		return false
	}
	var uptime unix.Timespec
	info, err := os.Stat(l.counterPath)
	return err == nil && unix.ClockGettime(uptimeClock, &uptime) == nil &&
		info.ModTime().Before(time.Now()) && time.Since(info.ModTime()) < time.Duration(uptime.Nano())
}

// expireVerdict resets the stored verdict once the log has ranges and none is recovering.
func (l *Log) expireVerdict() {
	for _, state := range l.ranges {
		if state.IsRecovering && state.HasBase {
			return
		}
	}
	if len(l.ranges) > 0 {
		l.verdict = Intact
	}
}

// writeCounter records that every batch up to batchNumber is durable.
func (l *Log) writeCounter() error {
	data := binary.LittleEndian.AppendUint32(make([]byte, 0, counterBytes), formatVersion)
	for _, field := range [...]uint64{l.storeID, l.batchNumber, l.bootID} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	if err := l.restoreChecker.WriteCounter(l.counterFile, appendChecksum(l.ownership.Owner.AppendTo(data))); err != nil {
		return fmt.Errorf("write the intact-disk counter: %w", err)
	}
	return nil
}
