package client

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Result is the reply to a command. The command decides which field has it.
type Result struct {
	// Value is not nil for a string, even an empty one.
	Value    []byte
	Integer  int64
	Elements []Result
	// IsNull marks an absent key, or a condition that did not hold.
	IsNull bool
	// Err wraps ErrRefused or ErrUncertain.
	Err error
}

// convertReply returns a Result that shares only the encoded bytes with reply.
func convertReply(reply *protocol.Reply) (result Result) {
	switch reply.Kind {
	case protocol.KindError:
		result.Err = newRefusal(ServerError(reply.Data))
	case protocol.KindInteger:
		result.Integer = reply.Integer
	case protocol.KindNull:
		result.IsNull = true
	case protocol.KindArray:
		result.Elements = make([]Result, len(reply.Elements))
		for index := range reply.Elements {
			result.Elements[index] = convertReply(&reply.Elements[index])
		}
	default:
		result.Value = reply.Data
	}
	return result
}

// summarizeFailures wraps no error of results, because its outcome would not hold for the other commands.
func summarizeFailures(results []Result) error {
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("the command at index %d failed, and others may have taken effect: %s", index, result.Err.Error())
		}
	}
	return nil
}
