package replica

import (
	"encoding/binary"

	"leasekv/internal/core/field"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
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

func readEpoch(reader *wire.Reader) lineage.Epoch { return field.ReadEnum(reader, lineage.MaxEpoch+1) }

func readBlockage(reader *wire.Reader) recovery.Blockage {
	return recovery.Blockage{Cause: field.ReadEnum(reader, recovery.CauseCount), Node: field.ReadNodeID(reader)}
}
