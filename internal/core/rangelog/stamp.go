package rangelog

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// From cluster version 7, flags may follow the writes of a command entry, and then the fields that they name, in this order.
const (
	hasStampFlag = 1 << iota
	hasUserFlag
	hasRelativeExpirationFlag // It names no field.
	hasRenewedExpirationFlag
	hasPassedExpirationsFlag
	isStampInexactFlag // It names no field.
	hasHistoryFlag
	hasOverwrittenExpirationsFlag // Its field precedes the history. Releases before cluster version 10 ignore it.
)

// typicalStampSize is the capacity that EncodeCommand leaves for AppendStamp, beyond what its own estimate leaves.
const typicalStampSize = 16

// AppendStamp completes the data of a command entry. stamp is zero if the entry's timestamp is its visibility time, so a
// scheduled entry without a user does not grow.
func AppendStamp(data []byte, stamp Schedule, isInexact bool, user string, effects ExpirationEffects, history *WriteHistory) []byte {
	flags := hasStampFlag*wire.EncodeBool(stamp != Schedule{}) | hasUserFlag*wire.EncodeBool(user != "") | effects.getFlags() |
		isStampInexactFlag*wire.EncodeBool(isInexact) | hasHistoryFlag*wire.EncodeBool(history.ReservedCount > 0)
	if flags != 0 {
		data = binary.AppendUvarint(data, flags)
	}
	if flags&hasStampFlag != 0 {
		data = AppendSchedule(data, stamp)
	}
	if flags&hasUserFlag != 0 {
		data = wire.AppendBytes(data, []byte(user))
	}
	if data = effects.appendFields(data); flags&hasHistoryFlag != 0 {
		data = history.appendTo(data)
	}
	return data
}

func (e *Entry) readStamp(reader *wire.Reader) {
	if !reader.HasMore() {
		return
	}
	flags := reader.ReadUvarint()
	if flags&hasStampFlag != 0 {
		e.Stamp = ReadSchedule(reader)
	}
	if flags&hasUserFlag != 0 {
		e.userOffset = uint32(len(e.Data) - reader.GetRemainingSize())
		reader.ReadBytes()
	}
	e.ExpirationEffects, e.IsStampInexact = readExpirationEffects(reader, flags, len(e.Writes)), flags&isStampInexactFlag != 0
	if flags&hasHistoryFlag != 0 {
		e.historyOffset = uint32(len(e.Data) - reader.GetRemainingSize())
	}
}

// GetTime returns the leader's timestamp in Unix nanoseconds. It is zero for an entry without writes, and for an
// unscheduled entry of cluster version 6.
func (e *Entry) GetTime() int64 { return max(e.VisibleAt, e.Stamp.VisibleAt) }

// GetUser returns the name of the user who sent the command, which may be empty.
func (e *Entry) GetUser() []byte {
	if e.userOffset == 0 {
		return nil
	}
	reader := wire.NewReader(e.Data[e.userOffset:])
	return reader.ReadBytes()
}
