package resp

import (
	"strings"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The proxy shares these rules. Its state differs: it keeps encoded commands and a link, not arguments and versions.

// The errors of transaction commands in the wrong state.
const (
	ErrNestedMulti         command.Error = "ERR MULTI calls can not be nested"
	ErrWatchInsideMulti    command.Error = "ERR WATCH inside MULTI is not allowed"
	ErrExecWithoutMulti    command.Error = "ERR EXEC without MULTI"
	ErrDiscardWithoutMulti command.Error = "ERR DISCARD without MULTI"
	ErrAbortedTransaction  command.Error = "EXECABORT Transaction discarded because of previous errors."
)

// IsQueuedAfterMulti reports whether a transaction collects the command, instead of running it at once.
func IsQueuedAfterMulti(spec *command.Spec) bool {
	return spec.Flags&command.FlagTransaction == 0 && spec.Name != "quit" && spec.Name != "reset"
}

// NewInvalidExecError returns the reply to an EXEC that command.Resolve has refused with cause.
func NewInvalidExecError(cause error) error {
	return command.Error(protocol.AbortPrefix + strings.TrimPrefix(cause.Error(), "ERR "))
}

// EncodeAbort converts an error reply to an EXECABORT, which no library resends.
func EncodeAbort(errorReply []byte) []byte {
	return append([]byte("-"+protocol.AbortPrefix), errorReply[1:]...)
}

// TransactionSize enforces the limits of one transaction.
type TransactionSize struct{ argumentCount, byteCount int }

// AddCommand returns the size of arguments in bytes, or an error if the transaction now exceeds a limit.
func (t *TransactionSize) AddCommand(arguments [][]byte) (size int, _ error) {
	for _, argument := range arguments {
		size += len(argument)
	}
	if t.argumentCount += len(arguments); t.argumentCount > command.MaxArgumentCount {
		return 0, protocol.NewLimitError("transaction argument count", t.argumentCount, command.MaxArgumentCount)
	}
	if t.byteCount += size; t.byteCount > command.MaxRequestSize {
		return 0, protocol.NewLimitError("transaction size", t.byteCount, command.MaxRequestSize)
	}
	return size, nil
}
