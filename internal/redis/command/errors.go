package command

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Error is the text of an error reply, starting with its prefix.
type Error = protocol.Error

// Errors that have the same text in Redis.
const (
	ErrCrossSlot     Error = "CROSSSLOT Keys in request don't hash to the same slot"
	ErrSyntax        Error = "ERR syntax error"
	ErrNotInteger    Error = "ERR value is not an integer or out of range"
	ErrInvalidCursor Error = "ERR invalid cursor"
	errOverflow      Error = "ERR increment or decrement would overflow"
)

const errClockUnbounded Error = "ERR the command needs the current time, but the node's clock has no error bound"

// NewArityError reports a wrong number of arguments for the named command.
func NewArityError(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

// EncodeTryAgain returns the reply for a command that had no effect, never will, and can be retried at once.
func EncodeTryAgain(reason string) []byte { return AppendError(nil, Error("TRYAGAIN "+reason)) }

// EncodeClusterDown returns the reply for a command that had no effect, and never will, for lack of a quorum.
func EncodeClusterDown(reason string) []byte { return AppendError(nil, Error("CLUSTERDOWN "+reason)) }

// EncodeLoading returns the reply for a command that had no effect, and never will, because the node is starting.
func EncodeLoading(reason string) []byte { return AppendError(nil, Error("LOADING "+reason)) }

// EncodeUncertain returns the reply for a write that may or may not take effect.
func EncodeUncertain(reason string) []byte { return AppendError(nil, Error("UNCERTAIN "+reason)) }
