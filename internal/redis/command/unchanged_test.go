package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestSetIfUnchanged(t *testing.T) {
	existing, deleted := storage.Record{Value: []byte("old"), Version: 5, Exists: true}, storage.Record{Version: 5}
	for _, test := range []struct {
		arguments     string
		record        storage.Record
		expectedReply string
		expectedWrite *storage.Record
	}{
		{"5 0 9000 new", existing, ":1\r\n", &storage.Record{Value: []byte("new"), ExpiresAt: 9000, Exists: true}},
		{"5 0 9000 old", existing, ":1\r\n", &storage.Record{Value: []byte("old"), ExpiresAt: 9000, Exists: true}},
		{"5 0 0", existing, ":1\r\n", &storage.Record{}},
		{"5 0 1 expired", existing, ":1\r\n", &storage.Record{}},
		{"4 9 0 new", existing, ":0\r\n", nil},
		{"4 9 0", existing, ":0\r\n", nil},
		{"4 4 0 old", existing, ":2\r\n", nil},
		{"4 4 0", deleted, ":2\r\n", nil},
		{"9 4 0 new", deleted, ":-1\r\n", nil},
		{"0 5 0 new", deleted, ":1\r\n", &storage.Record{Value: []byte("new"), Exists: true}},
	} {
		request, err := Parse(2, bytes.Fields([]byte("SETIFUNCHANGED key "+test.arguments)))
		require.NoError(t, err)
		expected := Outcome{Reply: []byte(test.expectedReply)}
		if test.expectedWrite != nil {
			expected.Writes = []storage.Write{{Key: []byte("key"), Record: *test.expectedWrite}}
		}
		require.Equal(t, expected, request.Evaluate([]storage.Record{test.record}, clock.Interval{Earliest: 2e9, Latest: 2e9}), test.arguments)
	}
	for arguments, expected := range map[string]string{"-1 0 0": "index is", "0 x 0": "absent-index is", "0 0 1.5": "expires-at is", "0 0 0 a b": "wrong number"} {
		_, err := Parse(2, bytes.Fields([]byte("SETIFUNCHANGED key "+arguments)))
		require.ErrorContains(t, err, expected)
	}
}

func TestSetIfUnchangedSeesChangesOfItsOwnEntry(t *testing.T) {
	expired := storage.Record{Value: []byte("newer"), Version: 5, ExpiresAt: 1000, Exists: true}
	outcome := evaluateAtIndex10(t, "SETIFUNCHANGED key 4 9 0 older", expired)
	require.Equal(t, "*1\r\n:-1\r\n", string(outcome.Reply))
	require.Equal(t, []storage.Write{{Key: []byte("key")}}, outcome.Writes)

	for lines, expectedReply := range map[string]string{
		"SET key newer; SETIFUNCHANGED key 9 9 0 older": "*2\r\n+OK\r\n:0\r\n",
		"DEL key; SETIFUNCHANGED key 9 9 0 older":       "*2\r\n:1\r\n:-1\r\n",
	} {
		require.Equal(t, expectedReply, string(evaluateAtIndex10(t, lines, storage.Record{Version: 5, Exists: true}).Reply), lines)
	}
}
