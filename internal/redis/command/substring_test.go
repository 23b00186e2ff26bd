package command

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestSubstringCommands(t *testing.T) {
	testStore{}.runScript(t, testTime, `
		GETRANGE a 0 -1 => $0
		APPEND a hello => :5
		PEXPIREAT a 2000000 => :1
		SETRANGE a 4 -world => :10
		GETRANGE a 2 -3 => $6 ll-wor
		SUBSTR a -100 1 => $2 he
		GETRANGE a -1 -2 => $0
		GETRANGE a 0 x => -ERR value is not an integer or out of range
		SETRANGE a -1 x => -ERR offset is out of range
		SETRANGE a 9223372036854775807 x => -ERR string exceeds maximum allowed size of 1048576 bytes
		MEMORY USAGE a SAMPLES 0 => :11
		MEMORY USAGE absent => $-1
		MEMORY STATS => -ERR unknown subcommand 'STATS' of MEMORY
		SETRANGE a 1048575 x => :1048576
		APPEND a x => -ERR string exceeds maximum allowed size of 1048576 bytes
		PEXPIRETIME a => :2000000`)
}

func TestFloatIncrement(t *testing.T) {
	testStore{}.runScript(t, testTime, `
		INCRBYFLOAT a -1e-4000 => $1 0
		INCRBYFLOAT a 0.1 => $3 0.1
		INCRBYFLOAT a 0.2 => $3 0.3
		INCRBYFLOAT a 9.97e1 => $3 100
		INCRBYFLOAT a inf => -ERR increment would produce NaN or Infinity
		INCRBYFLOAT a nan => -ERR value is not a valid float
		INCRBYFLOAT a 1e5000 => -ERR value is not a valid float
		INCR a => :101`)
}

func TestTransactionAboveWorkLimitChangesNothing(t *testing.T) {
	commands := slices.Repeat([][][]byte{splitArguments("SETRANGE a 1048575 x")}, 1000)
	request, err := ParseTransaction(2, nil, commands)
	require.NoError(t, err)
	store := testStore{}
	require.Equal(t, "-"+errTooMuchWork.Error(), store.execute(t, request, testTime))
	require.Empty(t, store)
	require.Equal(t, maxWork+MaxValueSize, request.Evaluate([]storage.Record{{}}, testTime).Work)
}

func TestExpandedSizeCountsHighestOffsetOfEachKey(t *testing.T) {
	var commands [][][]byte
	for _, line := range []string{"SETRANGE a 100 x", "SETRANGE a 300 x", "SETRANGE a 200 x", "ONCE {a}id 9 SETRANGE {a}2 50 x", "SETRANGE a -1 x", "SETRANGE a 9999999 x"} {
		commands = append(commands, splitArguments(line))
	}
	request, err := ParseTransaction(2, nil, commands)
	require.NoError(t, err)
	require.Equal(t, request.GetSize()+350, request.GetExpandedSize())
}

func TestWorkLimitCountsCommandsNestedInOnce(t *testing.T) {
	var commands [][][]byte
	for index := range 2 * maxRewriteCount {
		commands = append(commands, splitArguments(fmt.Sprintf("ONCE {a}%d 9 SETRANGE a 1048575 x", index)))
	}
	request, err := ParseTransaction(2, nil, commands)
	require.NoError(t, err)
	outcome := request.Evaluate(make([]storage.Record, len(request.Keys)), testTime)
	require.Equal(t, maxWork+MaxValueSize, outcome.Work)
	require.Equal(t, AppendError(nil, errTooMuchWork), outcome.Reply)
	require.Empty(t, outcome.Writes)
}

func TestNewReadInTransactionNeedsVersion9(t *testing.T) {
	logged, err := NewLoggedRead(parseLine(t, "GETRANGE a 0 1"))
	require.NoError(t, err)
	require.True(t, logged.NeedsVersion9)
}
