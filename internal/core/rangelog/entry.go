package rangelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/storage"
)

// EntryKind is the first byte of an entry's data. The values are part of the disk format.
type EntryKind uint8

const (
	EmptyEntry EntryKind = iota // Has no data. Raft appends one at the start of each term.
	CommandEntry
	RosterEntry
	VoterEntry
	DigestEntry
	SealEntry
	// encodedCommandEntry is the stored kind of a CommandEntry with a value that is not a plain string. Each of its writes
	// has an encoding byte. Releases before cluster version 9 reject it.
	encodedCommandEntry
	// DictionaryEntry has one write, that of keyvalue.DictionaryKey. It needs cluster version 9.
	DictionaryEntry
	// RecordRemovalEntry deletes deduplication records. It needs cluster version 10.
	RecordRemovalEntry
)

// RequestID identifies a client write. In any log, the sequences of one origin strictly increase (rule R5).
type RequestID struct {
	Origin   ProcessID
	Sequence uint64
}

// Schedule says when an entry may become visible. The zero schedule sets no time.
type Schedule struct {
	VisibleAt int64 // Unix nanoseconds, a whole number of milliseconds.
	// MaxWait bounds the time from the proposal until visibleAt, for nodes without a bounded clock.
	MaxWait time.Duration
}

// IsPast reports whether the true time has certainly reached visibleAt.
func (s Schedule) IsPast(now clock.Interval) bool { return s.VisibleAt <= now.Earliest }

// MayBeVisible reports whether another node might show the entry. A proposal time after now proves that
// one of the two clocks is wrong.
func (s Schedule) MayBeVisible(now clock.Interval) bool {
	return s.VisibleAt <= now.Latest || s.GetProposalTime() > now.Latest
}

func (s Schedule) GetProposalTime() int64 { return s.VisibleAt - int64(s.MaxWait) }

func AppendSchedule(buffer []byte, s Schedule) []byte {
	return wire.AppendUvarints(buffer, field.EncodeDuration(time.Duration(s.VisibleAt)), field.EncodeDuration(s.MaxWait))
}

func ReadSchedule(reader *wire.Reader) Schedule {
	return Schedule{VisibleAt: int64(field.ReadDuration(reader)), MaxWait: field.ReadDuration(reader)}
}

// MembershipChange is the content of a roster entry or a voter entry.
type MembershipChange struct {
	Members      []Member          // Sorted by node.
	ChangedVoter topology.NodeID   // Added if it is in voters, and otherwise removed.
	Voters       []topology.NodeID // The voter set after the entry.
}

// Entry is a decoded log entry. Its slices alias data. Readers access the fields up to writes, which are immutable.
type Entry struct {
	storage.Position
	Schedule
	Keys KeySet
	// summary and orderedCount let a search skip the entry's predecessors. They are set when it first joins a committed log.
	summary       *BlockSummary
	orderedCount  uint32
	historyOffset uint32 // In Data, or zero. It fills padding, so that DecodeEntry allocates 352 bytes.
	// Stamp has the timestamp if that is not VisibleAt. The entry is not visible before it either.
	Stamp       Schedule
	SealedUntil int64 // Seal.Until of a SealEntry, and otherwise zero.
	ExpirationEffects
	Writes []storage.Write

	Kind EntryKind
	// IsStampInexact is set if the timestamp may precede the proposal.
	IsStampInexact bool
	userOffset     uint32 // In Data, or zero.
	Data           []byte
	Request        RequestID
	Reply          []byte
	Change         *MembershipChange

	// These fields are set when the entry joins the committed log.
	Membership          *Membership // After the entry.
	SeenAt, CommittedAt clock.Instant
}

// EntryOverhead approximates the memory of an entry beyond its data.
const EntryOverhead = 384

// writeOverhead approximates the memory of each further element of Writes and Keys.
const writeOverhead = 96

func (e *Entry) GetMemorySize() int64 {
	return int64(len(e.Data)+writeOverhead*max(len(e.Writes)-1, 0)) + EntryOverhead
}

// EncodeCommand returns the data of an entry that holds the final effect of a client request.
func EncodeCommand(request RequestID, when Schedule, reply []byte, writes []storage.Write) []byte {
	kind, size := CommandEntry, 48+typicalStampSize+len(reply)
	for index := range writes {
		size += 24 + len(writes[index].Key) + len(writes[index].Value)
		if writes[index].Encoding != storage.PlainString {
			kind = encodedCommandEntry
		}
	}
	data := append(make([]byte, 0, size), byte(kind))
	data = binary.LittleEndian.AppendUint64(data, uint64(request.Origin))
	data = AppendSchedule(binary.AppendUvarint(data, request.Sequence), when)
	data = binary.AppendUvarint(wire.AppendBytes(data, reply), uint64(len(writes)))
	for index := range writes {
		if kind == encodedCommandEntry {
			data = keyvalue.AppendWriteWithEncoding(data, &writes[index])
		} else {
			data = keyvalue.AppendWrite(data, &writes[index])
		}
	}
	return data
}

