package workload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// cardID numbers the cards. A cardID below the card count is also the Zipf rank.
type cardID uint64

// Shared counters and probe keys use card numbers that no preload reaches.
const (
	hotCard          cardID = 0
	firstCounterCard cardID = 1 << 40
	firstProbeCard   cardID = 1 << 41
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

// appendPrefix appends the part that the card's keys share, which ends with the hash tag.
func (c cardID) appendPrefix(buffer []byte) []byte {
	return append(strconv.AppendUint(append(buffer, keyPrefix+"{card:"...), uint64(c), 10), '}')
}

func (c cardID) getSlot() topology.Slot {
	var buffer [48]byte
	return topology.HashSlot(c.appendPrefix(buffer[:0]))
}

func (k keyID) appendName(buffer []byte, runID uint64) []byte {
	buffer = append(append(k.getCard().appendPrefix(buffer), ':'), fieldNames[k.getField()]...)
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

func (s ValueSizes) getSize(key keyID) int {
	percentile := hashPair(uint64(key), 0) % 100
	switch {
	case s == SmallValues, s == MixedValues && percentile < 50:
		return 64
	case s == MixedValues && percentile >= 95:
		return 16 << 10
	}
	return 2 << 10
}

// A value is a sequence of little-endian 64-bit words: run ID, write ID, key ID, random words, and the XXH3 of
// all preceding bytes. Later versions must keep this format, so that they can reuse loaded data.
const valueHeaderSize, checksumSize = 24, 8

func appendValue(buffer []byte, runID, writeID uint64, key keyID, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)
	for _, word := range [...]uint64{runID, writeID, uint64(key)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	var random rand.PCG
	random.Seed(runID, writeID)
	for len(buffer)-start < size-checksumSize {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer[start:]))
}

// decodeValue verifies what a read of key returned, and gives its value in the history.
func decodeValue(element *protocol.Reply, runID uint64, key keyID) (uint64, error) {
	isCounter := key.getField() == counterField
	switch {
	case element.Kind == protocol.KindNull && isCounter:
		return 0, nil
	case element.Kind == protocol.KindNull && key.isAbsent():
		return history.InitialBit, nil
	case element.Kind == protocol.KindNull:
		return 0, errors.New("the key is absent: it was lost or never loaded")
	case element.Kind != protocol.KindBulk:
		return 0, fmt.Errorf("the value has reply type %q", element.Kind)
	case key.isAbsent():
		return 0, errors.New("a key that is never written has a value")
	case isCounter:
		count, err := strconv.ParseInt(string(element.Data), 10, 64)
		if err != nil || count <= 0 {
			return 0, fmt.Errorf("the counter's %d bytes are not a positive integer", len(element.Data))
		}
		return uint64(count), nil
	}
	value := element.Data
	end := len(value) - checksumSize
	if end < valueHeaderSize || binary.LittleEndian.Uint64(value[end:]) != xxh3.Hash(value[:end]) {
		return 0, fmt.Errorf("the value of %d bytes has a wrong checksum", len(value))
	}
	if owner := keyID(binary.LittleEndian.Uint64(value[16:])); owner != key {
		return 0, fmt.Errorf("the value belongs to key %s", owner.appendName(nil, runID))
	}
	writerRunID, writeID := binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[8:])
	if writerRunID != runID {
		return hashPair(writerRunID, writeID) | history.InitialBit, nil
	}
	return writeID, nil
}
