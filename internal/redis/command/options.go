package command

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/storage"
)

// options holds the parsed arguments of every write command.
type options struct {
	isBlind bool
	// pattern is the option MATCH of HSCAN, or nil.
	pattern []byte
	// validatedFieldCount is an upper bound of the fields that the parser has checked, and distinctFieldCount is a positive count of HRANDFIELD.
	validatedFieldCount, distinctFieldCount int32

	value           []byte
	condition       condition
	comparand       []byte
	returnsOldValue bool
	offset          int64

	expiry           expiry
	expiryConditions expiryConditions

	increment, lowerBound, upperBound int64
	isSaturating                      bool
}

// condition restricts a write to some states of its key.
type condition uint8

const (
	conditionNone condition = iota
	conditionAbsent
	conditionPresent
	conditionEqual
	conditionNotEqual
)

var conditionsByName = map[string]condition{
	"NX": conditionAbsent, "XX": conditionPresent, "IFEQ": conditionEqual, "IFNE": conditionNotEqual,
}

func (c condition) hasComparand() bool { return c == conditionEqual || c == conditionNotEqual }

func (o *options) isConditionMet(record storage.Record) bool {
	switch o.condition {
	case conditionAbsent:
		return !record.Exists
	case conditionPresent:
		return record.Exists
	case conditionEqual:
		return record.Exists && bytes.Equal(record.Value, o.comparand)
	case conditionNotEqual:
		return !record.Exists || !bytes.Equal(record.Value, o.comparand)
	default:
		return true
	}
}

// NormalizeOption returns an option or subcommand name in upper case, truncated for use in an error.
func NormalizeOption(argument []byte) string {
	return strings.ToUpper(string(argument[:min(len(argument), 128)]))
}

// ParseInteger accepts only the canonical decimal form of a signed 64-bit integer, as Redis does.
func ParseInteger(text []byte) (int64, error) {
	var canonical [20]byte
	if len(text) > len(canonical) {
		return 0, ErrNotInteger
	}
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || !bytes.Equal(strconv.AppendInt(canonical[:0], value, 10), text) {
		return 0, ErrNotInteger
	}
	return value, nil
}
