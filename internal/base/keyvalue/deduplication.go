package keyvalue

import (
	"crypto/sha256"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// A deduplication record has the outcome of the last call of one client session in one range. Its key belongs to that range,
// whatever its slot is. No client can use such a key. It needs cluster version 10.
const (
	deduplicationKeyPrefix = "\x00leasekv:call:"
	deduplicationKeySize   = len(deduplicationKeyPrefix) + 16
)

// NewDeduplicationKey returns the key of a session's record. No user can choose a sessionID that yields the key of another user.
func NewDeduplicationKey(userName string, sessionID []byte) []byte {
	sum := sha256.Sum256(append(wire.AppendBytes(make([]byte, 0, 128), []byte(userName)), sessionID...))
	return append(append(make([]byte, 0, len(deduplicationKeyPrefix)+len(sum)), deduplicationKeyPrefix...), sum[:]...)[:deduplicationKeySize]
}

// IsDeduplicationKey reports whether key has the form of a result of NewDeduplicationKey.
func IsDeduplicationKey(key []byte) bool {
	return len(key) == deduplicationKeySize && string(key[:len(deduplicationKeyPrefix)]) == deduplicationKeyPrefix
}
