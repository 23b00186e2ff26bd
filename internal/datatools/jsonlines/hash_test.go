package jsonlines

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashRoundTrip(t *testing.T) {
	for _, line := range []string{
		`{"key":"a","fields":{"":"","b":"1\n"},"expires_at":"2100-01-01T00:00:00.001Z"}`, `{"key":"a","fields_base64":{"YQ==":"/w==","/g==":""}}`,
	} {
		record, err := ParseRecord([]byte(line))
		require.NoError(t, err)
		require.True(t, record.IsHash())
		require.Equal(t, line+"\n", string(AppendRecord(nil, record)))
	}
}

func TestInvalidHashIsRejected(t *testing.T) {
	for members, expectedCause := range map[string]string{
		`"fields":{}`: "at least one member", `"fields":[1]`: "not an object", `"fields":{"a":null}`: "is null", `"fields":{"\ud800":1}`: "surrogate",
		`"fields_base64":{"!":""}`: "Base64", `"fields":{"a":1},"fields_base64":{"":""}`: "both",
	} {
		_, err := ParseRecord([]byte(`{"key":"a",` + members + "}"))
		require.ErrorContains(t, err, expectedCause)
	}
}

func TestFieldsBesideValueAreIgnored(t *testing.T) {
	record, unknownNames, err := ParseObject([]byte(`{"key":"a","value":"1","fields":{"b":2}}`))
	require.NoError(t, err)
	require.Equal(t, []any{"1", false, []string{"fields"}}, []any{string(record.Value), record.IsHash(), unknownNames})
}

// Go, Java and .NET print an unset time so. As a deadline, it would delete the key under --overwrite.
func TestUnsetTimeIsNoDeadline(t *testing.T) {
	_, err := ParseExpiry("1970-01-01T01:00:00+01:00")
	require.ErrorContains(t, err, "unset time")
	_, err = ParseExpiry("0001-01-01T00:00:00Z")
	require.ErrorContains(t, err, "unset time")
}
