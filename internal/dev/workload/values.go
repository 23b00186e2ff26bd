package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/dev/cardrecord"
	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// valueVersion identifies the write of a value.
type valueVersion struct{ runID, writeID uint64 }

// getHistoryValue returns the number that stands for the value in the history of runID.
func (v valueVersion) getHistoryValue(runID uint64) uint64 {
	if v.runID != runID {
		return hashPair(v.runID, v.writeID) | history.InitialBit
	}
	return v.writeID
}

// appendArgument appends the value of a write as a bulk string.
func (s ValueSizes) appendArgument(buffer []byte, version valueVersion, key keyID) []byte {
	value := payloadPool.Get().(*[]byte)
	defer payloadPool.Put(value)
	if s == CardValues || s == EncryptedCardValues {
		*value = appendRecord((*value)[:0], version, key, s == EncryptedCardValues)
	} else {
		*value = appendRandomValue((*value)[:0], version, key, s.getSize(key))
	}
	return protocol.AppendBulk(buffer, *value)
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

// A random value is a sequence of little-endian 64-bit words: run ID, write ID, key ID, random words, and the XXH3 of
// all preceding bytes. Later versions must keep this format, so that they can reuse loaded data.
const valueHeaderSize, checksumSize = 24, 8

func appendRandomValue(buffer []byte, version valueVersion, key keyID, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)
	for _, word := range [...]uint64{version.runID, version.writeID, uint64(key)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	var random rand.PCG
	random.Seed(version.hashWithKey(key), 0)
	for len(buffer)-start < size-checksumSize {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer[start:]))
}

// decodeValue verifies what a read of key returned. A counter's write ID is its count.
func decodeValue(element *protocol.Reply, runID uint64, key keyID) (valueVersion, error) {
	isCounter := key.getField() == counterField
	switch {
	case element.Kind == protocol.KindNull && isCounter:
		return valueVersion{runID, 0}, nil
	case element.Kind == protocol.KindNull && key.isAbsent():
		return valueVersion{}, nil
	case element.Kind == protocol.KindNull:
		return valueVersion{}, errors.New("the key is absent: it was lost or never loaded")
	case element.Kind != protocol.KindBulk:
		return valueVersion{}, fmt.Errorf("the value has reply type %q", element.Kind)
	case key.isAbsent():
		return valueVersion{}, errors.New("a key that is never written has a value")
	case isCounter:
		count, err := strconv.ParseInt(string(element.Data), 10, 64)
		if err != nil || count <= 0 {
			return valueVersion{}, fmt.Errorf("the counter's %d bytes are not a positive integer", len(element.Data))
		}
		return valueVersion{runID, uint64(count)}, nil
	}
	return decodeVersion(element.Data, key)
}

// decodeVersion verifies that value, in either format, is intact and belongs to key.
func decodeVersion(value []byte, key keyID) (valueVersion, error) {
	if bytes.HasPrefix(value, []byte(recordPrefix)) {
		return decodeRecordVersion(value, key)
	}
	end := len(value) - checksumSize
	if end < valueHeaderSize || binary.LittleEndian.Uint64(value[end:]) != xxh3.Hash(value[:end]) {
		return valueVersion{}, fmt.Errorf("the value of %d bytes has a wrong checksum", len(value))
	}
	if owner := keyID(binary.LittleEndian.Uint64(value[16:])); owner != key {
		return valueVersion{}, fmt.Errorf("the value belongs to key %s", owner.appendName(nil, 0))
	}
	return valueVersion{binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[8:])}, nil
}

// A card record starts with an entity tag of three 64-bit words in hexadecimal: a checksum, the run ID and the write ID.
// The checksum covers those IDs, the key ID and the rest of the record. It also masks the IDs, so the tag is incompressible.
const (
	recordPrefix  = `{"etag":"`
	entityTagSize = 24
	entityTagEnd  = len(recordPrefix) + 2*entityTagSize
)

func (v valueVersion) hashWithKey(key keyID) uint64 {
	return hashPair(uint64(key), hashPair(v.runID, v.writeID))
}

// applyMask is its own inverse.
func (v valueVersion) applyMask(checksum uint64) valueVersion {
	return valueVersion{v.runID ^ hashPair(checksum, 1), v.writeID ^ hashPair(checksum, 2)}
}

func appendRecord(buffer []byte, version valueVersion, key keyID, hasCiphertext bool) []byte {
	start, seed := len(buffer), version.hashWithKey(key)
	var tag [entityTagSize]byte
	buffer = append(hex.AppendEncode(append(buffer, recordPrefix...), tag[:]), '"')
	buffer = cardrecord.CompleteRecord(buffer, start, recordKinds[key.getField()], seed, hasCiphertext)
	checksum := xxh3.Hash(buffer[start+entityTagEnd:]) ^ seed
	version = version.applyMask(checksum)
	for index, word := range [...]uint64{checksum, version.runID, version.writeID} {
		binary.LittleEndian.PutUint64(tag[8*index:], word)
	}
	hex.Encode(buffer[start+len(recordPrefix):], tag[:])
	return buffer
}

var recordKinds = [keysPerCard]cardrecord.Kind{freezeField: cardrecord.Freeze, limitField: cardrecord.Limit, tokenField: cardrecord.Token}

func decodeRecordVersion(value []byte, key keyID) (valueVersion, error) {
	var tag [entityTagSize]byte
	text := value[len(recordPrefix):min(entityTagEnd, len(value))]
	if size, _ := hex.Decode(tag[:], text); size == entityTagSize && !bytes.ContainsAny(text, "ABCDEF") {
		checksum := binary.LittleEndian.Uint64(tag[:])
		version := valueVersion{binary.LittleEndian.Uint64(tag[8:]), binary.LittleEndian.Uint64(tag[16:])}.applyMask(checksum)
		if checksum == xxh3.Hash(value[entityTagEnd:])^version.hashWithKey(key) {
			return version, nil
		}
	}
	return valueVersion{}, fmt.Errorf("the record of %d bytes has a wrong checksum, or belongs to another key", len(value))
}
