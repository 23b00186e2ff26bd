package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/clock"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/wire"
)

// entryKind is the first byte of an entry's data. The values are part of the disk format.
type entryKind uint8

const (
	emptyEntry entryKind = iota // Has no data. Raft appends one at the start of each term.
	commandEntry
	rosterEntry
	voterEntry
	digestEntry
)

// requestID identifies a client write. In any log, the sequences of one origin strictly increase (rule R5).
type requestID struct {
	origin   ProcessID
	sequence uint64
}

// schedule says when an entry may become visible. The zero schedule sets no time.
type schedule struct {
	visibleAt int64 // Unix nanoseconds, a whole number of milliseconds.
	// maxWait bounds the time from the proposal until visibleAt, for nodes without a bounded clock.
	maxWait time.Duration
}

// isPast reports whether the true time has certainly reached visibleAt.
func (s schedule) isPast(now clock.Interval) bool { return s.visibleAt <= now.Earliest }

// mayBeVisible reports whether another node might show the entry. A proposal time after now proves that
// one of the two clocks is wrong.
func (s schedule) mayBeVisible(now clock.Interval) bool {
	return s.visibleAt <= now.Latest || s.getProposalTime() > now.Latest
}

func (s schedule) getProposalTime() int64 { return s.visibleAt - int64(s.maxWait) }

func appendSchedule(buffer []byte, s schedule) []byte {
	return wire.AppendUvarints(buffer, encodeDuration(time.Duration(s.visibleAt)), encodeDuration(s.maxWait))
}

func readSchedule(reader *wire.Reader) schedule {
	return schedule{visibleAt: int64(readDuration(reader)), maxWait: readDuration(reader)}
}

// keyHash announces a key in an intent. A collision only makes a read wait.
type keyHash uint32

func hashKey(key []byte) keyHash { return keyHash(xxh3.Hash(key)) }

// keySet is the hashes of the keys that an entry writes. The first is inline, since most entries write one key.
type keySet struct {
	count uint32
	first keyHash
	rest  *[]keyHash
}

func (s *keySet) addHash(hash keyHash) {
	switch s.count++; s.count {
	case 1:
		s.first = hash
	case 2:
		s.rest = &[]keyHash{hash}
	default:
		*s.rest = append(*s.rest, hash)
	}
}

func (s *keySet) hasHash(hash keyHash) bool {
	return s.first == hash && s.count > 0 || s.rest != nil && slices.Contains(*s.rest, hash)
}

func (s *keySet) hasAnyHash(hashes []keyHash) bool {
	for _, hash := range hashes {
		if s.hasHash(hash) {
			return true
		}
	}
	return false
}

func appendKeySet(buffer []byte, s *keySet) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(s.count))
	if s.count > 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(s.first))
	}
	if s.rest != nil {
		for _, hash := range *s.rest {
			buffer = binary.LittleEndian.AppendUint32(buffer, uint32(hash))
		}
	}
	return buffer
}

func readKeySet(reader *wire.Reader) (s keySet) {
	for range reader.ReadCount() {
		s.addHash(keyHash(reader.ReadUint32()))
	}
	return s
}

// membershipChange is the content of a roster entry or a voter entry.
type membershipChange struct {
	members      []member          // Sorted by node.
	changedVoter topology.NodeID   // Added if it is in voters, and otherwise removed.
	voters       []topology.NodeID // The voter set after the entry.
}

// entry is a decoded log entry. Its slices alias data. Readers access the fields up to writes, which are immutable.
type entry struct {
	storage.Position
	schedule
	keys   keySet
	writes []storage.Write

	kind    entryKind
	data    []byte
	request requestID
	reply   []byte
	change  *membershipChange

	raftEntry *pb.Entry // Set in a voter's log.

	// These fields are set when the entry joins the committed log.
	membership          *membership // After the entry.
	seenAt, committedAt clock.Instant
}

// entryOverhead approximates the memory of an entry beyond its data.
const entryOverhead = 384

func (e *entry) getMemorySize() int64 { return int64(len(e.data)) + entryOverhead }

