package compression

import (
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/compress/fse"
)

// This file decodes the Huffman streams of a block's literals (RFC 8878, section 4.2).

const (
	maxCodeBitCount = 11
	// symbolsPerPeek codes fit in one result of peekBits.
	symbolsPerPeek = 5
	streamStride   = MaxValueSize / 4
	jumpTableSize  = 6
)

// huffmanTable is indexed by the next maxCodeBitCount bits.
type huffmanTable [1 << maxCodeBitCount]huffmanCode

type huffmanCode struct{ bitCount, symbol uint8 }

// weightDecoder holds the buffers for the description of a table.
type weightDecoder struct {
	scratch fse.Scratch
	weights [256]byte
}

// readWeights returns the weights of all symbols but the last, and the size of their description, or zero if that is invalid.
func (w *weightDecoder) readWeights(data []byte) (weights []byte, size int) {
	if len(data) == 0 {
		return nil, 0
	}
	if count := int(data[0]) - 127; count > 0 {
		if size = 1 + (count+1)/2; size > len(data) {
			return nil, 0
		}
		for index := range count {
			w.weights[index] = data[1+index/2] >> (4 - 4*(index%2)) & 15
		}
		return w.weights[:count], size
	}
	if size = 1 + int(data[0]); size > len(data) {
		return nil, 0
	}
	w.scratch.DecompressLimit, w.scratch.Out = len(w.weights)-1, w.weights[:0]
	weights, err := fse.Decompress(data[1:size], &w.scratch)
	if err != nil || len(weights) >= len(w.weights) {
		return nil, 0
	}
	return weights, size
}

// readDescription fills t, and returns the size of the description at the start of data, or zero if it is invalid.
func (t *huffmanTable) readDescription(data []byte, decoder *weightDecoder) int {
	weights, size := decoder.readWeights(data)
	// A symbol of weight w has 1<<w>>1 shares of a total that the last symbol raises to a power of two.
	var shares [maxCodeBitCount + 2]int
	total := 0
	for _, weight := range weights {
		if weight > maxCodeBitCount {
			return 0
		}
		shares[weight] += 1 << weight >> 1
		total += 1 << weight >> 1
	}
	bitCount := bits.Len(uint(total))
	lastShare := 1<<bitCount - total
	if total == 0 || bitCount > maxCodeBitCount || lastShare&(lastShare-1) != 0 {
		return 0
	}
	lastWeight := byte(bits.Len(uint(lastShare)))
	if shares[lastWeight] += lastShare; shares[1] == 0 {
		return 0
	}
	var starts [len(shares)]int
	for weight := 1; weight < len(starts)-1; weight++ {
		starts[weight+1] = starts[weight] + shares[weight]<<(maxCodeBitCount-bitCount)
	}
	for symbol, weight := range append(weights, lastWeight) {
		if weight > 0 {
			codeBitCount := bitCount + 1 - int(weight)
			elements := t[starts[weight]:][:1<<(maxCodeBitCount-codeBitCount)]
			for index := range elements {
				elements[index] = huffmanCode{uint8(codeBitCount), uint8(symbol)}
			}
			starts[weight] += len(elements)
		}
	}
	return size
}

// decodeSymbols fills output, and returns the position after it.
func (t *huffmanTable) decodeSymbols(output []byte, input *paddedInput, position int) int {
	for index := range output {
		element := t[input.peekBits(position)>>(64-maxCodeBitCount)]
		output[index], position = element.symbol, position-int(element.bitCount)
	}
	return position
}

func (t *huffmanTable) decodeOneStream(output *valueBuffer, count int, input *paddedInput, start, end int) bool {
	position := input.findStreamEnd(start, end)
	return position != 0 && t.decodeSymbols(output[:count], input, position) == 8*start
}

func (t *huffmanTable) decodeFourStreams(output *valueBuffer, count int, input *paddedInput, start, end int) bool {
	starts, streamCount := [5]int{start + jumpTableSize, 4: end}, (count+3)/4
	for index := range 3 {
		starts[index+1] = starts[index] + int(binary.LittleEndian.Uint16(input[start+2*index:]))
	}
	if starts[3] >= end || count < minFourStreamSize {
		return false
	}
	var positions [4]int
	for index := range positions {
		if positions[index] = input.findStreamEnd(starts[index], starts[index+1]); positions[index] == 0 {
			return false
		}
	}
	decodedCount := t.decodeInterleaved(output, count-3*streamCount, input, &positions)
	for index, position := range positions {
		stream := output[index*streamCount : min((index+1)*streamCount, count)]
		copy(stream[:decodedCount], output[index*streamStride:])
		if t.decodeSymbols(stream[decodedCount:], input, position) != 8*starts[index] {
			return false
		}
	}
	return true
}

// decodeInterleaved decodes up to maxCount symbols of each stream, so that their table lookups overlap, and returns that
// number. The streams start streamStride apart in output, because constant offsets need no registers.
func (t *huffmanTable) decodeInterleaved(output *valueBuffer, maxCount int, input *paddedInput, positions *[4]int) (count int) {
	for ; count+symbolsPerPeek <= maxCount; count += symbolsPerPeek {
		// The lowest bit of a word counts the bits that are shifted out.
		first, second, third, fourth := input.peekBits(positions[0])|1, input.peekBits(positions[1])|1, input.peekBits(positions[2])|1, input.peekBits(positions[3])|1
		symbols := (*[3*streamStride + symbolsPerPeek]byte)(output[count&(streamStride-1):])
		for index := range symbolsPerPeek {
			first = t.decodeSymbol(&symbols[index], first)
			second = t.decodeSymbol(&symbols[index+streamStride], second)
			third = t.decodeSymbol(&symbols[index+2*streamStride], third)
			fourth = t.decodeSymbol(&symbols[index+3*streamStride], fourth)
		}
		positions[0] -= bits.TrailingZeros64(first)
		positions[1] -= bits.TrailingZeros64(second)
		positions[2] -= bits.TrailingZeros64(third)
		positions[3] -= bits.TrailingZeros64(fourth)
	}
	return count
}

// decodeSymbol returns word without the symbol's code.
func (t *huffmanTable) decodeSymbol(symbol *byte, word uint64) uint64 {
	code := &t[word>>(64-maxCodeBitCount)]
	*symbol = code.symbol
	return word << (code.bitCount & 63)
}
