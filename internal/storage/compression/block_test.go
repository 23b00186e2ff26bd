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

// requireDecodableBlock bypasses Compress, whose verification would hide a defect by leaving the value plain.
func requireDecodableBlock(t *testing.T, e *blockEncoder, dictionary *Dictionary, value []byte) (isSmaller bool) {
	t.Helper()
	block := e.appendBlock(nil, dictionary.getEncoderTables(), value)
	require.Equal(t, new(blockEncoder).appendBlock(nil, dictionary.getEncoderTables(), value), block, "the block depends on earlier values")
	if len(block) >= len(value) {
		return false
	}
	plain, err := dictionary.appendPlainValue(nil, append(binary.AppendUvarint(make([]byte, dictionaryIDSize), uint64(len(value))), block...))
	require.NoError(t, err)
	require.True(t, bytes.Equal(value, plain), "a value of %d bytes has changed", len(value))
	return true
}

// generateMixedValue concatenates literals, runs, and copies of history and of itself, with sizes of every magnitude.
func generateMixedValue(random *rand.Rand, history []byte) (value []byte) {
	size, alphabetSize := 1+random.IntN(MaxValueSize>>random.IntN(10)), 1+random.IntN(256>>random.IntN(6))
	for maxPartBitCount := 3 + random.IntN(14); len(value) < size; {
		partSize := 1 + random.IntN(2<<random.IntN(maxPartBitCount))
		switch source := [][]byte{nil, nil, history, value}[random.IntN(4)]; {
		case len(source) > 0:
			source = source[random.IntN(len(source)):]
			value = append(value, source[:min(partSize, len(source))]...)
		case random.IntN(4) == 0:
			value = append(value, bytes.Repeat([]byte{byte(partSize)}, partSize)...)
		default:
			for range partSize {
				value = append(value, '0'+byte(random.IntN(alphabetSize)))
			}
		}
	}
	return value[:size]
}

func TestLibraryDecodesEveryBlock(t *testing.T) {
	random, smallerCount := rand.New(rand.NewPCG(1, 2)), 0
	var e blockEncoder
	for round := range 8 {
		dictionary := getCardDictionary()
		if round > 0 {
			shared, samples := generateRandomBytes(byte(round), 8<<round), make([][]byte, 2*MinSharingCount)
			for index := range samples {
				sample := slices.Concat(shared, generateMixedValue(random, shared))
				samples[index] = sample[:min(len(sample), maxSampleSize)]
			}
			var err error
			dictionary, err = new(Registry).InternDictionary(Train(samples))
			require.NoError(t, err)
		}
		for range 100 {
			if requireDecodableBlock(t, &e, dictionary, generateMixedValue(random, dictionary.getEncoderTables().history.text)) {
				smallerCount++
			}
		}
	}
	require.Greater(t, smallerCount, 600)
}

func TestCardsAreAsSmallAsWithTheLibrarysEncoder(t *testing.T) {
	dictionary := getCardDictionary()
	library, err := zstd.NewWriter(nil, zstd.WithEncoderDict(dictionary.content), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	require.NoError(t, err)
	var ownBytes, libraryBytes int
	for _, card := range generateCards(1e6, 200, false) {
		blocks, err := new(zstd.Header).DecodeAndStrip(library.EncodeAll(card, nil))
		require.NoError(t, err)
		ownBytes, libraryBytes = ownBytes+len(new(blockEncoder).appendBlock(nil, dictionary.getEncoderTables(), card)), libraryBytes+len(blocks)
	}
	require.Less(t, ownBytes, libraryBytes*102/100)
}

func FuzzBlock(f *testing.F) {
	f.Add(generateCards(0, 1, true)[0], uint16(0))
	f.Add([]byte("abcdefgh"), uint16(MaxValueSize/8))
	f.Add(generateRandomBytes(1, 2000), uint16(1))
	f.Fuzz(func(t *testing.T, part []byte, repeatCount uint16) {
		value := bytes.Repeat(part, min(1+int(repeatCount), MaxValueSize/max(len(part), 1)))
		requireDecodableBlock(t, new(blockEncoder), getCardDictionary(), value)
	})
}

// Dictionaries arrive in logs and snapshots, so buildEncoderTables must accept whatever the library does.
func FuzzEncoderTables(f *testing.F) {
	content := getCardDictionary().content
	tablesSize := len(content) - len(getCardDictionary().getEncoderTables().history.text)
	f.Add(content[:tablesSize])
	card := generateCards(0, 1, false)[0]
	f.Fuzz(func(t *testing.T, tables []byte) {
		if dictionary, err := new(Registry).InternDictionary(slices.Concat(tables, content[tablesSize:])); err == nil {
			require.LessOrEqual(t, dictionary.getStoredSize(card), len(card))
		}
	})
}
