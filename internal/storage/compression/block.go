package compression

import (
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// This file encodes a value as one zstd block (RFC 8878, section 3.1.1.3) with the tables of a dictionary. The library's
// encoder copies an index of 256 KiB for each value, and writes blocks that take longer to decode (journal/block-encoder.md).

// Fields of the headers.
const (
	lastCompressedBlock                                 = 1 | 2<<1
	rawLiterals, huffmanLiterals, treelessLiterals      = 0, 2, 3
	predefinedMode, repeatMode                     byte = 0, 3
)

const (
	blockHeaderSize, dictionaryHeaderSize = 3, 8
	// minFourStreamSize is the number of literals from which four Huffman streams, which decode in parallel, are worth 7 more bytes.
	minFourStreamSize = 256
	// A sequence stores its match size less minFormatMatchSize, and its distance plus repeatedOffsetCount.
	minFormatMatchSize, repeatedOffsetCount = 3, 3
)

// The fields of a sequence, in the order of their modes.
const (
	literalCountField = iota
	offsetField
	matchSizeField
	fieldCount
)

// fieldCode splits the values of a field into a symbol and extra bits, which are the low bits of the value.
type fieldCode struct {
	extraBitCounts []uint8
	predefined     *fseTable
	// smallSymbols is indexed by the value. Each power of two beyond it has one symbol.
	smallSymbols [128]uint8
}

var fieldCodes = [fieldCount]*fieldCode{
	literalCountField: newFieldCode(0, append(make([]uint8, 16), 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16),
		distribution{6, []int{4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1}}),
	offsetField: newFieldCode(1, []uint8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17},
		distribution{5, []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1}}),
	matchSizeField: newFieldCode(0, append(make([]uint8, 32), 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16),
		distribution{6, slices.Concat([]int{1, 4, 3, 2, 2, 2, 2, 2, 2}, slices.Repeat([]int{1}, 37), slices.Repeat([]int{-1}, 7))}),
}

func newFieldCode(firstValue int, extraBitCounts []uint8, predefined distribution) *fieldCode {
	c := &fieldCode{extraBitCounts: extraBitCounts, predefined: predefined.buildTable()}
	for symbol, value := uint8(0), firstValue; value < len(c.smallSymbols); symbol++ {
		for range 1 << extraBitCounts[symbol] {
			c.smallSymbols[value] = symbol
			value++
		}
	}
	return c
}

func (c *fieldCode) getSymbol(value int) uint8 {
	if value < len(c.smallSymbols) {
		return c.smallSymbols[value]
	}
	return c.smallSymbols[len(c.smallSymbols)-1] + uint8(bits.Len(uint(value/len(c.smallSymbols))))
}

// encoderTables is the immutable form of a dictionary for encoders.
type encoderTables struct {
	history  history
	literals *huff0.Scratch
	fields   [fieldCount]*fseTable
}

// buildEncoderTables returns nil for content that Train cannot have produced.
func buildEncoderTables(content []byte) *encoderTables {
	inspected, err := zstd.InspectDictionary(content)
	if err != nil || inspected.ContentSize() < wordSize || inspected.ContentSize() > MaxValueSize {
		return nil
	}
	t := &encoderTables{history: history{text: content[len(content)-inspected.ContentSize():]}}
	t.history.buildIndex()
	if t.literals, content, err = huff0.ReadTable(content[dictionaryHeaderSize:], nil); err != nil {
		return nil
	}
	for _, field := range [...]int{offsetField, matchSizeField, literalCountField} {
		var described distribution
		described, content = readDistribution(content)
		t.fields[field] = described.buildTable()
	}
	return t
}

// blockEncoder holds the buffers of one encoding. It serves all dictionaries.
type blockEncoder struct {
	matcher
	huffman huff0.Scratch
	coded   []codedSequence
}

type codedSequence struct {
	values  [fieldCount]uint32
	symbols [fieldCount]uint8
}

// appendBlock takes a value of at most MaxValueSize bytes. The block is valid only if it is smaller than value.
func (e *blockEncoder) appendBlock(buffer []byte, tables *encoderTables, value []byte) []byte {
	e.findMatches(&tables.history, value)
	start := len(buffer)
	buffer = e.appendSequences(e.appendLiterals(appendHeader(buffer, 0, blockHeaderSize), tables), tables)
	appendHeader(buffer[:start], lastCompressedBlock|uint64(len(buffer)-start-blockHeaderSize)<<3, blockHeaderSize)
	return buffer
}