// EncodeDictionaries returns the data of a DictionaryEntry. An empty value deletes the record.
func EncodeDictionaries(value []byte) []byte {
	return wire.AppendBytes([]byte{byte(DictionaryEntry)}, value)
}

// EncodeRecordRemoval returns the data of a RecordRemovalEntry.
func EncodeRecordRemoval(keys [][]byte) []byte {
	data := binary.AppendUvarint([]byte{byte(RecordRemovalEntry)}, uint64(len(keys)))
	for _, key := range keys {
		data = wire.AppendBytes(data, key)
	}
	return data
}

func (e *Entry) readRecordRemoval(reader *wire.Reader) {
	for range reader.ReadCount() {
		key := reader.ReadBytes()
		if !keyvalue.IsDeduplicationKey(key) {
			reader.Fail()
			return
		}
		e.Writes = append(e.Writes, storage.Write{Key: key, Record: storage.Record{Version: e.Index}})
		e.Keys.addHash(HashKey(key))
	}
	e.Keys.sortHashes()
}

var dictionaryKey = []byte(keyvalue.DictionaryKey)

func EncodeRosterChange(members []Member) []byte {
	return appendMembers([]byte{byte(RosterEntry)}, members)
}

func EncodeVoterChange(changedVoter topology.NodeID, voters []topology.NodeID) []byte {
	return field.AppendVoters(binary.AppendUvarint([]byte{byte(VoterEntry)}, uint64(changedVoter)), voters)
}

func DecodeEntry(position storage.Position, data []byte) (*Entry, error) {
	// Most entries have one write, which shares their allocation.
	block := &struct {
		entry  Entry
		writes [1]storage.Write
	}{}
	e := &block.entry
	e.Position, e.Data = position, data
	if len(data) == 0 {
		return e, nil
	}
	e.Kind = EntryKind(data[0])
	reader := wire.NewReader(data[1:])
	switch e.Kind {
	case CommandEntry, encodedCommandEntry:
		hasEncodings := e.Kind == encodedCommandEntry
		e.Kind = CommandEntry
		e.Request = RequestID{Origin: ProcessID(reader.ReadUint64()), Sequence: reader.ReadUvarint()}
		e.Schedule, e.Reply = ReadSchedule(&reader), reader.ReadBytes()
		writeCount := reader.ReadCount()
		e.Writes = slices.Grow(block.writes[:0], writeCount)[:writeCount]
		for index := range e.Writes {
			if hasEncodings {
				e.Writes[index] = keyvalue.ReadWriteWithEncoding(&reader, position.Index)
			} else {
				e.Writes[index] = keyvalue.ReadWrite(&reader, position.Index)
			}
			e.Keys.addHash(HashKey(e.Writes[index].Key))
		}
		e.Keys.sortHashes()
		e.readStamp(&reader)
	case RosterEntry:
		e.Change = &MembershipChange{Members: readMembers(&reader)} // Wire version 6 appends a timestamp.
	case VoterEntry:
		e.Change = &MembershipChange{ChangedVoter: field.ReadNodeID(&reader), Voters: field.ReadVoters(&reader)}
		if len(e.Change.Voters) == 0 {
			reader.Fail()
		}
	case SealEntry:
		e.SealedUntil = ReadSealTime(&reader)
	case DictionaryEntry:
		value := reader.ReadBytes()
		e.Writes = append(block.writes[:0], storage.Write{Key: dictionaryKey, Record: storage.Record{Value: value, Version: position.Index, Exists: len(value) > 0}})
		e.Keys.addHash(HashKey(dictionaryKey))
	case RecordRemovalEntry:
		e.readRecordRemoval(&reader)
	case DigestEntry:
	default:
		reader.Fail()
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("entry with term %d and index %d: %w", position.Term, position.Index, err)
	}
	return e, nil
}

// FindRecord returns the last write to key in entries, which are consecutive.
func FindRecord(entries []*Entry, key []byte, hash KeyHash) *storage.Record {
	for e := range SearchEntriesBackward(entries, WriteFilter{Hashes: []KeyHash{hash}, Now: clock.Unbounded}) {
		if !e.Keys.HasHash(hash) {
			continue
		}
		for index := range e.Writes {
			if bytes.Equal(e.Writes[index].Key, key) {
				return &e.Writes[index].Record
			}
		}
	}
	return nil
}
