package resp

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// submitPerSlot executes MGET, EXISTS, DEL or UNLINK as one request per slot.
func (c *connection) submitPerSlot(spec *command.Spec, arguments [][]byte) error {
	// The parts take many times the size of the command, so their memory is reserved before they are built.
	if reservedSize := min(len(arguments), topology.SlotCount) * partOverhead; reservedSize > maxRetainedSize {
		if err := c.server.memory.checkAdmission(reservedSize, 0); err != nil {
			return err
		}
		c.server.memory.addUsage(reservedSize)
		defer c.server.memory.addUsage(-reservedSize)
	}
	partArguments, merge := SplitBySlot(spec, arguments)
	requests := make([]*command.Request, len(partArguments))
	for partIndex := range requests {
		var err error
		if requests[partIndex], err = command.Parse(c.protocol, partArguments[partIndex]); err != nil {
			return err
		}
	}
	c.submitRequests(merge, requests...)
	return nil
}

// SplitBySlot returns one command for each slot of a command with FlagSplit, and the function that merges their replies.
func SplitBySlot(spec *command.Spec, arguments [][]byte) (partArguments [][][]byte, merge func(parts [][]byte) []byte) {
	partsBySlot := make(map[topology.Slot]int)
	partsByKey := make([]int, len(arguments)-1)
	for keyIndex, key := range arguments[1:] {
		slot := topology.HashSlot(key)
		partIndex, isKnown := partsBySlot[slot]
		if !isKnown {
			partIndex = len(partArguments)
			partsBySlot[slot] = partIndex
			partArguments = append(partArguments, [][]byte{arguments[0]})
		}
		partArguments[partIndex] = append(partArguments[partIndex], key)
		partsByKey[keyIndex] = partIndex
	}
	return partArguments, func(parts [][]byte) []byte {
		switch failedIndex := slices.IndexFunc(parts, protocol.IsErrorReply); {
		case failedIndex >= 0 && spec.Flags&command.FlagWrite != 0 && slices.ContainsFunc(parts, mayHaveTakenEffect):
			cause := bytes.TrimSpace(parts[failedIndex][1:])
			return command.EncodeUncertain(fmt.Sprintf("the command may have taken effect on some of its slots (%s)", cause))
		case failedIndex >= 0:
			return parts[failedIndex]
		case parts[0][0] == '*':
			return mergeArrays(parts, partsByKey)
		default:
			return mergeCounts(parts)
		}
	}
}

func mayHaveTakenEffect(reply []byte) bool {
	return protocol.ClassifyReply(reply).MayHaveTakenEffect()
}

func mergeCounts(parts [][]byte) []byte {
	total := 0
	for _, part := range parts {
		total += protocol.ParseIntegerReply(part)
	}
	return command.AppendInteger(nil, int64(total))
}

func mergeArrays(parts [][]byte, partsByKey []int) []byte {
	size := 0
	elements := make([][][]byte, len(parts))
	for partIndex, part := range parts {
		size += len(part)
		elements[partIndex] = protocol.SplitArrayReply(part)
	}
	if size > command.MaxReplySize {
		return command.AppendError(nil, protocol.NewLimitError("reply size", size, command.MaxReplySize))
	}
	reply := command.AppendArrayHeader(make([]byte, 0, size), len(partsByKey))
	for _, partIndex := range partsByKey {
		reply = append(reply, elements[partIndex][0]...)
		elements[partIndex] = elements[partIndex][1:]
	}
	return reply
}
