package command

import (
	"fmt"
	"math/big"
	"strconv"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// fieldWork is the work of moving the offset of one field.
const fieldWork = 8

func (e *evaluation) getHash(o *operation) hashvalue.Hash { return e.getRecord(o).Value }

// storeHash keeps the key's expiration time. It deletes a hash without fields.
func (e *evaluation) storeHash(o *operation, hash hashvalue.Hash) {
	if len(hash) == 0 {
		e.deleteKey(o.keyIndexes[0])
	} else {
		e.setEncodedValue(o.keyIndexes[0], storage.PlainHash, hash, e.getRecord(o).ExpiresAt)
	}
}

func (e *evaluation) chargeHashCopy(hash hashvalue.Hash) {
	e.work += len(hash) + fieldWork*hash.CountFields()
}

// setFields takes alternating names and values.
func (e *evaluation) setFields(o *operation, pairs ...[]byte) (addedCount int, _ error) {
	fields := make([]hashvalue.Field, len(pairs)/2)
	for index := range fields {
		fields[index] = hashvalue.Field{Name: pairs[2*index], Value: pairs[2*index+1]}
	}
	previous := e.getHash(o)
	next := previous.SetFields(fields)
	if e.chargeHashCopy(next); len(next) > hashvalue.MaxSize {
		return 0, protocol.NewLimitError("hash size", len(next), hashvalue.MaxSize)
	}
	e.storeHash(o, next)
	return next.CountFields() - previous.CountFields(), nil
}

func (e *evaluation) deleteFields(o *operation, names [][]byte) (deletedCount int) {
	previous := e.getHash(o)
	next := previous.DeleteFields(names)
	if e.chargeHashCopy(next); len(next) < len(previous) {
		e.storeHash(o, next)
	}
	return previous.CountFields() - next.CountFields()
}

func checkFieldPairs(o *operation) error {
	if len(o.arguments)%2 != 0 {
		return NewArityError(o.spec.Name)
	}
	return nil
}

func evaluateFieldSet(e *evaluation, o *operation) error {
	addedCount, err := e.setFields(o, o.arguments[2:]...)
	if err == nil {
		e.reply = AppendInteger(e.reply, int64(addedCount))
	}
	return err
}

func evaluateFieldSetWithStatus(e *evaluation, o *operation) error {
	_, err := e.setFields(o, o.arguments[2:]...)
	if err == nil {
		e.reply = append(e.reply, ReplyOK...)
	}
	return err
}

func evaluateFieldSetIfAbsent(e *evaluation, o *operation) error {
	if _, isFound := e.getHash(o).FindValue(o.arguments[2]); !isFound {
		return evaluateFieldSet(e, o)
	}
	e.reply = AppendInteger(e.reply, 0)
	return nil
}

func evaluateFieldDelete(e *evaluation, o *operation) error {
	e.reply = AppendInteger(e.reply, int64(e.deleteFields(o, o.arguments[2:])))
	return nil
}

// parseFieldGetAndDelete parses "HGETDEL key FIELDS count name ...".
func parseFieldGetAndDelete(o *operation) error {
	if NormalizeOption(o.arguments[2]) != "FIELDS" {
		return ErrSyntax
	}
	count, err := ParseInteger(o.arguments[3])
	if err == nil && count != int64(len(o.arguments[4:])) {
		return Error("ERR numfields should be greater than 0 and match the provided number of fields")
	}
	return err
}

func evaluateFieldGetAndDelete(e *evaluation, o *operation) error {
	hash, names, isDeleted := e.getHash(o), o.arguments[4:], map[string]bool{}
	e.deleteFields(o, names)
	e.reply = AppendArrayHeader(e.reply, len(names))
	for _, name := range names {
		if isDeleted[string(name)] {
			e.reply = AppendNull(e.reply, e.protocol)
		} else {
			e.reply, isDeleted[string(name)] = appendFieldValue(e.reply, e.protocol, hash, name), true
		}
	}
	return nil
}

func parseFieldIncrement(o *operation) (err error) {
	o.increment, err = ParseInteger(o.arguments[3])
	return err
}

func evaluateFieldIncrement(e *evaluation, o *operation) error {
	value, isFound := e.getHash(o).FindValue(o.arguments[2])
	current, err := ParseInteger(value)
	if isFound && err != nil {
		return Error("ERR hash value is not an integer")
	}
	sum, hasOverflowed := addIntegers(current, o.increment)
	if hasOverflowed {
		return errOverflow
	}
	if _, err = e.setFields(o, o.arguments[2], strconv.AppendInt(nil, sum, 10)); err == nil {
		e.reply = AppendInteger(e.reply, sum)
	}
	return err
}

// evaluateFieldFloatIncrement checks the type after the increment, as Valkey does.
func evaluateFieldFloatIncrement(e *evaluation, o *operation) error {
	record, current, increment := e.getRecord(o), new(big.Float), e.parseFloat(o.arguments[3])
	switch {
	case increment == nil:
		return errNotFloat
	case increment.IsInf():
		return Error("ERR value is NaN or Infinity")
	case o.spec.checkType(&record) != nil:
		return errWrongType
	}
	if value, isFound := e.getHash(o).FindValue(o.arguments[2]); isFound {
		if current = e.parseFloat(value); current == nil {
			return Error("ERR hash value is not a float")
		}
	}
	sum, err := e.addFloats(current, increment)
	if err != nil {
		return err
	}
	if _, err = e.setFields(o, o.arguments[2], sum); err == nil {
		e.reply = AppendBulk(e.reply, sum)
	}
	return err
}

// newEncodedHashParser extends parse by a check of the encoded hash at valueIndex.
func newEncodedHashParser(parse func(*operation) error, valueIndex int) func(*operation) error {
	return func(o *operation) error {
		o.validatedFieldCount = int32(hashvalue.GetMaxFieldCount(o.arguments[valueIndex]))
		if _, err := hashvalue.Parse(o.arguments[valueIndex]); err != nil {
			return fmt.Errorf("ERR %w", err)
		}
		return parse(o)
	}
}
