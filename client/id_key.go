package client

import (
	"bytes"
	"crypto/rand"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// An ID key is its command's key, idKeyMarker, randomLength characters (100 bits) and a slot suffix. The common prefix
	// gives it the permissions of that key, under each pattern that ends with a wildcard.
	idKeyMarker      = ":leasekv-once:"
	randomLength     = 20
	slotSuffixLength = 4
	// idKeyMargin is how long an ID key outlasts the deadline of its write. It exceeds the time for which a leader queues
	// an attempt that it has accepted.
	idKeyMargin = 20 * time.Second
)

// getSlotSuffixes returns a suffix with each slot. The hash is linear, so in place of zero bytes, a suffix changes the slot
// of a key without a hash tag by an exclusive or with its own.
var getSlotSuffixes = sync.OnceValue(func() *[topology.SlotCount][slotSuffixLength]byte {
	const alphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	suffixes := new([topology.SlotCount][slotSuffixLength]byte)
	for number, missingCount := 0, topology.SlotCount; missingCount > 0; number++ {
		var suffix [slotSuffixLength]byte
		for index, rest := 0, number; index < len(suffix); index, rest = index+1, rest/len(alphabet) {
			suffix[index] = alphabet[rest%len(alphabet)]
		}
		if slot := topology.HashSlot(suffix[:]); suffixes[slot][0] == 0 {
			suffixes[slot], missingCount = suffix, missingCount-1
		}
	}
	return suffixes
})

// createIDKey returns a new key in the slot of key.
func createIDKey(key string) string {
	idKey := append([]byte(key+idKeyMarker+rand.Text()[:randomLength]), make([]byte, slotSuffixLength)...)
	copy(idKey[len(idKey)-slotSuffixLength:], getSlotSuffixes()[hashSlot(key)^topology.HashSlot(idKey)][:])
	return string(idKey)
}

func isIDKey(key string) bool {
	return strings.HasSuffix(key[:max(len(key)-randomLength-slotSuffixLength, 0)], idKeyMarker)
}

// limitErrorPattern matches a node's limits on a request, and not a script's error such as "amount exceeds the limit".
var limitErrorPattern = regexp.MustCompile(`^-(ERR|EXECABORT) .*\b(size|count|memory) .*exceeds the limit of \d+\r\n`)

// mayConcernIDKey reports whether the command of an error reply might succeed without ONCE: the user may lack the permission
// for the ID key, that key or its value may exceed a limit, and its expiry needs the time.
func mayConcernIDKey(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-NOPERM ")) || limitErrorPattern.Match(reply) ||
		bytes.Contains(reply, []byte("needs the current time"))
}
