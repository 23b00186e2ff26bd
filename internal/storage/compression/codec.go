package compression

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/base/wire"
)

// A compressed value is the DictionaryID in 8 little-endian bytes, the plain size as a uvarint, and the blocks of a zstd frame.

const (
	// MinValueSize is the size below which a value saves too few bytes for the time of its decompression.
	MinValueSize = 128
	// MaxValueSize bounds the memory and the time of one decompression, which runs on an event loop.
	MaxValueSize = 64 << 10

	dictionaryIDSize = 8
	// decoderSlack is the spare capacity that lets zstd copy in whole words.
	decoderSlack = 16
	// maxDecoderDictionaryCount bounds the tables that one decoder retains.
	maxDecoderDictionaryCount = 256
)

// ErrUnknownDictionary reports that a Set lacks the dictionary of a value.
var ErrUnknownDictionary = errors.New("the range does not have the dictionary of a compressed value")

// IsCompressible reports whether value has a suitable size, and does not look like random bytes. It reads 128 bytes.
func IsCompressible(value []byte) bool {
	// Of 128 random bytes about 101 are distinct, with a standard deviation of 4. Base64 has about 55.
	const probeCount, maxDistinctCount = 128, 84
	if len(value) < MinValueSize || len(value) > MaxValueSize {
		return false
	}
	var isSeen [256]uint8
	distinctCount := 0
	for index := range probeCount {
		probe := value[index*len(value)/probeCount]
		distinctCount += int(1 - isSeen[probe])
		isSeen[probe] = 1
	}
	return distinctCount <= maxDistinctCount
}

type encoder struct {
	blockEncoder
	block, decoded []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Compress returns the compressed form of value, or nil unless that saves an eighth. The result is deterministic.
func (d *Dictionary) Compress(value []byte) []byte {
	tables := d.getEncoderTables()
	if tables == nil || len(value) > MaxValueSize {
		return nil
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	if e.block = e.appendBlock(e.block[:0], tables, value); dictionaryIDSize+len(e.block) > len(value)*7/8 {
		return nil
	}
	compressed := binary.LittleEndian.AppendUint64(make([]byte, 0, dictionaryIDSize+binary.MaxVarintLen32+len(e.block)), uint64(d.ID))
	compressed = append(binary.AppendUvarint(compressed, uint64(len(value))), e.block...)
	// Every replica stores these bytes, so a defect of the encoder would lose the value.
	var err error
	if e.decoded, err = d.appendPlainValue(e.decoded[:0], compressed); err != nil || !bytes.Equal(e.decoded, value) {
		return nil
	}
	return compressed
}

// GetDictionaryID returns the dictionary of a compressed value.
func GetDictionaryID(compressed []byte) DictionaryID {
	id, _, _ := parseValue(compressed)
	return id
}

// GetPlainSize returns the size of the value that clients see.
func GetPlainSize(record *keyvalue.Record) int {
	if !record.Encoding.IsCompressed() {
		return len(record.Value)
	}
	_, plainSize, _ := parseValue(record.Value)
	return plainSize
}

// parseValue returns a plainSize of zero for an invalid header.
func parseValue(compressed []byte) (_ DictionaryID, plainSize int, blocks []byte) {
	reader := wire.NewReader(compressed)
	id, size := DictionaryID(reader.ReadUint64()), reader.ReadUvarint()
	if reader.GetError() != nil || size > MaxValueSize {
		return id, 0, nil
	}
	return id, int(size), compressed[len(compressed)-reader.GetRemainingSize():]
}

// Decompress makes a compressed record plain. It appends the value to buffer, and returns the extended buffer. The compressed value may
// be in the spare capacity of buffer. After an error, record is unchanged.
func (s Set) Decompress(record *keyvalue.Record, buffer []byte) ([]byte, error) {
	dictionary := s.FindDictionary(GetDictionaryID(record.Value))
	if dictionary == nil {
		return buffer, ErrUnknownDictionary
	}
	extended, err := plainValues.appendPlainValue(buffer, dictionary, record.Value)
	if err != nil {
		return buffer, fmt.Errorf("decompress a value of %d bytes with dictionary %016x: %w", len(record.Value), dictionary.ID, err)
	}
	record.CompressedSize = uint16(len(record.Value)) // It is at most seven eighths of MaxValueSize.
	record.Value, record.Encoding = slices.Clip(extended[len(buffer):]), record.Encoding.GetPlain()
	return extended, nil
}

// decoder serves all dictionaries, so that its buffers stay in the processor's cache. zstd selects one by a number in the frame header.
type decoder struct {
	*zstd.Decoder
	numbers map[*Dictionary]uint32
	frame   []byte
}

// Each decoder has its own copy of each dictionary. An event loop changes its processor often, and would use all those of the pool in turn.
var (
	preferredDecoder atomic.Pointer[decoder]
	otherDecoders    sync.Pool
)

func acquireDecoder() (*decoder, error) {
	idle := preferredDecoder.Swap(nil)
	if idle == nil {
		idle, _ = otherDecoders.Get().(*decoder)
	}
	if idle != nil && len(idle.numbers) < maxDecoderDictionaryCount {
		return idle, nil
	}
	reader, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxValueSize))
	return &decoder{Decoder: reader, numbers: map[*Dictionary]uint32{}}, err
}

func (c *decoder) releaseDecoder() {
	if !preferredDecoder.CompareAndSwap(nil, c) {
		otherDecoders.Put(c)
	}
}

func (c *decoder) getNumber(dictionary *Dictionary) (uint32, error) {
	number := c.numbers[dictionary]
	if number == 0 {
		number = uint32(len(c.numbers) + 1)
		content := bytes.Clone(dictionary.content)
		binary.LittleEndian.PutUint32(content[4:], number) // It follows the magic number.
		if err := c.ResetWithOptions(nil, zstd.WithDecoderDicts(content)); err != nil {
			return 0, err
		}
		c.numbers[dictionary] = number
	}
	return number, nil
}

func (d *Dictionary) appendPlainValue(buffer, compressed []byte) ([]byte, error) {
	_, plainSize, blocks := parseValue(compressed)
	if plainSize == 0 {
		return nil, wire.ErrMalformed
	}
	c, err := acquireDecoder()
	if err != nil {
		return nil, err
	}
	defer c.releaseDecoder()
	header := zstd.Header{SingleSegment: true, HasFCS: true, FrameContentSize: uint64(plainSize)}
	if header.DictionaryID, err = c.getNumber(d); err != nil {
		return nil, err
	}
	if c.frame, err = header.AppendTo(c.frame[:0]); err != nil {
		return nil, err
	}
	c.frame = append(c.frame, blocks...)
	// zstd gets only the spare capacity, because it counts the length of its destination toward WithDecoderMaxMemory.
	buffer = slices.Grow(buffer, plainSize+decoderSlack)
	plain, err := c.DecodeAll(c.frame, buffer[len(buffer):])
	if err == nil && len(plain) != plainSize {
		err = wire.ErrMalformed
	}
	return append(buffer, plain...), err
}
