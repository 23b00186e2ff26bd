// Package field encodes the values that both log entries and peer messages contain.
package field

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// MaxVoterCount bounds a voter set: five voters, plus those that are being replaced.
const MaxVoterCount = 8

func ReadPosition(reader *wire.Reader) storage.Position {
	return storage.Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
}

// EncodeDuration and encodeInstant round down to milliseconds.
func EncodeDuration(duration time.Duration) uint64 {
	return uint64(max(duration, 0) / time.Millisecond)
}

func EncodeInstant(instant clock.Instant) uint64 { return EncodeDuration(time.Duration(instant)) }

func ReadDuration(reader *wire.Reader) time.Duration {
	return time.Duration(min(reader.ReadUvarint(), 1<<42)) * time.Millisecond
}

func ReadInstant(reader *wire.Reader) clock.Instant { return clock.Instant(ReadDuration(reader)) }

func ReadNodeID(reader *wire.Reader) topology.NodeID { return topology.NodeID(reader.ReadUvarint()) }

// ReadEnum fails the reader unless the value is below count.
func ReadEnum[Enum ~uint8 | ~uint16](reader *wire.Reader, count Enum) Enum {
	return Enum(reader.ReadUvarintBelow(uint64(count)))
}

func AppendVoters(buffer []byte, voters []topology.NodeID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(voters)))
	for _, id := range voters {
		buffer = binary.AppendUvarint(buffer, uint64(id))
	}
	return buffer
}

func ReadVoters(reader *wire.Reader) []topology.NodeID {
	count := reader.ReadCount()
	if count > MaxVoterCount {
		reader.Fail()
		return nil
	}
	voters := make([]topology.NodeID, count)
	for index := range voters {
		voters[index] = ReadNodeID(reader)
	}
	if !HasDistinctNodeIDs(voters) {
		reader.Fail()
		return nil
	}
	return voters
}

// HasDistinctNodeIDs also requires that no ID is zero.
func HasDistinctNodeIDs(voters []topology.NodeID) bool {
	for index, id := range voters {
		if id == 0 || slices.Contains(voters[:index], id) {
			return false
		}
	}
	return true
}
