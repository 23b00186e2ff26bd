package command

import (
	"cmp"
	"fmt"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

func parseSubstringOffsets(arguments [][]byte) (start, last int64, _ error) {
	start, startErr := ParseInteger(arguments[2])
	last, lastErr := ParseInteger(arguments[3])
	return start, last, cmp.Or(startErr, lastErr)
}

func parseSubstring(o *operation) error {
	_, _, err := parseSubstringOffsets(o.arguments)
	return err
}

func readSubstring(reply []byte, _ int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	start, last, err := parseSubstringOffsets(arguments)
	if err != nil {
		return AppendError(reply, err)
	}
	return AppendBulk(reply, getSubstring(records[0].Value, start, last))
}

// getSubstring counts negative offsets from the end of value.
func getSubstring(value []byte, start, last int64) []byte {
	if start < 0 && start > last {
		return nil
	}
	size := int64(len(value))
	resolveOffset := func(offset int64) int64 {
		if offset < 0 {
			return max(size+offset, 0)
		}
		return offset
	}
	end := min(resolveOffset(last), size-1) + 1
	return value[min(resolveOffset(start), end):end]
}

func evaluateAppend(e *evaluation, o *operation) error {
	return e.writeSubstring(o, int64(len(e.getRecord(o).Value)), o.arguments[2])
}

func parseSetRange(o *operation) (err error) {
	if o.offset, err = ParseInteger(o.arguments[2]); o.offset < 0 {
		return Error("ERR offset is out of range")
	}
	return err
}

func evaluateSetRange(e *evaluation, o *operation) error {
	if len(o.arguments[3]) > 0 {
		return e.writeSubstring(o, o.offset, o.arguments[3])
	}
	e.reply = AppendInteger(e.reply, int64(len(e.getRecord(o).Value)))
	return nil
}

// sumWriteOffsets returns the sum over the keys of the highest offset at which SETRANGE writes. An entry has the whole value.
func (r *Request) sumWriteOffsets() (sum int) {
	var maxOffsets []int
	for index := range r.operations {
		if o := &r.operations[index]; o.offset > 0 && o.offset < MaxValueSize {
			if maxOffsets == nil {
				maxOffsets = make([]int, len(r.Keys))
			}
			increase := max(int(o.offset)-maxOffsets[o.keyIndexes[0]], 0)
			sum, maxOffsets[o.keyIndexes[0]] = sum+increase, maxOffsets[o.keyIndexes[0]]+increase
		}
	}
	return min(sum, MaxRequestSize)
}

// writeSubstring pads the value with zero bytes up to offset.
func (e *evaluation) writeSubstring(o *operation, offset int64, substring []byte) error {
	if offset > int64(MaxValueSize-len(substring)) {
		return fmt.Errorf("ERR string exceeds maximum allowed size of %d bytes", MaxValueSize)
	}
	record := e.getRecord(o)
	value := make([]byte, max(len(record.Value), int(offset)+len(substring)))
	copy(value, record.Value)
	copy(value[offset:], substring)
	e.work += len(value)
	e.setValue(o.keyIndexes[0], value, record.ExpiresAt)
	e.reply = AppendInteger(e.reply, int64(len(value)))
	return nil
}
