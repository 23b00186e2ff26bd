package spill

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	maxBucketCount = 1 << 18
	hashSize       = 16
	hashesPerPage  = 64
	// maxMeanHashCount is the load at which the buckets are split. Few then need a second page.
	maxMeanHashCount = 48
)

// KeySet is a set of 128-bit key hashes. The file has the first page of every bucket, then the second, and so on.
// It is safe for concurrent use.
type KeySet struct {
	seed           uint64
	maxBucketCount int

	mutex      sync.RWMutex
	file       *File
	hashCounts []int // By bucket. Their number is a power of two.
	totalCount int
}

// NewKeySet returns an empty set, which the caller must close.
func NewKeySet() (*KeySet, error) {
	file, err := CreateFile()
	return &KeySet{seed: rand.Uint64(), maxBucketCount: maxBucketCount, file: file, hashCounts: make([]int, 1)}, err
}

// Close frees the file.
func (s *KeySet) Close() error { return s.file.Close() }

func (s *KeySet) hashKey(key []byte) [hashSize]byte { return xxh3.Hash128Seed(key, s.seed).Bytes() }

func (s *KeySet) getBucket(hash []byte) int {
	return int(binary.LittleEndian.Uint32(hash)) & (len(s.hashCounts) - 1)
}

func (s *KeySet) getOffset(bucket, index int) int64 {
	return int64((index/hashesPerPage*len(s.hashCounts)+bucket)*hashesPerPage+index%hashesPerPage) * hashSize
}

// AddKey adds key, if the set lacks it.
func (s *KeySet) AddKey(key []byte) error {
	if isPresent, err := s.HasKey(key); isPresent || err != nil {
		return err
	}
	hash := s.hashKey(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totalCount++; s.totalCount > maxMeanHashCount*len(s.hashCounts) && len(s.hashCounts) < s.maxBucketCount {
		if err := s.splitBuckets(); err != nil {
			return err
		}
	}
	return s.appendHashes(s.getBucket(hash[:]), hash[:])
}

// appendHashes takes one hash, or any number for an empty bucket.
func (s *KeySet) appendHashes(bucket int, hashes []byte) error {
	for page := range slices.Chunk(hashes, hashesPerPage*hashSize) {
		if _, err := s.file.WriteAt(page, s.getOffset(bucket, s.hashCounts[bucket])); err != nil {
			return wrapFileError(err)
		}
		s.hashCounts[bucket] += len(page) / hashSize
	}
	return nil
}

func (s *KeySet) readBucket(bucket int) ([]byte, error) {
	hashes := make([]byte, s.hashCounts[bucket]*hashSize)
	for index := 0; index < s.hashCounts[bucket]; index += hashesPerPage {
		if _, err := s.file.ReadAt(hashes[index*hashSize:min((index+hashesPerPage)*hashSize, len(hashes))], s.getOffset(bucket, index)); err != nil {
			return nil, wrapFileError(err)
		}
	}
	return hashes, nil
}

// splitBuckets moves the hashes to a file with twice as many buckets. Starting with few keeps the file's size proportional to the keys.
func (s *KeySet) splitBuckets() (err error) {
	next := &KeySet{hashCounts: make([]int, 2*len(s.hashCounts))}
	if next.file, err = CreateFile(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, next.Close()) }()
	for bucket := range s.hashCounts {
		hashes, err := s.readBucket(bucket)
		var halves [2][]byte
		for hash := range slices.Chunk(hashes, hashSize) {
			half := &halves[next.getBucket(hash)/len(s.hashCounts)]
			*half = append(*half, hash...)
		}
		if err = cmp.Or(err, next.appendHashes(bucket, halves[0]), next.appendHashes(bucket+len(s.hashCounts), halves[1])); err != nil {
			return err
		}
	}
	s.file, next.file, s.hashCounts = next.file, s.file, next.hashCounts
	return nil
}

// HasKey reports whether key was added.
func (s *KeySet) HasKey(key []byte) (bool, error) {
	hash := s.hashKey(key)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	hashes, err := s.readBucket(s.getBucket(hash[:]))
	return bytes.Contains(hashes, hash[:]), err
}
