package workload

import (
	"encoding/binary"
	"strconv"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// cardID numbers the cards. A cardID below the card count is also the Zipf rank.
type cardID uint64

// Shared counters and probe keys use card numbers that no preload reaches.
const (
	hotCard          cardID = 0
	firstCounterCard cardID = 1 << 40
	firstProbeCard   cardID = 1 << 42
	firstTimedCard   cardID = 1 << 43
)

// field is one key of a card.
type field uint8

const (
	freezeField field = iota
	limitField
	tokenField
	counterField // The key name contains the run ID, so that the counter starts at zero in every run.
	fieldCount

	keysPerCard = 3
)

var fieldNames = [fieldCount]string{"freeze", "limit", "token", "spent:"}

// keyID identifies a key in the history.
type keyID uint64

func (c cardID) getKey(f field) keyID { return keyID(c)*keyID(fieldCount) + keyID(f) }
func (k keyID) getCard() cardID       { return cardID(k / keyID(fieldCount)) }
func (k keyID) getField() field       { return field(k % keyID(fieldCount)) }

// isAbsent reports whether the key is never written, as holds for a tenth of the tokens.
func (k keyID) isAbsent() bool { return k.getField() == tokenField && k.getCard()%10 == 9 }

// keyPrefix separates every key of the workload from the application's. It is outside the hash tag.
const keyPrefix = "leasekv:bench:"

// EvenProbeKeyPattern matches every second key of each site's freeze probe. Their names contain the run ID, so each is written only once.
const EvenProbeKeyPattern = keyPrefix + "*[02468]}:probe-*:freeze"

// appendPrefix appends the part that the card's keys share, which ends with the hash tag.
func (c cardID) appendPrefix(buffer []byte) []byte {
	return append(strconv.AppendUint(append(buffer, keyPrefix+"{card:"...), uint64(c), 10), '}')
}

func (c cardID) getSlot() topology.Slot {
	var buffer [48]byte
	return topology.HashSlot(c.appendPrefix(buffer[:0]))
}

func (k keyID) appendName(buffer []byte, runID uint64) []byte {
	buffer = append(k.getCard().appendPrefix(buffer), ':')
	if k.getCard() >= firstProbeCard {
		buffer = append(strconv.AppendUint(append(buffer, "probe-"...), runID, 36), ':')
	}
	buffer = append(buffer, fieldNames[k.getField()]...)
	if k.getField() == counterField {
		buffer = strconv.AppendUint(buffer, runID, 36)
	}
	return buffer
}

func hashPair(first, second uint64) uint64 {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], first)
	return xxh3.HashSeed(buffer[:], second)
}

// keySet has one bit for each key of the cards. Other keys share those bits, so it can have false positives.
type keySet []atomic.Uint64

func newKeySet(cardCount cardID) keySet { return make(keySet, cardCount.getKey(0)/64+1) }

func (s keySet) addKey(key keyID)      { s[key/64%keyID(len(s))].Or(1 << (key % 64)) }
func (s keySet) hasKey(key keyID) bool { return s[key/64%keyID(len(s))].Load()>>(key%64)&1 != 0 }
