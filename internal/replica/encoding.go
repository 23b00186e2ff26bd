package replica

import (
	"encoding/binary"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/wire"
)

// recordKind is the first field of each message or record. The values are part of the wire format.
type recordKind uint8

// Messages of the lease channel.
const (
	leaseRequestMessage recordKind = iota + 1
	leaseReplyMessage
	streamResetMessage
)

// Records of a lease request.
const (
	subscribeRecord recordKind = iota + 1
	unsubscribeRecord
	acknowledgeRecord
	followRecord
	unfollowRecord
)

// Records of a lease reply.
const (
	coverRecord recordKind = iota + 1
	uncoverRecord
	keyIntentRecord
	rosterIntentRecord
	voterIntentRecord
	releaseRecord
	leaderRecord
	snapshotPendingRecord
	digestRecord
	epochRecord
	blockageRecord
)

// Records of the Raft channel.
const (
	raftRecord recordKind = iota + 1
	silenceRecord
	durableRecord
	leaderlessRecord
	recoveryQueryRecord
	recoveryAnswerRecord
)

// Messages of the snapshot channel.
const (
	snapshotChunkMessage recordKind = iota + 1
	configurationMessage
)

// Records of the request channel.
const (
	proposalRecord recordKind = iota + 1
	refusalRecord
	forwardRecord
	forwardReplyRecord
)

func appendRecord(buffer []byte, kind recordKind, rangeID topology.RangeID, fields ...uint64) []byte {
	return wire.AppendUvarints(binary.AppendUvarint(append(buffer, byte(kind)), uint64(rangeID)), fields...)
}

func readKind(reader *wire.Reader) recordKind { return recordKind(min(reader.ReadUvarint(), 255)) }

func readPosition(reader *wire.Reader) storage.Position {
	return storage.Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
}

func getLaterPosition(first, second storage.Position) storage.Position {
	if first.IsBefore(second) {
		return second
	}
	return first
}

// encodeDuration and encodeInstant round down to milliseconds.
func encodeDuration(duration time.Duration) uint64 {
	return uint64(max(duration, 0) / time.Millisecond)
}

func encodeInstant(instant clock.Instant) uint64 { return encodeDuration(time.Duration(instant)) }

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(min(reader.ReadUvarint(), 1<<42)) * time.Millisecond
}

func readInstant(reader *wire.Reader) clock.Instant { return clock.Instant(readDuration(reader)) }

func readNodeID(reader *wire.Reader) topology.NodeID { return topology.NodeID(reader.ReadUvarint()) }

// readEnum fails the reader unless the value is below count.
func readEnum[Enum ~uint8 | ~uint16](reader *wire.Reader, count Enum) Enum {
	value := reader.ReadUvarint()
	if value >= uint64(count) {
		reader.Fail()
		return 0
	}
	return Enum(value)
}

func readEpoch(reader *wire.Reader) lineage.Epoch { return readEnum(reader, lineage.MaxEpoch+1) }

func readBlockage(reader *wire.Reader) recovery.Blockage {
	return recovery.Blockage{Cause: readEnum(reader, recovery.CauseCount), Node: readNodeID(reader)}
}

func appendVoters(buffer []byte, voters []topology.NodeID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(voters)))
	for _, id := range voters {
		buffer = binary.AppendUvarint(buffer, uint64(id))
	}
	return buffer
}

func readVoters(reader *wire.Reader) []topology.NodeID {
	count := reader.ReadCount()
	if count > maxVoterCount {
		reader.Fail()
		return nil
	}
	voters := make([]topology.NodeID, count)
	for index := range voters {
		voters[index] = readNodeID(reader)
	}
	if !hasDistinctNodeIDs(voters) {
		reader.Fail()
		return nil
	}
	return voters
}

// appendWrite encodes a write without its version.
func appendWrite(buffer []byte, write *storage.Write) []byte {
	buffer = wire.AppendBytes(buffer, write.Key)
	if !write.Exists {
		return append(buffer, 0)
	}
	return wire.AppendBytes(binary.AppendUvarint(buffer, uint64(write.ExpiresAt)+1), write.Value)
}

func readWrite(reader *wire.Reader, version uint64) storage.Write {
	write := storage.Write{Key: reader.ReadBytes(), Record: storage.Record{Version: version}}
	if expiry := reader.ReadUvarint(); expiry != 0 {
		write.Exists, write.ExpiresAt, write.Value = true, int64(expiry-1), reader.ReadBytes()
	}
	return write
}
