package compression

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// requireEqualDecodings reports whether blockDecoder accepts block. If so, the library must return the same value.
func requireEqualDecodings(t *testing.T, dictionary *Dictionary, block []byte, plainSize int) (isAccepted bool) {
	t.Helper()
	decoder := blockDecoders.Get().(*blockDecoder) // Its buffers have the bytes of earlier values.
	defer blockDecoders.Put(decoder)
	plain := decoder.decodeBlock(dictionary.getDecoderTables(), block, plainSize)
	if plain == nil {
		return false
	}
	expected, err := dictionary.appendWithLibrary(nil, plainSize, block)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, plain), "the decoders differ for a value of %d bytes", plainSize)
	return true
}

func TestDecodersAgreeOnDamagedBlocks(t *testing.T) {
	random, dictionary, acceptedCount := rand.New(rand.NewPCG(3, 4)), getCardDictionary(), 0
	var e blockEncoder
	for _, value := range slices.Concat(generateCards(1e6, 20, false), generateCards(1e6, 20, true), make([][]byte, 60)) {
		if value == nil {
			value = generateMixedValue(random, dictionary.getEncoderTables().history.text)
		}
		block := e.appendBlock(nil, dictionary.getEncoderTables(), value)
		for range 200 {
			damaged := slices.Clone(block)
			damaged[random.IntN(1+len(block)>>random.IntN(8))%len(block)] ^= 1 << random.IntN(8)
			if requireEqualDecodings(t, dictionary, damaged, len(value)) {
				acceptedCount++
			}
		}
	}
	require.Greater(t, acceptedCount, 1000)
}

// Values that the library has encoded may have repeated offsets, tables of their own, and matches that start in the dictionary and end in the value.
func TestBlocksOfTheLibrarysEncoderDecode(t *testing.T) {
	random, dictionary := rand.New(rand.NewPCG(5, 6)), getCardDictionary()
	library, err := zstd.NewWriter(nil, zstd.WithEncoderDict(dictionary.content), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	require.NoError(t, err)
	values := generateCards(1e6, 50, false)
	for range 200 {
		values = append(values, generateMixedValue(random, dictionary.getEncoderTables().history.text))
	}
	for _, value := range values {
		blocks, err := new(zstd.Header).DecodeAndStrip(library.EncodeAll(value, nil))
		require.NoError(t, err)
		plain, err := dictionary.appendPlainValue(nil, append(binary.AppendUvarint(make([]byte, dictionaryIDSize), uint64(len(value))), blocks...))
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, plain), "a value of %d bytes has changed", len(value))
	}
}

func FuzzDecodersAgree(f *testing.F) {
	dictionary := getCardDictionary()
	for _, value := range [][]byte{generateCards(0, 1, false)[0], generateCards(0, 1, true)[0], generateCards(0, 1, false)[0][:200], bytes.Repeat([]byte("abc"), 100), bytes.Repeat(generateRandomBytes(1, 50), 3)} {
		f.Add(new(blockEncoder).appendBlock(nil, dictionary.getEncoderTables(), value)[blockHeaderSize:], uint16(len(value)-1))
	}
	f.Fuzz(func(t *testing.T, content []byte, lastIndex uint16) {
		requireEqualDecodings(t, dictionary, append(appendHeader(nil, lastCompressedBlock|uint64(len(content))<<3, blockHeaderSize), content...), int(lastIndex)+1)
	})
}
