package compression

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// This file decodes the blocks that block.go writes, with tables that all readers of a dictionary share. It declines
// any other block, valid or not, and the library then decides (journal/block-decoder.md).

const (
	// copyStepSize bytes are copied at once, also beyond the end of a shorter match or run of literals.
	copyStepSize = 32
	// maxStateCount is the size of the largest FSE table of a field.
	maxStateCount = 1 << 9
)

// bitField is a number that the stream has as bitCount bits above a base.
type bitField struct {
	base, mask uint32
	bitCount   uint8
}

func newBitField(base, bitCount int) bitField {
	return bitField{uint32(base), 1<<bitCount - 1, uint8(bitCount)}
}

// readValue takes the first bits of word, and returns word with the following ones first.
func (f *bitField) readValue(word uint64) (value uint32, rest uint64) {
	word = bits.RotateLeft64(word, int(f.bitCount))
	return f.base + uint32(word)&f.mask, word
}

// fieldState is an entry of the table that decodes one field of the sequences.
type fieldState struct{ value, nextState bitField }

type fieldTable struct {
	firstState bitField
	states     [maxStateCount]fieldState
}

// buildFieldTable returns nil if d has more than maxStateCount states.
func (c *fieldCode) buildFieldTable(d distribution) *fieldTable {
	if 1<<d.accuracy > maxStateCount {
		return nil
	}
	t := &fieldTable{firstState: newBitField(0, d.accuracy)}
	var seenCounts [maxSymbolCount]int
	for index, symbol := range d.spreadSymbols() {
		number := max(d.counts[symbol], 1) + seenCounts[symbol]
		seenCounts[symbol]++
		bitCount := d.accuracy + 1 - bits.Len(uint(number))
		t.states[index] = fieldState{newBitField(invalidFieldValue, 0), newBitField(number<<bitCount-1<<d.accuracy, bitCount)}
		if int(symbol) < len(c.extraBitCounts) {
			t.states[index].value = newBitField(c.getBaseValue(symbol), int(c.extraBitCounts[symbol]))
		}
	}
	return t
}

// invalidFieldValue exceeds every count and distance of a valid block.
const invalidFieldValue = 4 * MaxValueSize

// decoderTables is the immutable form of a dictionary for decoders.
type decoderTables struct {
	literals huffmanTable
	fields   [fieldCount]*fieldTable
	// history has historySize bytes, which end at maxContentSize.
	history     historyBuffer
	historySize int
}

type historyBuffer [maxContentSize + 2*copyStepSize]byte

// valueBuffer needs no bounds check for two steps of a copy from an index of 16 bits.
type valueBuffer [MaxValueSize + 2*copyStepSize]byte

// buildDecoderTables returns nil for content that Train cannot have produced.
func buildDecoderTables(content []byte) *decoderTables {
	inspected, err := zstd.InspectDictionary(content)
	if err != nil || inspected.ContentSize() > maxContentSize {
		return nil
	}
	t := &decoderTables{historySize: inspected.ContentSize()}
	copy(t.history[maxContentSize-t.historySize:], inspected.Content())
	size := t.literals.readDescription(content[dictionaryHeaderSize:], new(weightDecoder))
	if size == 0 {
		return nil
	}
	for field, described := range readFieldDistributions(content[dictionaryHeaderSize+size:]) {
		if t.fields[field] = fieldCodes[field].buildFieldTable(described); t.fields[field] == nil {
			return nil
		}
	}
	return t
}

// paddedInput has a block at inputStart. An index of 16 bits needs no bounds check, and the decoders verify their final positions.
type paddedInput [1<<16 + wordSize]byte

const (
	inputStart = wordSize
	// maxBlockSize leaves room for the headers that are read before their position is verified.
	maxBlockSize = 1<<16 - 4*wordSize
)

// peekBits returns the 57 or more bits before the one at position, starting with the nearest as the most significant.
func (p *paddedInput) peekBits(position int) uint64 {
	return binary.LittleEndian.Uint64(p[uint16((position-57)>>3):]) << (-position & 7)
}

