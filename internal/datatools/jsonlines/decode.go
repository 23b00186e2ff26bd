package jsonlines

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/storage"
)

var memberNames = []string{"key", "key_base64", "value", "value_base64", "fields", "fields_base64", "expires_at"}

// ParseRecord parses one line, which must describe an existing key. It ignores unknown members. The result does not alias line.
func ParseRecord(line []byte) (changestream.Record, error) {
	record, _, err := ParseObject(line)
	return record, err
}

// ParseObject is ParseRecord with the sorted names of the unknown members. Names are case-insensitive.
func ParseObject(line []byte) (record changestream.Record, unknownNames []string, err error) {
	if !utf8.Valid(line) { // The JSON decoder would replace the invalid bytes.
		return record, nil, errors.New("the text is not UTF-8; put other bytes in key_base64 or value_base64")
	}
	if !bytes.HasPrefix(bytes.TrimSpace(line), []byte("{")) {
		return record, nil, errors.New("the line is not a JSON object")
	}
	members, err := parseMembers(line)
	if err != nil {
		return record, nil, fmt.Errorf("invalid JSON: %w", err)
	}
	fields := map[string]jsontext.Value{}
	for name, content := range members {
		if lowerName := strings.ToLower(name); !slices.Contains(memberNames, lowerName) {
			unknownNames = append(unknownNames, name)
		} else if fields[lowerName] != nil {
			return record, nil, fmt.Errorf("the record has two members named %s", lowerName)
		} else {
			fields[lowerName] = content
		}
	}
	for _, name := range []string{"fields", "fields_base64"} {
		if fields[name] != nil && (!isAbsent(fields["value"]) || !isAbsent(fields["value_base64"])) { // The record is a string.
			unknownNames, fields[name] = append(unknownNames, name), nil
		}
	}
	slices.Sort(unknownNames)
	record, err = parseFields(fields)
	return record, unknownNames, err
}

// parseMembers keeps the last of equal names, and leaves unpaired surrogates to getText.
func parseMembers(object []byte) (members map[string]jsontext.Value, _ error) {
	err := json.Unmarshal(object, &members, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return members, err
}

func parseFields(fields map[string]jsontext.Value) (record changestream.Record, err error) {
	if record.Key, err = parseBytesField("key", fields["key"], fields["key_base64"]); err != nil {
		return record, err
	}
	if isAbsent(fields["fields"]) && isAbsent(fields["fields_base64"]) {
		record.Value, err = parseBytesField("value", fields["value"], fields["value_base64"])
	} else {
		record.Encoding = storage.PlainHash
		record.Value, err = parseHash(fields["fields"], fields["fields_base64"])
	}
	if err != nil {
		return record, err
	}
	record.Exists = true
	if !isAbsent(fields["expires_at"]) {
		text, _ := getText(fields["expires_at"]) // A replacement character is in no valid time.
		record.ExpiresAt, err = ParseExpiry(string(text))
	}
	return record, err
}

func isAbsent(field jsontext.Value) bool { return field == nil || string(field) == "null" }

// getText returns the content of a valid JSON string, and the source text of any other value, so a number keeps its digits.
// isExact is false if the string has an unpaired surrogate, which becomes a replacement character.
func getText(field jsontext.Value) (text []byte, isExact bool) {
	switch {
	case field[0] != '"':
		return field, true
	case bytes.IndexByte(field, '\\') < 0:
		return field[1 : len(field)-1], true
	}
	text, err := jsontext.AppendUnquote(make([]byte, 0, len(field)), field)
	return text, err == nil
}

func parseBytesField(name string, plain, encoded jsontext.Value) (content []byte, err error) {
	switch {
	case isAbsent(plain) && isAbsent(encoded):
		return nil, fmt.Errorf("%s is missing or null", name)
	case isAbsent(encoded):
		var isExact bool
		if content, isExact = getText(plain); !isExact {
			return nil, fmt.Errorf("%[1]s has an unpaired surrogate; put bytes that are not UTF-8 in %[1]s_base64", name)
		}
	case !isAbsent(plain):
		return nil, fmt.Errorf("the record has both %[1]s and %[1]s_base64", name)
	default:
		text, _ := getText(encoded) // A replacement character is not Base64.
		if content, err = base64.StdEncoding.AppendDecode([]byte{}, text); err != nil || encoded[0] != '"' {
			return nil, fmt.Errorf("%s_base64 is not a string in standard Base64", name)
		}
	}
	return content, nil
}
