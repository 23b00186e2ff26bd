package command

import (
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

func readValue(reply []byte, protocolVersion int, records []storage.Record, _ clock.Interval) []byte {
	return appendValue(reply, protocolVersion, &records[0])
}

func readValues(reply []byte, protocolVersion int, records []storage.Record, _ clock.Interval) []byte {
	size := GetValueSize(records)
	if size > MaxReplySize {
		return AppendError(reply, protocol.NewLimitError("reply size", size, MaxReplySize))
	}
	reply = AppendArrayHeader(slices.Grow(reply, size+16*len(records)), len(records))
	for index := range records {
		reply = appendValue(reply, protocolVersion, &records[index])
	}
	return reply
}

func readExistingCount(reply []byte, _ int, records []storage.Record, _ clock.Interval) []byte {
	var count int64
	for index := range records {
		if records[index].Exists {
			count++
		}
	}
	return AppendInteger(reply, count)
}

func readLength(reply []byte, _ int, records []storage.Record, _ clock.Interval) []byte {
	return AppendInteger(reply, int64(len(records[0].Value)))
}

func readType(reply []byte, _ int, records []storage.Record, _ clock.Interval) []byte {
	if records[0].Exists {
		return AppendStatus(reply, "string")
	}
	return AppendStatus(reply, "none")
}
