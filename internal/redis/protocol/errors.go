package protocol

import (
	"bytes"
	"fmt"
	"slices"
)

// Error is the text of an error reply, starting with its code.
type Error string

func (e Error) Error() string { return string(e) }

// Errors that both a node and the proxy send.
const (
	ErrNoAuth  Error = "NOAUTH Authentication required."
	ErrCaching Error = "ERR client-side caching is not supported: a cached read would not be linearizable"
)

const (
	// AbortPrefix precedes the cause of a discarded transaction, as in Redis.
	AbortPrefix = "EXECABORT Transaction discarded because of: "
	// PipelinedSuffix extends the code of a transient refusal to one that no client library knows.
	PipelinedSuffix = "_PIPELINED"
)

// NewLimitError reports that quantity has a value above limit.
func NewLimitError(quantity string, value, limit int) error {
	return fmt.Errorf("ERR %s %d exceeds the limit of %d", quantity, value, limit)
}

// Outcome classifies a reply. A command with any outcome but Succeeded and Uncertain had no effect, and never will.
type Outcome uint8

// The outcomes, with their error codes.
const (
	Succeeded       Outcome = iota // No error.
	Uncertain                      // UNCERTAIN: the write may have taken effect.
	Overloaded                     // TRYAGAIN.
	Unavailable                    // CLUSTERDOWN or LOADING: another node may be able to answer.
	Redirected                     // MOVED.
	OutOfMemory                    // OOM.
	Aborted                        // EXECABORT.
	Unauthenticated                // NOAUTH.
	Rejected                       // Every other code.
)

// IsTransient reports whether the command was refused for a reason that can end at any time.
func (o Outcome) IsTransient() bool { return o == Overloaded || o == Unavailable }

// MayHaveTakenEffect reports whether the command can have changed its keys.
func (o Outcome) MayHaveTakenEffect() bool { return o == Succeeded || o == Uncertain }

// IsErrorReply reports whether an encoded reply is an error.
func IsErrorReply(reply []byte) bool { return len(reply) > 0 && Kind(reply[0]) == KindError }

// ClassifyReply returns the outcome of an encoded reply.
func ClassifyReply(reply []byte) Outcome {
	if !IsErrorReply(reply) {
		return Succeeded
	}
	return classifyError(reply[1:])
}

// HasReservedErrorCode reports whether an encoded reply is an error after which a client library may reconnect, or resend
// the command or its whole pipeline. Users' data must not produce such a reply.
func HasReservedErrorCode(reply []byte) bool {
	if outcome := ClassifyReply(reply); outcome != Rejected {
		return outcome != Succeeded
	}
	switch string(getErrorCode(reply[1:])) {
	case "ASK", "MASTERDOWN", "NOREPLICAS", "NOSCRIPT", "READONLY", "REDIRECT":
		return true
	default:
		return false
	}
}

func classifyError(text []byte) Outcome {
	switch string(getErrorCode(text)) {
	case "UNCERTAIN":
		return Uncertain
	case "TRYAGAIN":
		return Overloaded
	case "CLUSTERDOWN", "LOADING":
		return Unavailable
	case "MOVED":
		return Redirected
	case "OOM":
		return OutOfMemory
	case "EXECABORT":
		return Aborted
	case "NOAUTH":
		return Unauthenticated
	default:
		return Rejected
	}
}

func getErrorCode(text []byte) []byte {
	if end := bytes.IndexAny(text, " \r"); end >= 0 {
		return text[:end]
	}
	return text
}

// ForbidResend gives a transient refusal PipelinedSuffix, so that no library resends its command. It returns any other
// encoded reply unchanged.
func ForbidResend(reply []byte) []byte {
	if !ClassifyReply(reply).IsTransient() {
		return reply
	}
	end := len(getErrorCode(reply))
	return slices.Concat(reply[:end], []byte(PipelinedSuffix), reply[end:])
}