// findStreamEnd returns the position of the bit that marks the end of the stream before the byte at end, or zero without one.
func (p *paddedInput) findStreamEnd(start, end int) int {
	if end <= start || p[end-1] == 0 {
		return 0
	}
	return 8*(end-1) + bits.Len8(p[end-1]) - 1
}

// blockDecoder holds the buffers of one decoding. It serves all dictionaries.
type blockDecoder struct {
	input            paddedInput
	literals, output valueBuffer
	literalCount     int
	sequences        []storedSequence
	ownTable         huffmanTable // Of a block that describes one.
	weights          weightDecoder
}

var blockDecoders = sync.Pool{New: func() any { return new(blockDecoder) }}

// decodeBlock returns the plainSize bytes of block, which are valid until the next call, or nil if it declines the block.
func (d *blockDecoder) decodeBlock(tables *decoderTables, block []byte, plainSize int) []byte {
	if len(block) <= blockHeaderSize || len(block) > maxBlockSize {
		return nil
	}
	end := inputStart + copy(d.input[inputStart:], block)
	if d.readHeader(inputStart, blockHeaderSize) != lastCompressedBlock|(len(block)-blockHeaderSize)<<3 {
		return nil
	}
	if start := d.decodeLiterals(tables, inputStart+blockHeaderSize, end); start == 0 || !d.decodeSequences(tables, start, end) ||
		!d.executeSequences(plainSize, &tables.history, tables.historySize) {
		return nil
	}
	return d.output[:plainSize]
}

// readHeader returns the size bytes at start, in little-endian order.
func (d *blockDecoder) readHeader(start, size int) int {
	return int(binary.LittleEndian.Uint64(d.input[start:]) & (1<<(8*size) - 1))
}

// decodeLiterals returns the start of the sequences, or zero.
func (d *blockDecoder) decodeLiterals(tables *decoderTables, start, end int) int {
	kind, sizeFormat := int(d.input[start]&3), int(d.input[start]>>2&3)
	if kind == rawLiterals && sizeFormat == 3 {
		if d.literalCount, start = d.readHeader(start, 3)>>4, start+3; start+d.literalCount >= end {
			return 0
		}
		return start + copy(d.literals[:d.literalCount], d.input[start:])
	}
	sizeBitCount := [...]int{10, 10, 14, 18}[sizeFormat]
	header := d.readHeader(start, (4+2*sizeBitCount)/8) >> 4
	d.literalCount, start = header&(1<<sizeBitCount-1), start+(4+2*sizeBitCount)/8
	literalEnd, table := start+header>>sizeBitCount, &tables.literals
	if kind < huffmanLiterals || literalEnd >= end || d.literalCount > MaxValueSize {
		return 0
	}
	if kind == huffmanLiterals {
		size := d.ownTable.readDescription(d.input[start:literalEnd], &d.weights)
		if size == 0 {
			return 0
		}
		start, table = start+size, &d.ownTable
	}
	decode := (*huffmanTable).decodeFourStreams
	if sizeFormat == 0 {
		decode = (*huffmanTable).decodeOneStream
	}
	if !decode(table, &d.literals, d.literalCount, &d.input, start, literalEnd) {
		return 0
	}
	return literalEnd
}

func (d *blockDecoder) decodeSequences(tables *decoderTables, start, end int) bool {
	count := int(d.input[start])
	if start++; count >= 128 {
		count, start = (count-128)<<8+int(d.input[start]), start+1
	}
	if d.sequences = d.sequences[:0]; count == 0 || count > MaxValueSize/minMatchSize {
		return count == 0 && start == end && d.input[start-1] == 0
	}
	selected, modes := tables.fields, d.input[start]
	for field, code := range fieldCodes {
		switch modes >> (6 - 2*field) & 3 {
		case predefinedMode:
			selected[field] = code.predefinedStates
		case repeatMode:
		default:
			return false
		}
	}
	position := d.input.findStreamEnd(start+1, end)
	if position == 0 || modes&3 != 0 {
		return false
	}
	d.sequences = slices.Grow(d.sequences, count)[:count]
	return decodeBitstream(d.sequences, selected[literalCountField], selected[offsetField], selected[matchSizeField], &d.input, position) == 8*(start+1)
}

