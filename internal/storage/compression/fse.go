package compression

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// This file has the encoding half of zstd's Finite State Entropy coder (RFC 8878, section 4.1).

const (
	maxSymbolCount = 64
	// missingSymbolCost exceeds the cost of all sequences of a value.
	missingSymbolCost = 1 << 24
)

// distribution has the share of each symbol among 1<<accuracy states. A count of -1 stands for less than one state.
type distribution struct {
	accuracy int
	counts   []int
}

// readDistribution decodes an FSE table description (section 4.1.1) that zstd has validated, and returns the rest of data.
func readDistribution(data []byte) (d distribution, rest []byte) {
	bitOffset := 0
	readBits := func(bitCount int) (value int) {
		for index := range bitCount {
			value |= int(data[bitOffset/8]>>(bitOffset%8)&1) << index
			bitOffset++
		}
		return value
	}
	d.accuracy = readBits(4) + 5
	for remainingCount := 1 << d.accuracy; remainingCount > 0; {
		// The values from 0 to remainingCount+1 have a truncated binary code.
		bitCount := bits.Len(uint(remainingCount+1)) - 1
		shortCount := 2<<bitCount - remainingCount - 2
		value := readBits(bitCount)
		if value >= shortCount {
			value += readBits(1) * (1<<bitCount - shortCount)
		}
		d.counts = append(d.counts, value-1)
		remainingCount -= max(value-1, 1-value)
		for zeroCount := 3; value == 1 && zeroCount == 3; {
			zeroCount = readBits(2)
			d.counts = append(d.counts, make([]int, zeroCount)...)
		}
	}
	return d, data[(bitOffset+7)/8:]
}

// fseTable encodes symbols. A state is an index of the decoder's table, plus the size of that table.
type fseTable struct {
	accuracy int
	// states has the states of each symbol, in ascending order.
	states  []uint16
	symbols [maxSymbolCount]fseSymbol
}

type fseSymbol struct {
	// A state below threshold emits one bit less than maxBitCount. The remaining bits plus stateOffset index states.
	maxBitCount, threshold, stateOffset int16
	cost                                float32 // In bits.
}

func (d distribution) buildTable() *fseTable {
	size := 1 << d.accuracy
	t := &fseTable{accuracy: d.accuracy, states: make([]uint16, size)}
	var nextIndexes [maxSymbolCount]int
	for symbol, firstIndex := 0, 0; symbol < maxSymbolCount; symbol++ {
		if symbol >= len(d.counts) || d.counts[symbol] == 0 {
			t.symbols[symbol].cost = missingSymbolCost
			continue
		}
		count := max(d.counts[symbol], 1)
		maxBitCount := d.accuracy - bits.Len(uint(count)) + 1
		t.symbols[symbol] = fseSymbol{int16(maxBitCount), int16(count << maxBitCount), int16(firstIndex - count), float32(math.Log2(float64(size) / float64(count)))}
		nextIndexes[symbol], firstIndex = firstIndex, firstIndex+count
	}
	for index, symbol := range d.spreadSymbols() {
		t.states[nextIndexes[symbol]] = uint16(size + index)
		nextIndexes[symbol]++
	}
	return t
}

// spreadSymbols returns the symbol of each entry of the decoder's table.
func (d distribution) spreadSymbols() []uint8 {
	size := 1 << d.accuracy
	symbols, end, index := make([]uint8, size), size, 0
	for symbol, count := range d.counts {
		if count < 0 {
			end--
			symbols[end] = uint8(symbol)
		}
	}
	step := size>>1 + size>>3 + 3
	for symbol, count := range d.counts {
		for range count {
			symbols[index] = uint8(symbol)
			for index = (index + step) % size; index >= end; {
				index = (index + step) % size
			}
		}
	}
	return symbols
}

// encodeSymbol returns the state that decodes to symbol, and the number of low bits of state that lead from there to state.
func (t *fseTable) encodeSymbol(state uint16, symbol uint8) (previousState uint16, bitCount int) {
	s := &t.symbols[symbol%maxSymbolCount]
	bitCount = int(s.maxBitCount) + (int(state)-int(s.threshold))>>63
	return t.states[int(state>>(bitCount&15))+int(s.stateOffset)], bitCount
}

// bitWriter appends bits from the least significant one on. At most 56 may be written between two calls of flushBytes.
type bitWriter struct {
	output       []byte
	pending      uint64
	pendingCount int
}

// writeBits writes the low bitCount bits of value.
func (w *bitWriter) writeBits(value uint64, bitCount int) {
	w.pending |= value & (1<<(bitCount&63) - 1) << (w.pendingCount & 63)
	w.pendingCount += bitCount
}

// flushBytes moves the complete bytes to output.
func (w *bitWriter) flushBytes() {
	w.output = binary.LittleEndian.AppendUint64(w.output, w.pending)[:len(w.output)+w.pendingCount/8]
	w.pending >>= w.pendingCount & 56
	w.pendingCount &= 7
}
