package command

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/storage"
)

const errWrongType Error = "WRONGTYPE Operation against a key holding the wrong kind of value"

// getEncoding returns the encoding of the values that the command interprets and writes.
func (s *Spec) getEncoding() storage.Encoding {
	if s.Flags&flagHash != 0 {
		return storage.PlainHash
	}
	return storage.PlainString
}

// checkType returns an error reply if record exists with an encoding other than the command's.
func (s *Spec) checkType(record *storage.Record) error {
	if record.Exists && record.Encoding != s.getEncoding() {
		return errWrongType
	}
	return nil
}

// checkEncoding returns an error reply if the command does not accept record. WATCH only hashes the value.
func (s *Spec) checkEncoding(record *storage.Record) error {
	switch {
	case !record.Encoding.IsSupported() && s.Name != "watch":
		return fmt.Errorf("WRONGTYPE %w", storage.UnsupportedEncodingError(record.Encoding))
	case s.Flags&flagAnyType != 0:
		return nil
	default:
		return s.checkType(record)
	}
}

// checkEncodings is checkEncoding for all keys of an operation. Options that use the old value need the command's type.
func (e *evaluation) checkEncodings(o *operation) (err error) {
	for index := 0; index < len(o.keyIndexes) && err == nil; index++ {
		record := &e.states[o.keyIndexes[index]].Record
		if err = o.spec.checkEncoding(record); err == nil && (o.returnsOldValue || o.condition.hasComparand()) {
			err = o.spec.checkType(record)
		}
	}
	return err
}
