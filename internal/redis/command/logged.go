package command

import (
	"bytes"
	"slices"
)

// replyNoChange is the reply of the command that makes a logged read a write.
const replyNoChange = ":0\r\n"

// NewLoggedRead returns a write that changes nothing and has the reply of read. Unlike a read, it is ordered with the
// writes that are submitted before and after it, so none of them has to wait for another.
func NewLoggedRead(read *Request) (*Request, error) {
	commands := slices.Grow([][][]byte(nil), len(read.operations)+1)
	for index := range read.operations {
		commands = append(commands, read.operations[index].arguments)
	}
	commands = append(commands, buildNoChangeCommand(read.Keys[0]))
	logged, err := ParseTransaction(read.protocol, nil, commands)
	if err == nil {
		logged.isLoggedRead, logged.isSingleCommand, logged.Scripts = true, read.kind == kindSingle, read.Scripts
	}
	return logged, err
}

// buildNoChangeCommand returns a write without effect: no expiration time is before zero, so GT never holds.
func buildNoChangeCommand(key []byte) [][]byte {
	return [][]byte{[]byte("expireat"), key, []byte("0"), []byte("GT")}
}

// endsLoggedRead reports whether NewLoggedRead may have appended the operation at index. The wire form has no isLoggedRead.
func (r *Request) endsLoggedRead(index int) bool {
	return index == len(r.operations)-1 && len(r.Keys) > 0 && slices.EqualFunc(r.operations[index].arguments, buildNoChangeCommand(r.Keys[0]), bytes.Equal)
}

// ConvertReply returns what the client gets for reply, which answers the wire form of a request that this node parsed.
// The two differ for ONCE and for a logged read, which are transactions on the wire.
func (r *Request) ConvertReply(reply []byte) []byte {
	if !r.hasOnce && !r.isLoggedRead {
		return reply
	}
	if reason, isUncertain := bytes.CutPrefix(reply, []byte("-UNCERTAIN ")); isUncertain && r.isLoggedRead {
		return EncodeTryAgain(string(bytes.TrimSpace(reason)))
	}
	_, elements, _ := bytes.Cut(reply, []byte("\r\n"))
	if r.isLoggedRead {
		elements = bytes.TrimSuffix(elements, []byte(replyNoChange))
	}
	switch {
	case reply[0] == '-' || len(r.watches) > 0:
		return reply
	case r.isSingleCommand:
		return elements
	case r.isLoggedRead:
		return append(AppendArrayHeader(nil, len(r.operations)-1), elements...)
	default:
		return reply
	}
}
