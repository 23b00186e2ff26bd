package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// A Message has the encoding of raftpb.Message. The generated code would allocate each field, and copy each value.

// Field numbers of raftpb.Message.
const (
	typeField protowire.Number = iota + 1
	toField
	fromField
	termField
	logTermField
	indexField
	entriesField
	commitField
	snapshotField
	rejectField
	rejectHintField
	contextField
	_
	responsesField
)

// Field numbers of the nested messages.
const (
	entryTypeField, entryTermField, entryIndexField, entryDataField = 1, 2, 3, 4
	changeTypeField, changeNodeField, changeContextField            = 2, 3, 4
	metadataStateField, metadataIndexField, metadataTermField       = 1, 2, 3
	snapshotMetadataField, stateVotersField                         = 2, 1
)

// appendNumberField omits a zero. Every tag has one byte.
func appendNumberField(buffer []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, byte(protowire.EncodeTag(number, protowire.VarintType))), value)
}

// beginBytesField appends what precedes a value of size bytes.
func beginBytesField(buffer []byte, number protowire.Number, size int) []byte {
	return binary.AppendUvarint(append(buffer, byte(protowire.EncodeTag(number, protowire.BytesType))), uint64(size))
}

func appendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	return append(beginBytesField(buffer, number, len(value)), value...)
}

func getChangeType(change *rangelog.MembershipChange) pb.ConfChangeType {
	if slices.Contains(change.Voters, change.ChangedVoter) {
		return pb.ConfChangeAddNode
	}
	return pb.ConfChangeRemoveNode
}

// getRaftData wraps the data of a voter entry in a raftpb.ConfChange.
func getRaftData(e *rangelog.Entry) []byte {
	if e.Kind != rangelog.VoterEntry {
		return e.Data
	}
	data := appendNumberField(nil, changeTypeField, uint64(getChangeType(e.Change)))
	return appendBytesField(appendNumberField(data, changeNodeField, uint64(e.Change.ChangedVoter)), changeContextField, e.Data)
}

// appendEntryHeader appends what precedes the dataSize bytes of the entry's Raft data.
func appendEntryHeader(buffer []byte, e *rangelog.Entry, dataSize int) []byte {
	var scratch [40]byte
	fields := scratch[:0]
	if e.Kind == rangelog.VoterEntry {
		fields = appendNumberField(fields, entryTypeField, uint64(pb.EntryConfChange))
	}
	fields = appendNumberField(appendNumberField(fields, entryTermField, e.Term), entryIndexField, e.Index)
	fields = beginBytesField(fields, entryDataField, dataSize)
	return append(beginBytesField(buffer, entriesField, len(fields)+dataSize), fields...)
}

// appendHeader appends every field but the entries.
func (m *Message) appendHeader(buffer []byte) []byte {
	for number, value := range [...]uint64{
		typeField: uint64(m.Type), toField: uint64(m.To), fromField: uint64(m.From), termField: m.Term, logTermField: m.Position.Term,
		indexField: m.Position.Index, commitField: m.CommitIndex, rejectField: wire.EncodeBool(m.IsRejected), rejectHintField: m.RejectHint,
	} {
		buffer = appendNumberField(buffer, protowire.Number(number), value)
	}
	if m.Snapshot == nil {
		return buffer
	}
	var state []byte
	for _, id := range m.Snapshot.Voters {
		state = appendNumberField(state, stateVotersField, uint64(id))
	}
	metadata := appendNumberField(appendBytesField(nil, metadataStateField, state), metadataIndexField, m.Snapshot.Index)
	metadata = appendNumberField(metadata, metadataTermField, m.Snapshot.Term)
	return appendBytesField(buffer, snapshotField, appendBytesField(nil, snapshotMetadataField, metadata))
}

// GetEncodedSize returns the number of bytes that AppendTo appends.
func (m *Message) GetEncodedSize() int {
	var scratch [96]byte
	size := len(m.appendHeader(scratch[:0]))
	for _, e := range m.Entries {
		dataSize := len(getRaftData(e))
		size += len(appendEntryHeader(scratch[:0], e, dataSize)) + dataSize
	}
	return size
}

