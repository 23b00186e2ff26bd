package command

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/storage"
)

// checkEncoding returns an error reply if the command cannot interpret the value of record. WATCH only hashes the value.
func (s *Spec) checkEncoding(record *storage.Record) error {
	if record.Encoding == storage.PlainString || s.Name == "watch" {
		return nil
	}
	return newEncodingError(record.Encoding)
}

func newEncodingError(encoding storage.Encoding) error {
	return fmt.Errorf("WRONGTYPE %w", storage.UnsupportedEncodingError(encoding))
}

// checkEncodings is checkEncoding for all keys of an operation.
func (e *evaluation) checkEncodings(o *operation) error {
	for _, keyIndex := range o.keyIndexes {
		if err := o.spec.checkEncoding(&e.states[keyIndex].Record); err != nil {
			return err
		}
	}
	if o.once != nil {
		return o.spec.checkEncoding(&e.states[o.once.keyIndex].Record)
	}
	return nil
}
