package command

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

// Watch is a key and the state in which WATCH found it.
type Watch struct {
	Key []byte
	// Version is the Record.Version of an existing key. For an absent key it is the log index as of which WATCH
	// read, because the tombstones and the tombstone floor differ between replicas.
	Version uint64
	// Digest is the result of computeDigest. It detects a write that Version misses: after a recovery that drops
	// entries, the log uses their indexes again.
	Digest uint64
	// ExpiresAt is the key's expiration time, which is compared too: a short value and its expiration time can change in matching bits
	// and keep their Digest. It is zero if the key has none, or if a node of an earlier release has answered WATCH.
	ExpiresAt int64
}

// expirationFlag marks a watch on the wire whose version holds Watch.ExpiresAt. No record has so high a version, so
// a leader of an earlier release only compares the digest again.
const expirationFlag = 1 << 63

// encodeWatchExpirations returns the wire form of watches, which it does not modify.
func encodeWatchExpirations(watches []Watch) []Watch {
	encoded := slices.Clip(watches)
	for _, watch := range watches {
		if watch.ExpiresAt != 0 {
			encoded = append(encoded, Watch{Key: watch.Key, Version: expirationFlag | uint64(watch.ExpiresAt), Digest: watch.Digest})
		}
	}
	return encoded
}

// watchedKey is a Watch of Request.Keys[keyIndex].
type watchedKey struct {
	keyIndex        int
	version, digest uint64
}

// computeDigest returns zero for an absent key, and otherwise an odd hash that fits a RESP integer.
func computeDigest(record *storage.Record) uint64 {
	if !record.Exists {
		return 0
	}
	return xxh3.HashSeed(record.Value, uint64(record.ExpiresAt))>>1 ^ uint64(record.Encoding)<<1 | 1
}

// readWatches appends the Version and the Digest of each record, and then each expiration time, which earlier releases ignore.
func readWatches(reply []byte, _ int, _ [][]byte, records []storage.Record, _ clock.Interval) []byte {
	reply = AppendArrayHeader(reply, 3*len(records))
	for index := range records {
		reply = AppendInteger(reply, int64(records[index].Version))
		reply = AppendInteger(reply, int64(computeDigest(&records[index])))
	}
	for index := range records {
		var expiresAt int64
		if records[index].Exists {
			expiresAt = records[index].ExpiresAt
		}
		reply = AppendInteger(reply, expiresAt)
	}
	return reply
}

// WatchesExpiredKey reports whether the request is a WATCH that a local read of records cannot answer. It needs an
// entry that deletes the expired key, because a later deletion would abort the transaction.
func (r *Request) WatchesExpiredKey(records []storage.Record) bool {
	return r.GetName() == "watch" && slices.ContainsFunc(records, func(record storage.Record) bool { return !record.Exists && record.ExpiresAt != 0 })
}

// ParseWatchReply returns the watches in the reply to a WATCH request for keys. The watches alias keys.
func ParseWatchReply(keys [][]byte, reply []byte) ([]Watch, error) {
	reader, watches := bytes.NewReader(reply), make([]Watch, len(keys))
	var elementCount int
	_, err := fmt.Fscanf(reader, "*%d\n", &elementCount)
	for index := 0; index < len(keys) && err == nil; index++ {
		watches[index].Key = keys[index]
		_, err = fmt.Fscanf(reader, ":%d\n:%d\n", &watches[index].Version, &watches[index].Digest)
	}
	for index := 0; index < len(keys) && err == nil && elementCount > 2*len(keys); index++ {
		_, err = fmt.Fscanf(reader, ":%d\n", &watches[index].ExpiresAt)
	}
	if err != nil {
		return nil, fmt.Errorf("parse the WATCH reply %.100q: %w", reply, err)
	}
	return watches, nil
}

// isAnyModified reports whether a watched key has expired or was written since WATCH. A tombstone floor above the
// watched version counts as a write, because a purged tombstone may have been that of the key.
func (e *evaluation) isAnyModified(watches []watchedKey) bool {
	for _, watch := range watches {
		state := &e.states[watch.keyIndex]
		if state.isChanged || state.Version > watch.version || computeDigest(&state.Record) != watch.digest ||
			watch.version&expirationFlag != 0 && watch.version != expirationFlag|uint64(state.ExpiresAt) {
			return true
		}
	}
	return false
}