// AppendTo appends the encoded message.
func (m *Message) AppendTo(buffer []byte) []byte {
	buffer = m.appendHeader(buffer)
	for _, e := range m.Entries {
		data := getRaftData(e)
		buffer = append(appendEntryHeader(buffer, e, len(data)), data...)
	}
	return buffer
}

// readField reads a field of either of the two wire types that raftpb uses.
func readField(reader *wire.Reader) (number protowire.Number, value uint64, data []byte) {
	number, wireType := protowire.DecodeTag(reader.ReadUvarint())
	if wireType == protowire.BytesType {
		return number, 0, reader.ReadBytes()
	}
	if wireType != protowire.VarintType {
		reader.Fail()
	}
	return number, reader.ReadUvarint(), nil
}

// DecodeMessage returns a message whose entries alias encoded.
func DecodeMessage(encoded []byte) (m Message, err error) {
	var values [rejectHintField + 1]uint64
	reader := wire.NewReader(encoded)
	for reader.HasMore() && err == nil {
		switch number, value, data := readField(&reader); {
		case number == entriesField:
			var decoded *rangelog.Entry
			decoded, err = decodeEntry(data)
			m.Entries = append(m.Entries, decoded)
		case number == snapshotField:
			m.Snapshot, err = decodeSnapshot(data)
		case number == contextField && len(data) > 0, number == responsesField:
			err = errors.New("the message has a context or responses")
		case number >= typeField && number <= rejectHintField:
			values[number] = value
		}
	}
	if values[typeField]|values[toField]|values[fromField] > math.MaxUint32 {
		reader.Fail()
	}
	if err = errors.Join(err, reader.GetError()); err != nil {
		return Message{}, err
	}
	m.Type, m.To, m.From, m.Term = MessageType(values[typeField]), topology.NodeID(values[toField]), topology.NodeID(values[fromField]), values[termField]
	m.Position = storage.Position{Term: values[logTermField], Index: values[indexField]}
	m.CommitIndex, m.IsRejected, m.RejectHint = values[commitField], values[rejectField] != 0, values[rejectHintField]
	return m, nil
}

func decodeEntry(encoded []byte) (*rangelog.Entry, error) {
	var values [entryDataField]uint64
	var entryData []byte
	reader := wire.NewReader(encoded)
	for reader.HasMore() {
		if number, value, data := readField(&reader); number == entryDataField {
			entryData = data
		} else if number >= entryTypeField && number <= entryIndexField {
			values[number] = value
		}
	}
	if err := reader.GetError(); err != nil {
		return nil, err
	}
	position, entryType := storage.Position{Term: values[entryTermField], Index: values[entryIndexField]}, pb.EntryType(values[entryTypeField])
	if entryType == pb.EntryConfChange {
		change := &pb.ConfChange{}
		if err := proto.Unmarshal(entryData, change); err != nil {
			return nil, fmt.Errorf("voter change at index %d: %w", position.Index, err)
		}
		entryData = change.GetContext()
	}
	decoded, err := rangelog.DecodeEntry(position, entryData)
	if err != nil {
		return nil, err
	}
	expectedType := pb.EntryNormal
	if decoded.Kind == rangelog.VoterEntry {
		expectedType = pb.EntryConfChange
	}
	if entryType != expectedType {
		return nil, fmt.Errorf("entry %+v of kind %d has type %v, expected %v", position, decoded.Kind, entryType, expectedType)
	}
	return decoded, nil
}

func decodeSnapshot(encoded []byte) (*storage.LogBase, error) {
	snapshot := &pb.Snapshot{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	state := snapshot.GetMetadata().GetConfState()
	if len(state.GetLearners())+len(state.GetLearnersNext())+len(state.GetVotersOutgoing()) > 0 || state.GetAutoLeave() {
		return nil, errors.New("the snapshot has learners or a joint configuration")
	}
	if slices.ContainsFunc(state.GetVoters(), func(id uint64) bool { return id > math.MaxUint32 }) {
		return nil, errors.New("the snapshot's voter set has a node ID above 32 bits")
	}
	return new(buildSnapshotBase(snapshot.GetMetadata())), nil
}
