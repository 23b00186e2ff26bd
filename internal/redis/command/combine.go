package command

import (
	"bytes"
	"slices"
)

// maxCombinedKeyCount keeps the reply of combined reads below MaxReplySize whatever the size of the values.
const maxCombinedKeyCount = MaxReplySize/MaxValueSize - 1

// IsEqual reports whether both requests have the same commands and protocol.
func (r *Request) IsEqual(other *Request) bool { return bytes.Equal(r.encoded, other.encoded) }

// CanCombineReads reports whether CombineReads accepts requests, which is not empty.
func CanCombineReads(requests []*Request) bool {
	keyCount := 0
	for _, request := range requests {
		if !request.IsReadOnly || request.kind != kindSingle || request.operations[0].spec.Flags&FlagTransaction != 0 ||
			request.Slot != requests[0].Slot || request.protocol != requests[0].protocol {
			return false
		}
		keyCount += len(request.operations[0].keyIndexes)
	}
	return keyCount <= maxCombinedKeyCount
}

// CombineReads returns a read-only transaction whose reply is the array of the replies of requests.
func CombineReads(requests []*Request) (*Request, error) {
	commands := slices.Grow([][][]byte(nil), len(requests))
	for _, request := range requests {
		commands = append(commands, request.operations[0].arguments)
	}
	return ParseTransaction(requests[0].protocol, nil, commands)
}
