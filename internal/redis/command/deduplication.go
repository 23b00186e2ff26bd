package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// Call identifies a transaction that its client may resend. The entry of the transaction also writes its outcome to the
// deduplication record of the client's session, where it replaces that of the session's previous call.
//
// The record's value is the Sequence, the Nonce and the RESP version, as uvarints, and then the reply, unless that is too large.
type Call struct {
	// RecordKey is a result of keyvalue.NewDeduplicationKey.
	RecordKey []byte
	// Sequence increases within a session, so a record also stops the late attempts of all earlier calls.
	Sequence uint64
	// Nonce distinguishes the calls of two copies of a process, which have the same sessions and sequences.
	Nonce uint64
	// Keyspace is the same in all attempts, because the ranges of another keyspace lack the record.
	Keyspace topology.KeyspaceID
	// IsPipeline states that the commands share the transaction only to share its record, and need not be atomic.
	// The change stream then gets the writes of each.
	IsPipeline bool
}

func (c *Call) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(wire.AppendBytes(buffer, c.RecordKey), c.Sequence, c.Nonce, uint64(c.Keyspace), wire.EncodeBool(c.IsPipeline))
}

func readCall(reader *wire.Reader) *Call {
	call := &Call{RecordKey: reader.ReadBytes(), Sequence: reader.ReadUvarint(), Nonce: reader.ReadUvarint()}
	keyspace := reader.ReadUvarint()
	call.IsPipeline = reader.ReadBool()
	if call.Keyspace = topology.KeyspaceID(keyspace); uint64(call.Keyspace) != keyspace || !keyvalue.IsDeduplicationKey(call.RecordKey) {
		reader.Fail()
	}
	return call
}

// attachCall gives a decoded transaction its record, unless it has no write command, as with a user who may only read.
func (r *Request) attachCall(call *Call) {
	if r.NeedsVersion10 = true; slices.ContainsFunc(r.operations, func(o operation) bool { return o.spec.Flags&FlagWrite != 0 }) {
		r.call, r.storedKeys = call, append(slices.Clip(r.Keys), call.RecordKey)
		r.hasIndependentKeys = call.IsPipeline && len(r.watches) == 0 &&
			!slices.ContainsFunc(r.operations, func(o operation) bool { return len(o.keyIndexes) > 1 })
	}
}

// GetStoredKeys returns the keys whose records the leader passes to Evaluate: Keys, and then that of any deduplication record.
func (r *Request) GetStoredKeys() [][]byte {
	if r.call == nil {
		return r.Keys
	}
	return r.storedKeys
}

// CheckCallKeyspace returns a refusal if the request has a Call that names another keyspace, and otherwise nil.
func (r *Request) CheckCallKeyspace(keyspace topology.KeyspaceID) (refusal []byte) {
	if r.call == nil || r.call.Keyspace == keyspace {
		return nil
	}
	return fmt.Appendf(nil, protocol.OtherKeyspaceFormat, keyspace)
}

// CreatesRecord reports whether outcome, which was evaluated on records, writes a deduplication record that did not exist.
func (r *Request) CreatesRecord(records []storage.Record, outcome Outcome) bool {
	return r.call != nil && !records[len(r.Keys)].Exists &&
		len(outcome.Writes) > 0 && bytes.Equal(outcome.Writes[len(outcome.Writes)-1].Key, r.call.RecordKey)
}

func (r *Request) buildRecordHeader() []byte {
	return wire.AppendUvarints(nil, r.call.Sequence, r.call.Nonce, uint64(r.protocol))
}

// findRecordedReply returns nil if the call may run, given the record of its session.
func (r *Request) findRecordedReply(record *storage.Record) []byte {
	if len(record.Value) > MaxValueSize { // UnloadedRecord.
		return AppendError(nil, errValuesTooLarge)
	}
	if sequence, _ := binary.Uvarint(record.Value); !record.Exists || sequence < r.call.Sequence {
		return nil
	}
	switch reply, isSameCall := bytes.CutPrefix(record.Value, r.buildRecordHeader()); {
	case !isSameCall || record.Encoding != keyvalue.DeduplicationRecord:
		return []byte(protocol.ReplySessionReused)
	case len(reply) == 0:
		return []byte(protocol.ReplyNotRetained)
	default:
		return reply
	}
}

// addRecord adds the write of the deduplication record to the outcome of a call whose other writes have writtenSize bytes.
func (r *Request) addRecord(outcome *Outcome, writtenSize int) {
	value := r.buildRecordHeader()
	if len(value)+len(outcome.Reply) <= min(MaxValueSize, MaxRequestSize-writtenSize) {
		value = append(value, outcome.Reply...)
	}
	outcome.Writes = append(outcome.Writes, storage.Write{Key: r.call.RecordKey, Record: storage.Record{Value: value, Exists: true, Encoding: keyvalue.DeduplicationRecord}})
	if outcome.PassedExpirations != nil {
		outcome.PassedExpirations = append(outcome.PassedExpirations, 0)
	}
}
