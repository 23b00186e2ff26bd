package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"
)

// DecodeJSON parses one document into target. It refuses unknown fields by name; other errors name the line.
func DecodeJSON(content []byte, target any) error {
	if offset := bytes.IndexRune(content, utf8.RuneError); offset >= 0 {
		return fmt.Errorf("line %d: the text is not UTF-8", GetLineNumber(content, offset))
	}
	err := json.Unmarshal(content, new(json.RawMessage)) // A Decoder ignores text after the document.
	if invalid, isInvalid := errors.AsType[*json.SyntaxError](err); isInvalid {
		return fmt.Errorf("line %d: %w", GetLineNumber(content, int(invalid.Offset)-1), err)
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(target)
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return fmt.Errorf("line %d: %w", GetLineNumber(content, int(mismatch.Offset)-1), err)
	}
	return err
}