// decodeBitstream returns the position after the last sequence.
func decodeBitstream(sequences []storedSequence, literalCounts, offsets, matchSizes *fieldTable, input *paddedInput, position int) (endPosition int) {
	literalCountState, word := literalCounts.firstState.readValue(input.peekBits(position))
	offsetState, word := offsets.firstState.readValue(word)
	matchSizeState, _ := matchSizes.firstState.readValue(word)
	position -= int(literalCounts.firstState.bitCount + offsets.firstState.bitCount + matchSizes.firstState.bitCount)
	for index := range sequences {
		literalCount, offset, matchSize := &literalCounts.states[literalCountState%maxStateCount], &offsets.states[offsetState%maxStateCount], &matchSizes.states[matchSizeState%maxStateCount]
		next := &sequences[index]
		next.offset, word = offset.value.readValue(input.peekBits(position))
		next.matchSize, word = matchSize.value.readValue(word)
		next.literalCount, _ = literalCount.value.readValue(word)
		endPosition = position - int(offset.value.bitCount+matchSize.value.bitCount+literalCount.value.bitCount)
		// The states after the last sequence are not in the stream, and are not used.
		literalCountState, word = literalCount.nextState.readValue(input.peekBits(endPosition))
		matchSizeState, word = matchSize.nextState.readValue(word)
		offsetState, _ = offset.nextState.readValue(word)
		position = endPosition - int(literalCount.nextState.bitCount+matchSize.nextState.bitCount+offset.nextState.bitCount)
	}
	return endPosition
}

// storedSequence has the values of a sequence's fields.
type storedSequence struct{ literalCount, offset, matchSize uint32 }

// executeSequences reports whether the sequences and the literals are valid, and have filled size bytes of d.output.
func (d *blockDecoder) executeSequences(size int, history *historyBuffer, historySize int) bool {
	literalStart, position := 0, 0
	for _, stored := range d.sequences {
		next := sequence{int(stored.literalCount), int(stored.matchSize) + minFormatMatchSize, int(stored.offset) - repeatedOffsetCount}
		matchStart := position + next.literalCount
		source := matchStart - next.distance
		// A distance that is not positive refers to a repeated offset.
		if matchStart+next.matchSize > size || next.distance <= 0 {
			return false
		}
		if copyStep(d.output[uint16(position):], d.literals[uint16(literalStart):]); next.literalCount > copyStepSize {
			copy(d.output[position:matchStart], d.literals[literalStart:])
		}
		literalStart, position = literalStart+next.literalCount, matchStart+next.matchSize
		switch {
		case source+next.matchSize <= 0 && source >= -historySize:
			source += maxContentSize
			copyStep(d.output[uint16(matchStart):], history[source&(maxContentSize-1):])
			if copyStep(d.output[int(uint16(matchStart))+copyStepSize:], history[source&(maxContentSize-1)+copyStepSize:]); next.matchSize > 2*copyStepSize {
				copy(d.output[matchStart:position], history[source:])
			}
		case source < 0:
			return false
		case next.distance >= next.matchSize && next.matchSize <= copyStepSize:
			copyStep(d.output[uint16(matchStart):], d.output[uint16(source):])
		default:
			for matchStart < position { // A match may repeat its own bytes.
				matchStart += copy(d.output[matchStart:position], d.output[source:matchStart])
			}
		}
	}
	if d.literalCount-literalStart != size-position {
		return false
	}
	copy(d.output[position:size], d.literals[literalStart:])
	return true
}

// copyStep copies copyStepSize bytes without a call.
func copyStep(target, source []byte) {
	const half = copyStepSize / 2
	first, second := [half]byte(source), [half]byte(source[half:])
	*(*[half]byte)(target), *(*[half]byte)(target[half:]) = first, second
}
