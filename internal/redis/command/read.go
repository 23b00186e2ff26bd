package command

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

func appendValue(reply []byte, protocolVersion int, record *storage.Record) []byte {
	if !record.Exists {
		return AppendNull(reply, protocolVersion)
	}
	return AppendBulk(reply, record.Value)
}

func readValue(reply []byte, protocolVersion int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	return appendValue(reply, protocolVersion, &records[0])
}

// beginValueArray appends the header of an array and allocates its elements, whose values have valueSize bytes in total.
// Above MaxReplySize it appends an error instead.
func beginValueArray(reply []byte, elementCount, valueSize int) (_ []byte, isWithinLimit bool) {
	if valueSize > MaxReplySize {
		return AppendError(reply, protocol.NewLimitError("reply size", valueSize, MaxReplySize)), false
	}
	return AppendArrayHeader(slices.Grow(reply, valueSize+16*elementCount), elementCount), true
}

func readValues(reply []byte, protocolVersion int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	reply, isWithinLimit := beginValueArray(reply, len(records), GetValueSize(records))
	if !isWithinLimit {
		return reply
	}
	for index := range records {
		if records[index].Encoding == storage.PlainString {
			reply = appendValue(reply, protocolVersion, &records[index])
		} else {
			reply = AppendNull(reply, protocolVersion)
		}
	}
	return reply
}

func readExistingCount(reply []byte, _ int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	var count int64
	for index := range records {
		if records[index].Exists {
			count++
		}
	}
	return AppendInteger(reply, count)
}

func readLength(reply []byte, _ int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	return AppendInteger(reply, int64(len(records[0].Value)))
}

func readType(reply []byte, _ int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	switch {
	case !records[0].Exists:
		return AppendStatus(reply, "none")
	case records[0].Encoding == storage.PlainHash:
		return AppendStatus(reply, "hash")
	default:
		return AppendStatus(reply, "string")
	}
}

// checkMemorySubcommand accepts only USAGE, the subcommand that has a key.
func checkMemorySubcommand(arguments [][]byte) error {
	if len(arguments) > 1 && !bytes.EqualFold(arguments[1], []byte("usage")) {
		return fmt.Errorf("ERR unknown subcommand '%.128s' of MEMORY", arguments[1])
	}
	return nil
}

// readMemoryUsage appends the size of the key and the stored value. It is exact, so SAMPLES has no effect.
func readMemoryUsage(reply []byte, protocolVersion int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	for option := range slices.Chunk(arguments[3:], 2) {
		if len(option) < 2 || NormalizeOption(option[0]) != "SAMPLES" {
			return AppendError(reply, ErrSyntax)
		}
		if sampleCount, err := ParseInteger(option[1]); err != nil || sampleCount < 0 {
			return AppendError(reply, cmp.Or(err, error(ErrSyntax)))
		}
	}
	if !records[0].Exists {
		return AppendNull(reply, protocolVersion)
	}
	return AppendInteger(reply, int64(len(arguments[2])+len(records[0].Value)))
}
