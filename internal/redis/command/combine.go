package command

import (
	"bytes"
	"slices"
)

// maxCombinedKeyCount keeps the reply of combined reads below MaxReplySize whatever the size of the values.
const maxCombinedKeyCount = MaxReplySize/MaxValueSize - 1

// IsEqual reports whether both requests have the same commands and protocol.
func (r *Request) IsEqual(other *Request) bool { return bytes.Equal(r.encoded, other.encoded) }

// CanCombine reports whether one transaction can hold the commands of both requests.
func CanCombine(first, second *Request) bool {
	return first.isQueueable() && second.isQueueable() && first.Slot == second.Slot && first.Keyspace == second.Keyspace &&
		first.protocol == second.protocol && first.User == second.User
}

// isQueueable is false for a script, because the scripts of a transaction share one step limit, and likewise for a
// pattern match and maxWork.
func (r *Request) isQueueable() bool {
	return r.kind == kindSingle && r.operations[0].spec.Flags&(FlagTransaction|FlagScript) == 0 && !r.HasPatternMatch
}

// CanCombineReads reports whether requests, which is not empty, are reads whose combined reply fits in any case.
func CanCombineReads(requests []*Request) bool {
	keyCount := 0
	for _, request := range requests {
		if !request.IsReadOnly || !CanCombine(requests[0], request) {
			return false
		}
		keyCount += request.operations[0].countReplyValues()
	}
	return keyCount <= maxCombinedKeyCount
}

// CombineRequests returns a transaction whose reply is the array of the replies of requests.
func CombineRequests(requests []*Request) (*Request, error) {
	commands := slices.Grow([][][]byte(nil), len(requests))
	for _, request := range requests {
		commands = append(commands, request.operations[0].arguments)
	}
	combined, err := ParseTransaction(requests[0].protocol, nil, commands)
	if err == nil {
		combined.User = requests[0].User
	}
	return combined, err
}

// countReplyValues returns an upper bound of the size of a read's reply, in units of MaxValueSize.
func (o *operation) countReplyValues() int {
	switch o.spec.Name {
	case "hmget":
		return len(o.arguments) - 2
	case "hkeys", "hvals", "hgetall", "hscan": // RESP needs more bytes around a field than the record does.
		return 3
	case "hrandfield":
		return maxCombinedKeyCount
	default:
		return len(o.keyIndexes)
	}
}
