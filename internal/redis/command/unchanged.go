package command

import (
	"bytes"
	"fmt"
)

// The replies of "SETIFUNCHANGED key index absent-index expires-at [value]", which gives key a state unless it was written after
// an index of its range's log: index if it exists, and otherwise absent-index. Without a value, the state is that key does not exist.
// HSETIFUNCHANGED is the same command with an encoded hash as its value.
const (
	// UnchangedMaybeDeleted means that the key was deleted after absent-index, or that the range has forgotten a later deletion.
	// The command itself deletes a key that has expired.
	UnchangedMaybeDeleted = -1
	// UnchangedOverwritten means that the key exists and was written after index.
	UnchangedOverwritten = 0
	// UnchangedApplied means that the command has written the key.
	UnchangedApplied = 1
	// UnchangedEqual means that the key already has the state.
	UnchangedEqual = 2
)

const unchangedValueIndex = 5

// ErrNeedsVersion9 answers a request with NeedsVersion9 in a cluster of an earlier version.
const ErrNeedsVersion9 Error = "ERR the command needs cluster version 9; run leasekv upgrade finish"

// ReplyNeedsVersion9 is the encoding of ErrNeedsVersion9.
const ReplyNeedsVersion9 = "-" + string(ErrNeedsVersion9) + "\r\n"

type unchangedArguments struct{ index, absentIndex, expiresAt int64 }

func parseUnchangedArguments(o *operation) (parsed unchangedArguments, err error) {
	var numbers [3]int64
	for index, name := range [...]string{"index", "absent-index", "expires-at"} {
		argument := o.arguments[2+index]
		if index == 0 {
			argument, _, _ = splitFenceIndex(argument)
		}
		if numbers[index], err = ParseInteger(argument); err != nil || numbers[index] < 0 {
			return parsed, fmt.Errorf("ERR %s is %.32q, expected a non-negative integer", name, o.arguments[2+index])
		}
	}
	return unchangedArguments{numbers[0], numbers[1], numbers[2]}, nil
}

func parseSetIfUnchanged(o *operation) error {
	if len(o.arguments) > unchangedValueIndex+1 {
		return NewArityError(o.spec.Name)
	}
	_, err := parseUnchangedArguments(o)
	return err
}

func evaluateSetIfUnchanged(e *evaluation, o *operation) error {
	parsed, _ := parseUnchangedArguments(o) // parseSetIfUnchanged has checked them.
	record, exists := e.getRecord(o), len(o.arguments) > unchangedValueIndex && !e.hasExpired(parsed.expiresAt)
	if e.states[o.keyIndexes[0]].isChanged { // By its expiry, or by an earlier command of the transaction.
		record.Version = e.entryIndex
	}
	result := int64(UnchangedApplied)
	switch {
	case record.Exists == exists && (!exists || record.ExpiresAt == parsed.expiresAt && record.Encoding == o.spec.getEncoding() &&
		bytes.Equal(record.Value, o.arguments[unchangedValueIndex])):
		result = UnchangedEqual
	case record.Exists && record.Version > uint64(parsed.index):
		result = UnchangedOverwritten
	case !record.Exists && record.Version > uint64(parsed.absentIndex):
		result = UnchangedMaybeDeleted
	case exists:
		e.setEncodedValue(o.keyIndexes[0], o.spec.getEncoding(), o.arguments[unchangedValueIndex], parsed.expiresAt)
	default:
		e.deleteKey(o.keyIndexes[0])
	}
	e.reply = AppendInteger(e.reply, result)
	return nil
}
