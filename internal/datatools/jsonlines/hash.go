package jsonlines

import (
	"encoding/base64"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
)

// appendHash appends the member fields, or fields_base64 if any name or value is not UTF-8.
func appendHash(buffer []byte, hash hashvalue.Hash) []byte {
	memberName, appendString := "fields", appendText
	for name, value := range hash.IterateFields {
		if !utf8.Valid(name) || !utf8.Valid(value) {
			memberName, appendString = "fields_base64", appendBase64
		}
	}
	buffer = append(appendText(buffer, []byte(memberName)), ':')
	separator := byte('{')
	for name, value := range hash.IterateFields {
		buffer, separator = appendString(append(appendString(append(buffer, separator), name), ':'), value), ','
	}
	return append(buffer, '}')
}

// parseHash takes the members fields and fields_base64, of which at least one is present.
func parseHash(plain, encoded jsontext.Value) (hashvalue.Hash, error) {
	memberName, object, isBase64 := "fields", plain, isAbsent(plain)
	if isBase64 {
		memberName, object = "fields_base64", encoded
	} else if !isAbsent(encoded) {
		return nil, errors.New("the record has both fields and fields_base64")
	}
	members, err := parseMembers(object)
	if err != nil || len(members) == 0 {
		return nil, fmt.Errorf("%s is not an object with at least one member", memberName)
	}
	if !object.IsValid(jsontext.AllowDuplicateNames(true)) {
		return nil, errors.New("fields has an unpaired surrogate; put bytes that are not UTF-8 in fields_base64")
	}
	fields := make([]hashvalue.Field, 0, len(members))
	for name, value := range members {
		if isAbsent(value) {
			return nil, fmt.Errorf("the value of field %.64q is null", name)
		}
		text, _ := getText(value) // The object has no unpaired surrogate.
		field := hashvalue.Field{Name: []byte(name), Value: text}
		if isBase64 {
			var nameErr, valueErr error
			field.Name, nameErr = base64.StdEncoding.DecodeString(name)
			if field.Value, valueErr = parseBytesField("value", nil, value); nameErr != nil || valueErr != nil {
				return nil, fmt.Errorf("the name or value of field %.64q is not a string in standard Base64", name)
			}
		}
		fields = append(fields, field)
	}
	return hashvalue.Build(fields), nil
}
