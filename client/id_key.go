package client

import (
	"bytes"
	"crypto/rand"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Before cluster version 10, the client deduplicates a call by putting each of its commands under ONCE.

const (
	// An ID key is its command's key, a marker, randomLength characters (100 bits) and a slot suffix. The common prefix
	// gives it the permissions of that key, under each pattern that ends with a wildcard.
	randomLength     = protocol.AutomaticIDKeySuffixLength - slotSuffixLength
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
	idKey := append([]byte(key+protocol.AutomaticIDKeyMarker+rand.Text()[:randomLength]), make([]byte, slotSuffixLength)...)
	copy(idKey[len(idKey)-slotSuffixLength:], getSlotSuffixes()[hashSlot(key)^topology.HashSlot(idKey)][:])
	return string(idKey)
}

func isIDKey(key string) bool { return protocol.IsAutomaticIDKey(key) }

// createIDKeys returns a new ID key, or "", for each command. It returns nil if no command needs one and can have it.
func createIDKeys(commands []Command) (idKeys []string) {
	for index, command := range commands {
		if command.isWrite() && command.idKey == "" && isOneSlot(command.keys) {
			if idKeys == nil {
				idKeys = make([]string, len(commands))
			}
			idKeys[index] = createIDKey(command.keys[0])
		}
	}
	return idKeys
}

// canResendWithIDKeys reports whether an attempt stores the ID keys of all commands or of none. A resend would run a command
// without one after the later commands of the first attempt.
func canResendWithIDKeys(commands []Command) bool {
	return !slices.ContainsFunc(commands, func(command Command) bool {
		return !command.isWrite() || len(commands) > 1 && command.mayFailWithoutIDKey()
	})
}

// mayFailWithoutIDKey is true for a script, which a node may lack, and for a command whose reply may be too large for its ID key.
func (c Command) mayFailWithoutIDKey() bool {
	name := strings.ToUpper(c.arguments[0])
	return c.isScript() || strings.Contains(name, "GET") ||
		name == "SET" && slices.ContainsFunc(c.arguments[min(3, len(c.arguments)):], func(option string) bool { return strings.EqualFold(option, "GET") })
}

// limitErrorPattern matches a node's limits on a request, and not a script's error such as "amount exceeds the limit".
var limitErrorPattern = regexp.MustCompile(`^-(ERR|EXECABORT) .*\b(size|count|memory) .*exceeds the limit of \d+\r\n`)

// mayConcernIDKey reports whether the command of an error reply might succeed without ONCE: the user may lack the permission
// for the ID key, that key may be in another keyspace, it or its value may exceed a limit or the capacity, and its expiry needs the time.
func mayConcernIDKey(reply []byte) bool {
	hasCode := func(code string) bool { return bytes.HasPrefix(reply, []byte("-"+code+" ")) }
	return slices.ContainsFunc([]string{"NOPERM", "CROSSSLOT", "WRONGSITE", "OOM"}, hasCode) || limitErrorPattern.Match(reply) ||
		bytes.Contains(reply, []byte("needs the current time"))
}
