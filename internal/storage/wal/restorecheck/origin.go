package restorecheck

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// The origin file is isCopy[1] segmentNumber[8] segmentFileID[8] checksum[4], and a stamp. Each new segment rewrites it.
// An incremental restore may replace only that segment.
const (
	originFileName = "origin"
	originBytes    = 21
)

// Segment is the newest segment of a log, or zero if the log has none.
type Segment struct {
	Number uint64
	Path   string
}

// Origin is the content of the origin file.
type Origin struct {
	NewestSegment Segment
	IsCopy        bool // The next start gets it as Classification.WasCopy.
}

func getOriginChecksum(content []byte) uint32 {
	return crc32.Checksum(content[:originBytes-4], crc32.MakeTable(crc32.Castagnoli))
}

// WriteOrigin durably replaces the content of the origin file.
func (c *Checker) WriteOrigin(origin Origin) error {
	path, order := filepath.Join(c.Directory, originFileName), binary.LittleEndian
	file, err := c.FileSystem.OpenFile(path, os.O_CREATE)
	if err != nil {
		return err
	}
	content := order.AppendUint64([]byte{byte(wire.EncodeBool(origin.IsCopy))}, origin.NewestSegment.Number)
	content = order.AppendUint64(content, readFileID(origin.NewestSegment.Path))
	content = order.AppendUint32(content, getOriginChecksum(content))
	return errors.Join(writeStamped(file, readFileID(path)^readPreallocationFlag(path), content), file.Sync(), file.Close())
}

// readOrigin reports whether the origin file or the newest segment was replaced since WriteOrigin, and returns its Origin.IsCopy.
func (c *Checker) readOrigin(log LogState) (isReplaced, wasCopy bool, _ error) {
	content, isCopy, err := c.readStamped(filepath.Join(c.Directory, originFileName), originBytes)
	isSegmentReplaced, order := log.MayBeCopy, binary.LittleEndian
	if len(content) == originBytes && getOriginChecksum(content) == order.Uint32(content[originBytes-4:]) {
		if order.Uint64(content[1:]) == log.NewestSegment.Number {
			isSegmentReplaced = order.Uint64(content[9:]) != readFileID(log.NewestSegment.Path)
		}
		wasCopy = content[0] == 1
	}
	return isCopy || isSegmentReplaced, wasCopy, err
}
