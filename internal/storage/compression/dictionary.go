// Package compression compresses values with zstd and trained dictionaries (journal/compression.md).
//
// A range stores its dictionaries as a Set in the record of keyvalue.DictionaryKey, so its log, snapshots, digests and repairs
// carry them as they carry any key. A compressed value names its dictionary by a hash of the content.
package compression

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/klauspost/compress/zstd"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// MaxSetLength bounds the dictionaries of one range.
const MaxSetLength = 16

// DictionaryID is a prefix of the SHA-256 of a dictionary's content. The dictionaries of a Set have distinct IDs.
type DictionaryID uint64

// Dictionary is an immutable zstd dictionary. It is safe for concurrent use.
type Dictionary struct {
	ID      DictionaryID
	content []byte
	// serial is positive and unique in the process, which an ID need not be.
	serial uint64
	// getEncoderTables builds them at its first call, which only leaders make.
	getEncoderTables func() *encoderTables
}

var lastSerial atomic.Uint64

// GetSize returns the bytes that the dictionary adds to a Set.
func (d *Dictionary) GetSize() int { return len(d.content) }

// Registry gives ranges with equal dictionaries one Dictionary, and so one set of decoder tables. It retains none.
// It is safe for concurrent use.
type Registry struct {
	mutex        sync.Mutex
	dictionaries map[[sha256.Size]byte]weak.Pointer[Dictionary]
}

// InternDictionary returns the dictionary that has content, which it does not retain.
func (r *Registry) InternDictionary(content []byte) (*Dictionary, error) {
	hash := sha256.Sum256(content)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := r.dictionaries[hash].Value(); known != nil {
		return known, nil
	}
	if _, err := zstd.InspectDictionary(content); err != nil {
		return nil, fmt.Errorf("dictionary of %d bytes: %w", len(content), err)
	}
	if r.dictionaries == nil {
		r.dictionaries = map[[sha256.Size]byte]weak.Pointer[Dictionary]{}
	}
	maps.DeleteFunc(r.dictionaries, func(_ [sha256.Size]byte, known weak.Pointer[Dictionary]) bool { return known.Value() == nil })
	added := &Dictionary{ID: DictionaryID(binary.LittleEndian.Uint64(hash[:])), content: bytes.Clone(content), serial: lastSerial.Add(1)}
	added.getEncoderTables = sync.OnceValue(func() *encoderTables { return buildEncoderTables(added.content) })
	r.dictionaries[hash] = weak.Make(added)
	return added, nil
}

// Member is a dictionary of a range.
type Member struct {
	*Dictionary
	// UnusedSince is a time in Unix milliseconds from which no key has used the dictionary, or else zero.
	UnusedSince int64
}

// Set has the dictionaries of a range. It is immutable.
type Set []Member

// GetCurrent returns the dictionary for new values, or nil.
func (s Set) GetCurrent() *Dictionary {
	if len(s) == 0 || s[len(s)-1].UnusedSince != 0 {
		return nil
	}
	return s[len(s)-1].Dictionary
}

// FindDictionary returns nil if the set lacks id.
func (s Set) FindDictionary(id DictionaryID) *Dictionary {
	for _, member := range slices.Backward(s) {
		if member.ID == id {
			return member.Dictionary
		}
	}
	return nil
}

// WithCurrent returns the set in which current is the dictionary for new values, or nil if that would exceed MaxSetLength or repeat an ID.
func (s Set) WithCurrent(current *Dictionary) Set {
	others := slices.DeleteFunc(slices.Clone(s), func(member Member) bool { return member.Dictionary == current })
	if len(others) >= MaxSetLength || others.FindDictionary(current.ID) != nil {
		return nil
	}
	return append(others, Member{Dictionary: current})
}

// Encode returns the value of keyvalue.DictionaryKey, which is empty for an empty set.
func (s Set) Encode() (value []byte) {
	for _, member := range s {
		value = wire.AppendBytes(binary.AppendUvarint(value, uint64(member.UnusedSince)), member.content)
	}
	return value
}

// DecodeSet decodes the result of Set.Encode, which it does not retain.
func (r *Registry) DecodeSet(value []byte) (set Set, _ error) {
	for reader := wire.NewReader(value); reader.HasMore(); {
		unusedSince, content := reader.ReadUvarint(), reader.ReadBytes()
		if reader.GetError() != nil || len(set) == MaxSetLength {
			return nil, fmt.Errorf("dictionary %d of a set: %w", len(set), wire.ErrMalformed)
		}
		dictionary, err := r.InternDictionary(content)
		if err != nil {
			return nil, err
		}
		set = append(set, Member{dictionary, int64(unusedSince)})
	}
	return set, nil
}
