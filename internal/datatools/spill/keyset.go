package spill

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	defaultBucketCount = 1 << 18
	hashSize           = 16
	hashesPerPage      = 64
)

// KeySet is a set of 128-bit key hashes. The file has the first page of every bucket, then the second, and so on.
// It is safe for concurrent use.
type KeySet struct {
	seed uint64
	file *File

	mutex      sync.RWMutex
	hashCounts []int // By bucket.
}

// NewKeySet returns an empty set, which the caller must close.
func NewKeySet() (*KeySet, error) {
	file, err := CreateFile()
	return &KeySet{seed: rand.Uint64(), file: file, hashCounts: make([]int, defaultBucketCount)}, err
}

// Close frees the file.
func (s *KeySet) Close() error { return s.file.Close() }

func (s *KeySet) hashKey(key []byte) (hash [hashSize]byte, bucket int) {
	sum := xxh3.Hash128Seed(key, s.seed)
	return sum.Bytes(), int(sum.Lo % uint64(len(s.hashCounts)))
}

func (s *KeySet) getOffset(bucket, index int) int64 {
	return int64((index/hashesPerPage*len(s.hashCounts)+bucket)*hashesPerPage+index%hashesPerPage) * hashSize
}

// AddKey adds key, if the set lacks it.
func (s *KeySet) AddKey(key []byte) error {
	if isPresent, err := s.HasKey(key); isPresent || err != nil {
		return err
	}
	hash, bucket := s.hashKey(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.file.WriteAt(hash[:], s.getOffset(bucket, s.hashCounts[bucket])); err != nil {
		return wrapFileError(err)
	}
	s.hashCounts[bucket]++
	return nil
}

// HasKey reports whether key was added.
func (s *KeySet) HasKey(key []byte) (bool, error) {
	hash, bucket := s.hashKey(key)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index, count := 0, s.hashCounts[bucket]; index < count; index += hashesPerPage {
		page := make([]byte, min(count-index, hashesPerPage)*hashSize)
		if _, err := s.file.ReadAt(page, s.getOffset(bucket, index)); err != nil || bytes.Contains(page, hash[:]) {
			return err == nil, wrapFileError(err)
		}
	}
	return false, nil
}
