package jsonlines

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

func TestAppendRecord(t *testing.T) {
	for expected, record := range map[string]changestream.Record{
		`{"key":"a","value":"b\n"}`: {Key: []byte("a"), Value: []byte("b\n"), Exists: true},
		`{"key":"a","value":null}`:  {Key: []byte("a")},
		`{"key_base64":"/w==","value":"","expires_at":"2030-03-17T17:46:40.001Z"}`: {Key: []byte{0xff}, ExpiresAt: 1_900_000_000_001, Exists: true},
	} {
		require.Equal(t, expected+"\n", string(AppendRecord(nil, record)))
	}
}

func TestParseRecordKeepsSourceTextOfOtherTypes(t *testing.T) {
	record, err := ParseRecord([]byte(`{"key": 12345678901234567890, "value": {"limit": 1.50}, "note": 1, "expires_at": null}`))
	require.NoError(t, err)
	require.Equal(t, changestream.Record{Key: []byte("12345678901234567890"), Value: []byte(`{"limit": 1.50}`), Exists: true}, record)
}

func TestParseRecordKeepsLastOfEqualNames(t *testing.T) {
	record, err := ParseRecord([]byte(`{"key":"a","value":{"a":1},"value":{"b":1,"b":"\udc80"},"key":"\ud83d\ude00\ufffd","\udc80":1}`))
	require.NoError(t, err)
	require.Equal(t, changestream.Record{Key: []byte("\U0001f600\ufffd"), Value: []byte(`{"b":1,"b":"\udc80"}`), Exists: true}, record)
}

func TestParseRecordNamesCause(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":"a\udc80","value":1}`:          "unpaired surrogate",
		`{"key":"a","value":"\ud800"}`:         "unpaired surrogate",
		`{"key":"a","value":"\ud800\u0041"}`:   "unpaired surrogate",
		`{"key":"a","value":"\ud800x"}`:        "unpaired surrogate",
		`{"key":"a","value_base64":1234}`:      "value_base64 is not",
		`[1]`:                                  "not a JSON object",
		`{"key":"a","value":"b"} x`:            "invalid JSON",
		`{"value":"b"}`:                        "key is missing",
		`{"key":"a","value":null}`:             "value is missing or null",
		`{"key":"a","key_base64":"YQ=="}`:      "both key and key_base64",
		`{"key":"a","value_base64":"*"}`:       "value_base64 is not",
		`{"key":"a","value_base64":[1]}`:       "value_base64 is not",
		"{\"key\":\"a\",\"value\":\"\xe9\"}":   "not UTF-8",
		`{"key":"a","value":1,"expires_at":9}`: `expires_at is "9"`,
	} {
		_, err := ParseRecord([]byte(line))
		require.ErrorContains(t, err, expected, line)
	}
}

func TestParseExpiry(t *testing.T) {
	for _, text := range []string{"1900000000", "1900000000000", "2030-03-17T17:46:40Z", " 2030-03-17 19:46:40+02 ",
		"2030-03-17T12:16:40-0530", "2030-03-17 17:46:40 UTC", "2030-03-17T17:46:39.9991Z"} {
		expiresAt, err := ParseExpiry(text)
		require.NoError(t, err)
		require.EqualValues(t, 1_900_000_000_000, expiresAt, text)
	}
	for _, text := range []string{"3600", "47559.5", "1.9E+12", "500000000000", "2030-03-17", "2030-03-17 17:46:40", "03/04/2030", "-2"} {
		_, err := ParseExpiry(text)
		require.ErrorContains(t, err, text)
	}
}

func FuzzRecordRoundTrip(f *testing.F) {
	f.Add([]byte(`{"key":"a\u00e9","value_base64":"/w==","expires_at":1900000000}`), []byte("\xff\x00"), int64(0))
	f.Add([]byte(""), []byte("\ufffd\u2028<\"\\"), int64(math.MaxInt64))
	f.Add([]byte("\xed\xa0\x80"), []byte("null"), int64(1))
	f.Add([]byte("a"), []byte("b"), int64(1_900_000_000_000_000))
	f.Fuzz(func(t *testing.T, key, value []byte, expiresAt int64) {
		_, _ = ParseRecord(key)
		expected := changestream.Record{Key: key, Value: value, ExpiresAt: changestream.Time(max(expiresAt, 0)), Exists: true}
		line := AppendRecord(nil, expected)
		require.Equal(t, 1, bytes.Count(line, []byte("\n")))
		actual, err := ParseRecord(line)
		require.NoError(t, err)
		require.Equal(t, string(key), string(actual.Key))
		require.Equal(t, string(value), string(actual.Value))
		require.Equal(t, expected.ExpiresAt, actual.ExpiresAt)
	})
}
