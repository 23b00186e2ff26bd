package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/glob"
	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// MaxPatternSize bounds the cost of matching, which is the product of the pattern and key sizes.
	MaxPatternSize = 1024
	// maxMatchCost bounds that product for all names of a hash. One unit of it takes matchWork.
	maxMatchCost, matchWork = 32 << 20, 8
	// matchWorkPerStep converts the work of a match that backtracks throughout to the steps of a script.
	matchWorkPerStep = 32
)

// fieldParts selects what a reply has of each field.
type fieldParts struct{ hasName, hasValue bool }

var namesOnly, valuesOnly, namesAndValues = fieldParts{hasName: true}, fieldParts{hasValue: true}, fieldParts{true, true}

func (p fieldParts) countElements(fieldCount int) int {
	if p == namesAndValues {
		return 2 * fieldCount
	}
	return fieldCount
}

func (p fieldParts) appendField(reply []byte, hash hashvalue.Hash, index int) []byte {
	name, value := hash.GetField(index)
	if p.hasName {
		reply = AppendBulk(reply, name)
	}
	if p.hasValue {
		reply = AppendBulk(reply, value)
	}
	return reply
}

func (p fieldParts) measureFields(hash hashvalue.Hash, indexes []int) (size int) {
	for _, index := range indexes {
		name, value := hash.GetField(index)
		if p.hasName {
			size += len(name)
		}
		if p.hasValue {
			size += len(value)
		}
	}
	return size
}

func appendFieldValue(reply []byte, protocolVersion int, hash hashvalue.Hash, name []byte) []byte {
	if value, isFound := hash.FindValue(name); isFound {
		return AppendBulk(reply, value)
	}
	return AppendNull(reply, protocolVersion)
}

// replaceLargeReply replaces the reply from offset start on by an error.
func replaceLargeReply(reply []byte, start int) []byte {
	return AppendError(reply[:start], protocol.NewLimitError("reply size", len(reply)-start, MaxReplySize))
}

func readFieldValue(reply []byte, protocolVersion int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	return appendFieldValue(reply, protocolVersion, records[0].Value, arguments[2])
}

func measureFieldValues(hash hashvalue.Hash, names [][]byte) (size int) {
	for _, name := range names {
		value, _ := hash.FindValue(name)
		size += len(value)
	}
	return size
}

func readFieldValues(reply []byte, protocolVersion int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	hash, names, size := hashvalue.Hash(records[0].Value), arguments[2:], 0
	if len(hash)*len(names) > MaxValueSize { // A small reply is not worth a second lookup of each name.
		size = measureFieldValues(hash, names)
	}
	reply, isWithinLimit := beginValueArray(reply, len(names), size)
	for index := 0; isWithinLimit && index < len(names); index++ {
		reply = appendFieldValue(reply, protocolVersion, hash, names[index])
	}
	return reply
}

func readFieldExistence(reply []byte, _ int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	_, isFound := hashvalue.Hash(records[0].Value).FindValue(arguments[2])
	return appendBoolean(reply, isFound)
}

func readFieldLength(reply []byte, _ int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	value, _ := hashvalue.Hash(records[0].Value).FindValue(arguments[2])
	return AppendInteger(reply, int64(len(value)))
}

func readFieldCount(reply []byte, _ int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	return AppendInteger(reply, int64(hashvalue.Hash(records[0].Value).CountFields()))
}

func (p fieldParts) readAllFields(reply []byte, protocolVersion int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	hash := hashvalue.Hash(records[0].Value)
	if p == namesAndValues {
		reply = AppendMapHeader(reply, protocolVersion, hash.CountFields())
	} else {
		reply = AppendArrayHeader(reply, hash.CountFields())
	}
	for index := range hash.CountFields() {
		reply = p.appendField(reply, hash, index)
	}
	return reply
}

// parseRandomFieldOptions parses "count [WITHVALUES]". A negative count allows repeats.
func parseRandomFieldOptions(options [][]byte) (count int64, parts fieldParts, err error) {
	switch count, err = ParseInteger(options[0]); {
	case err != nil:
	case len(options) > 2 || len(options) == 2 && NormalizeOption(options[1]) != "WITHVALUES":
		err = ErrSyntax
	case count < -hashvalue.MaxFieldCount:
		err = fmt.Errorf("ERR value is out of range, count must be at least %d", -hashvalue.MaxFieldCount)
	}
	return count, fieldParts{true, len(options) == 2}, err
}

func parseRandomFields(o *operation) error {
	if len(o.arguments) == 2 {
		return nil
	}
	count, _, err := parseRandomFieldOptions(o.arguments[2:])
	o.distinctFieldCount = int32(min(max(count, 0), hashvalue.MaxFieldCount))
	return err
}

