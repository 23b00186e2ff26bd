// Package jsonlines encodes and decodes the JSON Lines records of export, changes and import.
package jsonlines

import (
	"encoding/base64"
	"encoding/json"
	"unicode/utf8"

	"github.com/leasekv/leasekv/internal/changestream"
)

// AppendRecord appends record as one line, with its line ending.
func AppendRecord(buffer []byte, record changestream.Record) []byte {
	return append(AppendFields(append(buffer, '{'), record), "}\n"...)
}

// AppendFields appends the members of a record's object, without the braces. The value of an absent key is null.
func AppendFields(buffer []byte, record changestream.Record) []byte {
	buffer = append(AppendBytesField(buffer, "key", record.Key), ',')
	if !record.Exists {
		return append(buffer, `"value":null`...)
	}
	if record.IsHash() {
		buffer = appendHash(buffer, record.Value)
	} else {
		buffer = AppendBytesField(buffer, "value", record.Value)
	}
	if record.ExpiresAt == 0 {
		return buffer
	}
	return appendExpiry(append(buffer, `,"expires_at":`...), record.ExpiresAt)
}

// AppendBytesField appends the member name, or name_base64 if content is not UTF-8.
func AppendBytesField(buffer []byte, name string, content []byte) []byte {
	buffer = append(append(buffer, '"'), name...)
	if !utf8.Valid(content) {
		return appendBase64(append(buffer, `_base64":`...), content)
	}
	return appendText(append(buffer, `":`...), content)
}

func appendBase64(buffer, content []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), content), '"')
}

func appendText(buffer, content []byte) []byte {
	encoded, _ := json.Marshal(string(content)) // A string always has an encoding.
	return append(buffer, encoded...)
}