// appendHeader appends the low size bytes of header, in little-endian order.
func appendHeader(buffer []byte, header uint64, size int) []byte {
	for index := range size {
		buffer = append(buffer, byte(header>>(8*index)))
	}
	return buffer
}

func (e *blockEncoder) appendLiterals(buffer []byte, tables *encoderTables) []byte {
	// The header has the type, sizeFormat, and the plain and compressed sizes in sizeBitCount bits each.
	compress, sizeFormat, sizeBitCount := huff0.Compress4X, uint64(3), 18
	e.huffman.Reuse = huff0.ReusePolicyPrefer
	switch size := len(e.literals); {
	case size < minFourStreamSize:
		compress, sizeFormat, sizeBitCount = huff0.Compress1X, 0, 10
	case size < 1<<10:
		sizeFormat, sizeBitCount = 1, 10
	default: // Only so many literals can repay a table of their own.
		e.huffman.Reuse = huff0.ReusePolicyAllow
	}
	e.huffman.TransferCTable(tables.literals)
	compressed, isReused, err := compress(e.literals, &e.huffman)
	if err != nil { // The literals are too few, or too evenly distributed.
		return append(appendHeader(buffer, rawLiterals|3<<2|uint64(len(e.literals))<<4, 3), e.literals...)
	}
	header := huffmanLiterals | sizeFormat<<2 | uint64(len(e.literals))<<4 | uint64(len(compressed))<<(4+sizeBitCount)
	if isReused {
		header |= treelessLiterals
	}
	return append(appendHeader(buffer, header, (4+2*sizeBitCount)/8), compressed...)
}

func (e *blockEncoder) appendSequences(buffer []byte, tables *encoderTables) []byte {
	count := len(e.sequences) // At most MaxValueSize/minMatchSize, which two bytes hold.
	if count >= 128 {
		buffer = append(buffer, byte(128+count>>8))
	}
	if buffer = append(buffer, byte(count)); count == 0 {
		return buffer
	}
	e.coded = slices.Grow(e.coded[:0], count)[:count]
	for index, s := range e.sequences {
		e.coded[index].values = [fieldCount]uint32{uint32(s.literalCount), uint32(s.distance + repeatedOffsetCount), uint32(s.matchSize - minFormatMatchSize)}
	}
	var selected [fieldCount]*fseTable
	var modes byte
	for field, code := range fieldCodes {
		// A dictionary's table lacks the symbols that its samples did not need.
		trained, trainedCost, predefinedCost := tables.fields[field], float32(0), float32(0)
		for index := range e.coded {
			symbol := code.getSymbol(int(e.coded[index].values[field]))
			e.coded[index].symbols[field] = symbol
			trainedCost, predefinedCost = trainedCost+trained.symbols[symbol].cost, predefinedCost+code.predefined.symbols[symbol].cost
		}
		mode := predefinedMode
		if selected[field] = code.predefined; trainedCost < predefinedCost {
			selected[field], mode = trained, repeatMode
		}
		modes |= mode << (6 - 2*field)
	}
	return e.appendBitstream(append(buffer, modes), selected)
}

// appendBitstream writes the sequences and their fields in reverse, because a decoder reads from the end.
func (e *blockEncoder) appendBitstream(buffer []byte, tables [fieldCount]*fseTable) []byte {
	w := bitWriter{output: buffer}
	var states [fieldCount]uint16
	for field, table := range tables {
		states[field] = 1 << table.accuracy
	}
	for index := len(e.coded) - 1; index >= 0; index-- {
		s := &e.coded[index]
		for _, field := range [...]int{offsetField, matchSizeField, literalCountField} {
			previousState, bitCount := tables[field].encodeSymbol(states[field], s.symbols[field])
			if index < len(e.coded)-1 { // No state follows the last sequence.
				w.writeBits(uint64(states[field]), bitCount)
			}
			states[field] = previousState
		}
		w.flushBytes()
		for _, field := range [...]int{literalCountField, matchSizeField, offsetField} {
			w.writeBits(uint64(s.values[field]), int(fieldCodes[field].extraBitCounts[s.symbols[field]]))
		}
		w.flushBytes()
	}
	for _, field := range [...]int{matchSizeField, offsetField, literalCountField} {
		w.writeBits(uint64(states[field]), tables[field].accuracy)
	}
	w.writeBits(1, 1) // It marks the end, and zeros complete the byte.
	w.writeBits(0, 7)
	w.flushBytes()
	return w.output
}