// encodeCommand returns the data of an entry that holds the final effect of a client request.
func encodeCommand(request requestID, when schedule, reply []byte, writes []storage.Write) []byte {
	size := 48 + len(reply)
	for index := range writes {
		size += 24 + len(writes[index].Key) + len(writes[index].Value)
	}
	data := append(make([]byte, 0, size), byte(commandEntry))
	data = binary.LittleEndian.AppendUint64(data, uint64(request.origin))
	data = appendSchedule(binary.AppendUvarint(data, request.sequence), when)
	data = binary.AppendUvarint(wire.AppendBytes(data, reply), uint64(len(writes)))
	for index := range writes {
		data = appendWrite(data, &writes[index])
	}
	return data
}

func encodeRosterChange(members []member) []byte {
	return appendMembers([]byte{byte(rosterEntry)}, members)
}

func encodeVoterChange(changedVoter topology.NodeID, voters []topology.NodeID) []byte {
	return appendVoters(binary.AppendUvarint([]byte{byte(voterEntry)}, uint64(changedVoter)), voters)
}

func decodeEntry(position storage.Position, data []byte) (*entry, error) {
	e := &entry{Position: position, data: data}
	if len(data) == 0 {
		return e, nil
	}
	e.kind = entryKind(data[0])
	reader := wire.NewReader(data[1:])
	switch e.kind {
	case commandEntry:
		e.request = requestID{origin: ProcessID(reader.ReadUint64()), sequence: reader.ReadUvarint()}
		e.schedule, e.reply = readSchedule(&reader), reader.ReadBytes()
		e.writes = make([]storage.Write, reader.ReadCount())
		for index := range e.writes {
			e.writes[index] = readWrite(&reader, position.Index)
			e.keys.addHash(hashKey(e.writes[index].Key))
		}
	case rosterEntry:
		e.change = &membershipChange{members: readMembers(&reader)}
	case voterEntry:
		e.change = &membershipChange{changedVoter: readNodeID(&reader), voters: readVoters(&reader)}
		if len(e.change.voters) == 0 {
			reader.Fail()
		}
	case digestEntry:
	default:
		reader.Fail()
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("entry with term %d and index %d: %w", position.Term, position.Index, err)
	}
	return e, nil
}

func appendEntry(buffer []byte, e *entry) []byte {
	return wire.AppendBytes(wire.AppendUvarints(buffer, e.Term, e.Index), e.data)
}

// readEntry returns nil, and fails the reader, if the entry is malformed.
func readEntry(reader *wire.Reader) *entry {
	decoded, err := decodeEntry(readPosition(reader), reader.ReadBytes())
	if err != nil || reader.GetError() != nil {
		reader.Fail()
		return nil
	}
	return decoded
}

// findRecord returns the last write to key in entries.
func findRecord(entries []*entry, key []byte, hash keyHash) *storage.Record {
	for _, e := range slices.Backward(entries) {
		if !e.keys.hasHash(hash) {
			continue
		}
		for index := range e.writes {
			if bytes.Equal(e.writes[index].Key, key) {
				return &e.writes[index].Record
			}
		}
	}
	return nil
}

// entryLog is a contiguous sequence of entries. Views share its array, so it never overwrites an element.
type entryLog struct {
	base    storage.Position // The entry before the first.
	entries []*entry
}

func (l *entryLog) getLast() storage.Position {
	if len(l.entries) == 0 {
		return l.base
	}
	return l.entries[len(l.entries)-1].Position
}

func (l *entryLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

// getEntry requires base.Index < index <= the last index.
func (l *entryLog) getEntry(index uint64) *entry { return l.entries[index-l.base.Index-1] }

// getEntriesAfter requires base.Index <= index.
func (l *entryLog) getEntriesAfter(index uint64) []*entry {
	return l.entries[min(index-l.base.Index, uint64(len(l.entries))):]
}

// getPosition requires base.Index <= index <= the last index.
func (l *entryLog) getPosition(index uint64) storage.Position {
	if index == l.base.Index {
		return l.base
	}
	return l.getEntry(index).Position
}

func (l *entryLog) hasPosition(position storage.Position) bool {
	return position.Index >= l.base.Index && position.Index <= l.getLastIndex() && l.getPosition(position.Index) == position
}

// dropPrefix removes the entries up to index. It copies the rest if that is cheap, so that their memory is freed.
func (l *entryLog) dropPrefix(index uint64) {
	droppedCount, rest := int(index-l.base.Index), l.getEntriesAfter(index)
	l.base = l.getPosition(index)
	if l.entries = rest; len(rest) <= 8*droppedCount {
		l.entries = append([]*entry(nil), rest...)
	}
}