// readRandomFields differs between evaluations, which is safe because only one of them is logged or sent.
func readRandomFields(reply []byte, protocolVersion int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	hash := hashvalue.Hash(records[0].Value)
	fieldCount := hash.CountFields()
	if len(arguments) == 2 && fieldCount == 0 {
		return AppendNull(reply, protocolVersion)
	} else if len(arguments) == 2 {
		return namesOnly.appendField(reply, hash, rand.IntN(fieldCount))
	}
	count, parts, err := parseRandomFieldOptions(arguments[2:])
	if err != nil {
		return AppendError(reply, err)
	}
	indexes := drawIndexes(fieldCount, int(min(count, int64(fieldCount))))
	hasPairs, elementCount := parts.hasValue && protocolVersion == 3, len(indexes)
	if !hasPairs {
		elementCount = parts.countElements(len(indexes))
	}
	reply, isWithinLimit := beginValueArray(reply, elementCount, parts.measureFields(hash, indexes))
	for ; isWithinLimit && len(indexes) > 0; indexes = indexes[1:] {
		if hasPairs {
			reply = AppendArrayHeader(reply, 2)
		}
		reply = parts.appendField(reply, hash, indexes[0])
	}
	return reply
}

// drawIndexes returns count distinct indexes below end, or -count independent ones. Its cost does not depend on end.
func drawIndexes(end, count int) (indexes []int) {
	for end > 0 && len(indexes) < -count {
		indexes = append(indexes, rand.IntN(end))
	}
	shifts := map[int]int{} // A Fisher-Yates shuffle of the array that has i+shifts[i] at each index i.
	for first := range count {
		drawn := first + rand.IntN(end-first)
		indexes = append(indexes, drawn+shifts[drawn])
		shifts[drawn] = first + shifts[first] - drawn
	}
	return indexes
}

// ParseCursor parses the cursor of SCAN or HSCAN.
func ParseCursor(text []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, ErrInvalidCursor
	}
	return cursor, nil
}

// parseFieldScanOptions returns a nil pattern if every name matches.
func parseFieldScanOptions(options [][]byte) (pattern []byte, parts fieldParts, err error) {
	for parts = namesAndValues; len(options) > 0 && err == nil; options = options[1:] {
		switch option := NormalizeOption(options[0]); {
		case option == "NOVALUES":
			parts = namesOnly
		case option == "MATCH" && len(options) > 1:
			if pattern, options = append([]byte{}, options[1]...), options[1:]; len(pattern) > MaxPatternSize {
				err = protocol.NewLimitError("pattern size", len(pattern), MaxPatternSize)
			}
		case option == "COUNT" && len(options) > 1:
			var count int64
			options = options[1:]
			if count, err = ParseInteger(options[0]); err == nil && count < 1 {
				err = ErrSyntax
			}
		default:
			err = ErrSyntax
		}
	}
	return pattern, parts, err
}

// parseFieldScan accepts invalid options, which Valkey ignores for an absent key.
func parseFieldScan(o *operation) error {
	if pattern, _, err := parseFieldScanOptions(o.arguments[3:]); err == nil {
		o.pattern = pattern
	}
	_, err := ParseCursor(o.arguments[2])
	return err
}

// estimateMatchWork returns an upper bound of the work of matching the operation's pattern against the field names of record.
// A match repeats only the part of the pattern from its first '*' on, at most once for each byte of a name.
func (o *operation) estimateMatchWork(record *storage.Record) int {
	if o.pattern == nil || record.Encoding != storage.PlainHash {
		return 0
	}
	hash, repeatedSize, cost := hashvalue.Hash(record.Value), 0, 0
	if starIndex := bytes.IndexByte(o.pattern, '*'); starIndex >= 0 {
		repeatedSize = len(o.pattern) - starIndex
	}
	for index := range hash.CountFields() {
		name, _ := hash.GetField(index)
		cost += 1 + len(o.pattern) + repeatedSize*len(name)
	}
	return matchWork * min(cost, maxMatchCost)
}

// readFieldScan returns all fields in one page, as Valkey does for a small hash.
func readFieldScan(reply []byte, _ int, arguments [][]byte, records []storage.Record, _ clock.Interval) []byte {
	if _, err := ParseCursor(arguments[2]); err != nil {
		return AppendError(reply, err)
	}
	pattern, parts, err := parseFieldScanOptions(arguments[3:])
	if err != nil && records[0].Exists {
		return AppendError(reply, err)
	}
	hash, cost := hashvalue.Hash(records[0].Value), 0
	var indexes []int
	for index := range hash.CountFields() {
		name, _ := hash.GetField(index)
		if cost += len(pattern) * len(name); cost > maxMatchCost {
			return AppendError(reply, protocol.NewLimitError("product of the sizes of the pattern and the field names", cost, maxMatchCost))
		}
		if pattern == nil || MatchScanPattern(pattern, name) {
			indexes = append(indexes, index)
		}
	}
	reply = AppendArrayHeader(AppendBulk(AppendArrayHeader(reply, 2), "0"), parts.countElements(len(indexes)))
	for _, index := range indexes {
		reply = parts.appendField(reply, hash, index)
	}
	return reply
}

// MatchScanPattern implements the option MATCH. An empty name matches as in Redis.
func MatchScanPattern(pattern, name []byte) bool {
	return glob.MatchSigned(pattern, name) && (len(name) > 0 || len(pattern) <= 1)
}
