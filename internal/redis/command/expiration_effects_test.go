package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// evaluateAtIndex10 evaluates the commands, which semicolons separate, as a transaction at Unix millisecond 2000.
func evaluateAtIndex10(t *testing.T, lines string, records ...storage.Record) Outcome {
	t.Helper()
	var commands [][][]byte
	for line := range bytes.SplitSeq([]byte(lines), []byte(";")) {
		commands = append(commands, bytes.Fields(line))
	}
	request, err := ParseTransaction(2, nil, commands)
	require.NoError(t, err)
	return request.EvaluateEntry(append(records, storage.Record{}), clock.Interval{Earliest: 2e9, Latest: 2e9}, 10)
}

func TestExpirationEffects(t *testing.T) {
	newOverwrite := func(key string) rangelog.ExpirationEffects {
		return rangelog.ExpirationEffects{OverwrittenExpirations: []rangelog.KeyExpiration{{Hash: rangelog.HashKey([]byte(key)), ExpiresAt: 2000}}}
	}
	for _, test := range []struct {
		lines     string
		expiresAt int64
		expected  rangelog.ExpirationEffects
	}{
		{"PERSIST k", 2001, rangelog.ExpirationEffects{RenewedExpiration: 2001}},
		{"DEL k; SET {k}other 1", 2001, rangelog.ExpirationEffects{RenewedExpiration: 2001}},
		{"PEXPIRE k 50", 2001, rangelog.ExpirationEffects{HasRelativeExpiration: true, RenewedExpiration: 2001}},
		{"PEXPIREAT k 2500", 3000, rangelog.ExpirationEffects{RenewedExpiration: 3000}},
		{"INCREX k PX 50 ENX", 3000, rangelog.ExpirationEffects{RenewedExpiration: 3000}},
		{"EXISTS k; SET {k}other 1", 2001, rangelog.ExpirationEffects{RenewedExpiration: 2001}},
		{"INCREX k PX 50 ENX", 0, rangelog.ExpirationEffects{HasRelativeExpiration: true}},
		{"ONCE {k}id 60 INCR k", 2000, newOverwrite("{k}id")},
		{"SET k 1 NX", 2000, newOverwrite("k")},
		{"SET k 1; DEL k", 2000, newOverwrite("k")},
		{"DEL k; SET {k}other 1", 2000, rangelog.ExpirationEffects{PassedExpirations: []int64{2000, 0}}},
	} {
		record := storage.Record{Value: []byte("1"), ExpiresAt: test.expiresAt, Exists: true}
		require.Equal(t, test.expected, evaluateAtIndex10(t, test.lines, record).ExpirationEffects, test.lines)
	}
}
