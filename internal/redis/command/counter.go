package command

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/storage"
)

func addIntegers(left, right int64) (sum int64, hasOverflowed bool) {
	sum = left + right
	return sum, (sum < left) != (right < 0)
}

func parseCounter(record storage.Record) (int64, error) {
	if !record.Exists {
		return 0, nil
	}
	return ParseInteger(record.Value)
}

func newIncrementParser(sign int64) func(*operation) error {
	return func(o *operation) (err error) {
		amount := int64(1)
		if len(o.arguments) == 3 {
			if amount, err = ParseInteger(o.arguments[2]); err != nil {
				return err
			}
		}
		if sign < 0 && amount == math.MinInt64 {
			return Error("ERR decrement would overflow")
		}
		o.increment = sign * amount
		return nil
	}
}

func evaluateIncrement(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	current, err := parseCounter(record)
	if err != nil {
		return err
	}
	sum, hasOverflowed := addIntegers(current, o.increment)
	if hasOverflowed {
		return errOverflow
	}
	e.setValue(o.keyIndexes[0], strconv.AppendInt(nil, sum, 10), record.ExpiresAt)
	e.reply = AppendInteger(e.reply, sum)
	return nil
}

// parseBoundedIncrement parses INCREX, in which each option may occur once.
func parseBoundedIncrement(o *operation) error {
	o.increment, o.lowerBound, o.upperBound = 1, math.MinInt64, math.MaxInt64
	o.expiry.kind = expiryKeep
	integers := map[string]*int64{"BYINT": &o.increment, "LBOUND": &o.lowerBound, "UBOUND": &o.upperBound}
	for rest := o.arguments[2:]; len(rest) > 0; rest = rest[1:] {
		option := NormalizeOption(rest[0])
		unit, isExpiry := unitsByName[option]
		var err error
		switch {
		case option == "SATURATE" && !o.isSaturating:
			o.isSaturating = true
		case option == "ENX" && !o.expiryConditions.ifNone:
			o.expiryConditions.ifNone = true
		case option == "PERSIST" && o.expiry.kind == expiryKeep:
			o.expiry.kind = expiryClear
		case option == "BYFLOAT":
			err = Error("ERR BYFLOAT is not supported: counters are 64-bit integers")
		case isExpiry && len(rest) > 1 && o.expiry.kind == expiryKeep:
			rest = rest[1:]
			err = o.parsePositiveExpiry(unit, rest[0])
		case integers[option] != nil && len(rest) > 1:
			rest = rest[1:]
			if *integers[option], err = ParseInteger(rest[0]); err != nil {
				err = fmt.Errorf("ERR %s is not an integer or out of range", strings.Replace(option, "BYINT", "Increment", 1))
			}
			delete(integers, option)
		default:
			err = ErrSyntax
		}
		if err != nil {
			return err
		}
	}
	if o.expiryConditions.ifNone && o.expiry.kind == expiryClear {
		return ErrSyntax
	}
	if o.lowerBound > o.upperBound {
		return Error("ERR LBOUND can't be greater than UBOUND")
	}
	if o.expiryConditions.ifNone && o.expiry.kind == expiryKeep {
		return Error("ERR ENX flag requires an expiration")
	}
	return nil
}

func evaluateBoundedIncrement(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	expiresAt, err := e.computeExpiresAt(o, record)
	if err != nil {
		return err
	}
	if !o.expiryConditions.allowsChange(record.ExpiresAt, expiresAt) {
		expiresAt = record.ExpiresAt
	}
	current, err := parseCounter(record)
	if err != nil {
		return err
	}
	sum, hasOverflowed := addIntegers(current, o.increment)
	if hasOverflowed {
		sum = math.MaxInt64
		if o.increment < 0 {
			sum = math.MinInt64
		}
	}
	result := min(max(sum, o.lowerBound), o.upperBound)
	switch {
	case (hasOverflowed || result != sum) && !o.isSaturating:
		result = current
	case (result-current < 0) != (result < current):
		return Error("ERR applied increment would overflow")
	default:
		e.setValue(o.keyIndexes[0], strconv.AppendInt(nil, result, 10), expiresAt)
	}
	e.reply = AppendInteger(AppendInteger(AppendArrayHeader(e.reply, 2), result), result-current)
	return nil
}
