package compression

import (
	"encoding/binary"
	"math/bits"
)

const (
	// minMatchSize is the number of hashed bytes. A shorter match saves little, and each match costs every reader time.
	minMatchSize = 6
	// maxHashBitCount gives an index an entry for each byte of a full dictionary.
	maxHashBitCount = 14
	// skipShift makes the search skip one more byte for every 64 without a match.
	skipShift = 6
	wordSize  = 8
	// longMatchSize is the number of bytes that tell apart the substrings of a dictionary which start alike.
	longMatchSize = 16
)

// matchIndex has a position for each hash of minMatchSize bytes. The bytes at that position may differ.
type matchIndex [1 << maxHashBitCount]uint16

const hashMultiplier = 0x9e3779b97f4a7c15

func hashPrefix(word uint64) uint64 {
	return word << (64 - 8*minMatchSize) * hashMultiplier >> (64 - maxHashBitCount)
}

func hashLongPrefix(data []byte, position int) uint64 {
	return (loadWord(data, position)*hashMultiplier ^ loadWord(data, position+longMatchSize-wordSize)) * hashMultiplier >> (64 - maxHashBitCount)
}

func loadWord(data []byte, position int) uint64 { return binary.LittleEndian.Uint64(data[position:]) }

// history is the text of a dictionary, which precedes every value. It is immutable, so a value needs no copy of its index.
type history struct {
	text []byte // At least wordSize bytes, and at most MaxValueSize.
	// These are indexed by hashPrefix and hashLongPrefix.
	index, longIndex matchIndex
}

func (h *history) buildIndex() {
	for position := range len(h.text) - wordSize + 1 {
		h.index[hashPrefix(loadWord(h.text, position))] = uint16(position)
	}
	for position := range len(h.text) - longMatchSize + 1 {
		h.longIndex[hashLongPrefix(h.text, position)] = uint16(position)
	}
}

// sequence is literalCount bytes of the literals, followed by a copy of matchSize bytes from distance bytes earlier.
type sequence struct{ literalCount, matchSize, distance int }

// matcher holds the result of findMatches.
type matcher struct {
	sequences []sequence
	literals  []byte
	index     matchIndex
}

// findMatches greedily takes the longer of a match in h and one in value, which has at most MaxValueSize bytes.
func (m *matcher) findMatches(h *history, value []byte) {
	m.sequences, m.literals = m.sequences[:0], m.literals[:0]
	shift := max(maxHashBitCount-bits.Len(uint(len(value))), 0) // A small value uses only a part of the index.
	clear(m.index[:len(m.index)>>shift])
	literalStart := 0
	for position := 1; position+wordSize <= len(value); {
		word := loadWord(value, position)
		hash := hashPrefix(word)
		historyStart, valueStart := int(h.index[hash]), int(m.index[hash>>shift])
		m.index[hash>>shift] = uint16(position)
		var before, after, distance int
		if hasEqualPrefix(word, loadWord(h.text, historyStart)) {
			if position+longMatchSize <= len(value) {
				if longStart := int(h.longIndex[hashLongPrefix(value, position)]); loadWord(h.text, longStart) == word {
					historyStart = longStart
				}
			}
			before, after = extendMatch(h.text, historyStart, value[literalStart:], position-literalStart)
			distance = len(h.text) - historyStart + position
		}
		if hasEqualPrefix(word, loadWord(value, valueStart)) {
			if valueBefore, valueAfter := extendMatch(value, valueStart, value[literalStart:], position-literalStart); valueBefore+valueAfter >= before+after {
				before, after, distance = valueBefore, valueAfter, position-valueStart
			}
		}
		if after == 0 {
			position += 1 + (position-literalStart)>>skipShift
			continue
		}
		m.literals = append(m.literals, value[literalStart:position-before]...)
		m.sequences = append(m.sequences, sequence{position - before - literalStart, before + after, distance})
		position += after
		literalStart = position
	}
	m.literals = append(m.literals, value[literalStart:]...)
}

func hasEqualPrefix(first, second uint64) bool { return (first^second)<<(64-8*minMatchSize) == 0 }

// extendMatch counts the equal bytes before sourceStart and targetStart, and from those positions on.
func extendMatch(source []byte, sourceStart int, target []byte, targetStart int) (before, after int) {
	for before < min(sourceStart, targetStart) && source[sourceStart-before-1] == target[targetStart-before-1] {
		before++
	}
	source, target = source[sourceStart:], target[targetStart:]
	limit := min(len(source), len(target))
	for ; after+wordSize <= limit; after += wordSize {
		if difference := loadWord(source, after) ^ loadWord(target, after); difference != 0 {
			return before, after + bits.TrailingZeros64(difference)/8
		}
	}
	for after < limit && source[after] == target[after] {
		after++
	}
	return before, after
}
