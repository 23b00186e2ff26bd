package rangelog

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// KeyHash announces a key in an intent. A collision only makes a read wait.
type KeyHash uint32

func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// KeySet is the hashes of the keys that an entry writes. The first is inline, since most entries write one key.
type KeySet struct {
	Count uint32
	first KeyHash
	rest  *[]KeyHash // Sorted.
}

// NewSingleKeySet returns the set of an entry that writes one key.
func NewSingleKeySet(hash KeyHash) KeySet { return KeySet{Count: 1, first: hash} }

// GetFirstHash requires a Count of at least one.
func (s *KeySet) GetFirstHash() KeyHash { return s.first }

func (s *KeySet) addHash(hash KeyHash) {
	switch s.Count++; s.Count {
	case 1:
		s.first = hash
	case 2:
		s.rest = &[]KeyHash{hash}
	default:
		*s.rest = append(*s.rest, hash)
	}
}

// sortHashes follows the last addHash.
func (s *KeySet) sortHashes() {
	if s.rest != nil {
		slices.Sort(*s.rest)
	}
}

func (s *KeySet) appendHashes(hashes []KeyHash) []KeyHash {
	if s.Count > 0 {
		hashes = append(hashes, s.first)
	}
	if s.rest != nil {
		hashes = append(hashes, *s.rest...)
	}
	return hashes
}

func (s *KeySet) HasHash(hash KeyHash) bool {
	return s.first == hash && s.Count > 0 || s.rest != nil && containsHash(*s.rest, hash)
}

func containsHash(sorted []KeyHash, hash KeyHash) bool {
	_, isFound := slices.BinarySearch(sorted, hash)
	return isFound
}

func (s *KeySet) HasAnyHash(hashes []KeyHash) bool {
	for _, hash := range hashes {
		if s.HasHash(hash) {
			return true
		}
	}
	return false
}

func AppendKeySet(buffer []byte, s *KeySet) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(s.Count))
	if s.Count > 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(s.first))
	}
	if s.rest != nil {
		for _, hash := range *s.rest {
			buffer = binary.LittleEndian.AppendUint32(buffer, uint32(hash))
		}
	}
	return buffer
}

func ReadKeySet(reader *wire.Reader) (s KeySet) {
	for range reader.ReadCount() {
		s.addHash(KeyHash(reader.ReadUint32()))
	}
	s.sortHashes()
	return s
}

func AppendKeyHashes(hashes []KeyHash, keys [][]byte) []KeyHash {
	for _, key := range keys {
		hashes = append(hashes, HashKey(key))
	}
	return hashes
}
