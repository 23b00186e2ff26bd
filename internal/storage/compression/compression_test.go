package compression

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/dev/cardrecord"
)

func generateCards(firstSeed, count int, hasCiphertext bool) (cards [][]byte) {
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		cards = append(cards, cardrecord.AppendRecord(nil, cardrecord.Kind(seed%3), uint64(seed), hasCiphertext))
	}
	return cards
}

func generateRandomBytes(seed byte, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value) // It never fails.
	return value
}

var getCardDictionary = sync.OnceValue(func() *Dictionary {
	return new(Registry).TrainCandidate(generateCards(0, DefaultSampleCount, false), nil)
})

func newCompressedRecord(value []byte) keyvalue.Record {
	return keyvalue.Record{Value: value, Exists: true, Encoding: keyvalue.PlainHash.GetCompressed()}
}

func TestUnseenCardsShrinkToAThird(t *testing.T) {
	set := Set{}.WithCurrent(getCardDictionary())
	var plainBytes, storedBytes int
	for _, card := range generateCards(1e6, 300, false) {
		require.True(t, IsCompressible(card))
		compressed := set.GetCurrent().Compress(card)
		plainBytes, storedBytes = plainBytes+len(card), storedBytes+len(compressed)
		// As in a read, the plain value overwrites the compressed one.
		buffer := append(append(make([]byte, 0, 8<<10), "prefix"...), compressed...)
		record := newCompressedRecord(buffer[6:])
		require.Equal(t, len(card), GetPlainSize(&record))
		buffer, err := set.Decompress(&record, buffer[:6])
		require.NoError(t, err)
		require.Equal(t, keyvalue.Record{Value: card, Exists: true, CompressedSize: uint16(len(compressed)), Encoding: keyvalue.PlainHash}, record)
		require.Equal(t, "prefix"+string(card), string(buffer))
	}
	require.Less(t, 3*storedBytes, plainBytes)
}

// The values of a multi-key read, and those of a frame of changes, share one buffer.
func TestDecompressAppendsBeyondMaxValueSize(t *testing.T) {
	set := Set{}.WithCurrent(getCardDictionary())
	values := append(generateCards(0, 100, false), make([]byte, MaxValueSize))
	var buffer []byte
	for _, value := range values {
		record := newCompressedRecord(set.GetCurrent().Compress(value))
		var err error
		buffer, err = set.Decompress(&record, buffer)
		require.NoError(t, err)
		require.Equal(t, value, record.Value)
	}
	require.Equal(t, slices.Concat(values...), buffer)
}

func TestOnlySuitableValuesAreCompressed(t *testing.T) {
	for seed := range byte(200) {
		require.False(t, IsCompressible(generateRandomBytes(seed, 2<<10)))
	}
	for size, isExpected := range map[int]bool{MinValueSize - 1: false, MinValueSize: true, MaxValueSize: true, MaxValueSize + 1: false} {
		require.Equal(t, isExpected, IsCompressible(make([]byte, size)), "size %d", size)
	}
	require.NotNil(t, getCardDictionary().Compress(bytes.Join(generateCards(0, 40, true), nil)[:MaxValueSize]))
	require.Nil(t, getCardDictionary().Compress(generateRandomBytes(1, 2<<10)))
}

func TestDictionaryHasOnlySharedSubstrings(t *testing.T) {
	const secret = `"pan":"QZXJ-WKVQ-JXZW-VQKZ"`
	samples := generateCards(0, 200, false)
	for index := range MinSharingCount - 1 {
		samples[index] = append(bytes.Repeat([]byte(secret), 20), samples[index]...)
	}
	substrings := findSharedSubstrings(samples)
	require.NotEmpty(t, substrings)
	for _, substring := range substrings {
		sharing := slices.DeleteFunc(slices.Clone(samples), func(sample []byte) bool { return !bytes.Contains(sample, substring) })
		require.GreaterOrEqual(t, len(sharing), MinSharingCount, "%q", substring)
	}
	content := Train(samples)
	require.Equal(t, content, Train(samples))
	require.Contains(t, string(content), "schema_version")
	require.NotContains(t, string(content), "WKVQ")
}

func TestTrainingOnDegenerateSamples(t *testing.T) {
	for name, generateSample := range map[string]func(index int) []byte{
		"equal bytes":  func(int) []byte { return bytes.Repeat([]byte("x"), 2<<10) },
		"equal values": func(int) []byte { return generateCards(0, 1, false)[0] },
		"one literal":  func(index int) []byte { return append(bytes.Repeat([]byte("x"), 200), byte(index%2)) },
		"padded":       func(index int) []byte { return fmt.Appendf(nil, "%0300d", index) },
		"zero bytes":   func(int) []byte { return make([]byte, 128) },
		"templates":    func(index int) []byte { return generateCards(index%4, 1, false)[0][:172] },
		"hexadecimal":  func(index int) []byte { return fmt.Appendf(nil, "%x", generateRandomBytes(byte(index), 1000)) },
		"base64": func(index int) []byte {
			return base64.StdEncoding.AppendEncode(nil, generateRandomBytes(byte(index), 600))
		},
	} {
		var samples [][]byte
		for index := range 64 {
			samples = append(samples, generateSample(index))
		}
		dictionary := new(Registry).TrainCandidate(samples, nil)
		require.NotNil(t, dictionary, name)
		require.NotNil(t, dictionary.Compress(generateSample(100)), name)
		require.NotNil(t, dictionary.Compress(generateCards(0, 1, false)[0]), "%s: the tables must not exclude other values", name)
	}
}

func TestSamplerCountsEachHashTagOnce(t *testing.T) {
	var sampler Sampler
	value := make([]byte, 2*maxSampleSize)
	for index := range 100 {
		require.Nil(t, sampler.AddValue(fmt.Appendf(nil, "{card:7}:%d", index), value, 2))
	}
	require.Equal(t, [][]byte{value[:maxSampleSize], value[:maxSampleSize]}, sampler.AddValue([]byte("{card:8}:1"), value, 2))
	for index := range 2*skipFactor + 1 {
		require.Nil(t, sampler.AddValue(fmt.Append(nil, index), value, 2))
	}
	require.Len(t, sampler.AddValue([]byte("last"), value, 2), 2)
}

func TestSamplerTakesEveryKindOfACardsRecords(t *testing.T) {
	var sampler Sampler
	var samples [][]byte
	for index := 0; samples == nil; index++ {
		samples = sampler.AddValue(fmt.Appendf(nil, "{card:%d}:%d", index/3, index%3), []byte{byte(index % 3)}, 600)
	}
	for kind := range byte(3) {
		require.InDelta(t, 200, bytes.Count(slices.Concat(samples...), []byte{kind}), 40)
	}
}

func TestOnlyAClearImprovementReplacesADictionary(t *testing.T) {
	current, cards := getCardDictionary(), generateCards(1000, 100, false)
	require.Nil(t, new(Registry).TrainCandidate(cards, current))
	var againstPlain, againstItself Trial
	for _, card := range cards {
		againstPlain.AddValue(current, nil, card, len(card))
		againstItself.AddValue(current, current, card, current.getStoredSize(card))
	}
	require.Same(t, current, againstPlain.Winner)
	require.Nil(t, againstItself.Winner)
}

func TestRangesSettleOnTheLowerOfTwoEquallyGoodDictionaries(t *testing.T) {
	runTrial := func(candidate, current *Dictionary, values [][]byte) *Dictionary {
		var trial Trial
		for index := 0; trial.skippedBytes == 0; index++ {
			trial.AddValue(candidate, current, values[index], current.getStoredSize(values[index]))
		}
		return trial.Winner
	}
	lower, higher := getCardDictionary(), new(Registry).TrainCandidate(generateCards(5000, DefaultSampleCount, false), nil)
	if higher.ID < lower.ID {
		lower, higher = higher, lower
	}
	cards := generateCards(1e6, 100, false)
	require.Same(t, lower, runTrial(lower, higher, cards))
	require.Nil(t, runTrial(higher, lower, cards))
	require.Nil(t, runTrial(lower, higher, slices.Repeat([][]byte{generateRandomBytes(1, 2000)}, 100)), "neither shrinks the values")

	worse := new(Registry).TrainCandidate(generateCards(0, 2*MinSharingCount, false), nil)
	worse.ID = 0
	require.Nil(t, runTrial(worse, higher, cards))
}

func TestSetsShareDictionariesAndAreBounded(t *testing.T) {
	var registry Registry
	var set Set
	for index := range MaxSetLength + 1 {
		dictionary, err := registry.InternDictionary(append(slices.Clone(getCardDictionary().content), byte(index)))
		require.NoError(t, err)
		if index == MaxSetLength {
			require.Nil(t, set.WithCurrent(dictionary))
		} else {
			set = set.WithCurrent(dictionary)
		}
	}
	set[MaxSetLength-1].UnusedSince = 5
	require.Nil(t, set.GetCurrent())
	decoded, err := registry.DecodeSet(set.Encode())
	require.NoError(t, err)
	require.True(t, slices.Equal(set, decoded))
	require.Same(t, set[0].Dictionary, set.WithCurrent(set[0].Dictionary).GetCurrent())

	card := generateCards(1e6, 1, false)[0]
	record := newCompressedRecord(set[3].Compress(card))
	_, err = set[4:].Decompress(&record, nil)
	require.ErrorIs(t, err, ErrUnknownDictionary)
	_, err = set.Decompress(&record, nil)
	require.NoError(t, err)
	require.Equal(t, card, record.Value)
}

func FuzzDecompress(f *testing.F) {
	set := Set{}.WithCurrent(getCardDictionary())
	compressed := set.GetCurrent().Compress(make([]byte, MaxValueSize))[dictionaryIDSize:]
	f.Add(compressed)
	f.Add(append(binary.AppendUvarint(nil, 200), compressed[3:]...))
	f.Add(append(binary.AppendUvarint(nil, 1<<40), compressed[3:]...))
	f.Add(set.GetCurrent().Compress(generateCards(0, 1, false)[0])[dictionaryIDSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		record := newCompressedRecord(append(binary.LittleEndian.AppendUint64(nil, uint64(set[0].ID)), data...))
		expectedSize := GetPlainSize(&record)
		if _, err := set.Decompress(&record, nil); err == nil {
			require.Len(t, record.Value, expectedSize)
			require.LessOrEqual(t, expectedSize, MaxValueSize)
		}
	})
}

// Clients choose the samples, so no training may fail a node, or give tables on which an encoder does.
func FuzzTrain(f *testing.F) {
	f.Add(bytes.Repeat([]byte{255}, 40), []byte{255, 254}, []byte("value"))
	f.Add([]byte(`{"status":"active","id":`), []byte("0123456789abcdefghijklmnopqrstuvwxyz"), generateRandomBytes(1, 200))
	f.Fuzz(func(t *testing.T, shared, varying, later []byte) {
		samples := make([][]byte, MinSharingCount+2)
		for index := range samples {
			samples[index] = slices.Concat(shared, varying[:len(varying)*index/len(samples)], shared)
		}
		if dictionary, err := new(Registry).InternDictionary(Train(samples)); err == nil {
			for _, value := range [][]byte{slices.Concat(shared, later, shared), later, bytes.Repeat(later, 3)} {
				require.LessOrEqual(t, dictionary.getStoredSize(value), len(value))
			}
		}
	})
}

func FuzzDecodeSet(f *testing.F) {
	f.Add(Set{}.WithCurrent(new(Registry).TrainCandidate(generateCards(0, 24, false), nil)).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var registry Registry
		if set, err := registry.DecodeSet(data); err == nil {
			decoded, err := registry.DecodeSet(set.Encode())
			require.NoError(t, err)
			require.True(t, slices.Equal(set, decoded))
		}
	})
}

// BenchmarkManyDictionaries decompresses at a holder whose ranges have as many dictionaries as there are leaders.
func BenchmarkManyDictionaries(b *testing.B) {
	var sets []Set
	for _, dictionaryCount := range []int{1, 16, 128} {
		for len(sets) < dictionaryCount {
			sets = append(sets, Set{}.WithCurrent(new(Registry).TrainCandidate(generateCards(len(sets)*DefaultSampleCount, DefaultSampleCount, false), nil)))
		}
		values := generateCards(1e6, 4096, false)
		for index := range values {
			values[index] = sets[index%len(sets)].GetCurrent().Compress(values[index])
		}
		b.Run(fmt.Sprint(dictionaryCount), func(b *testing.B) {
			buffer := make([]byte, 0, 8<<10)
			for index := 0; b.Loop(); index++ {
				if _, err := sets[index%len(sets)].GetCurrent().appendPlainValue(buffer, values[index%len(values)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkRejectRandomValue(b *testing.B) {
	for value := generateRandomBytes(1, 2<<10); b.Loop(); {
		IsCompressible(value)
	}
}

// BenchmarkCodec reports the ratio, and the time for one value without plainCache.
func BenchmarkCodec(b *testing.B) {
	for _, hasCiphertext := range []bool{false, true} {
		set := Set{}.WithCurrent(new(Registry).TrainCandidate(generateCards(0, DefaultSampleCount, hasCiphertext), nil))
		cards := generateCards(1e6, 3000, hasCiphertext)
		var compressed [][]byte
		for _, card := range cards {
			compressed = append(compressed, set.GetCurrent().Compress(card))
		}
		b.Run(fmt.Sprintf("compress/ciphertext=%t", hasCiphertext), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				set.GetCurrent().Compress(cards[index%len(cards)])
			}
			b.ReportMetric(float64(len(slices.Concat(cards...)))/float64(len(slices.Concat(compressed...))), "ratio")
		})
		b.Run(fmt.Sprintf("decompress/ciphertext=%t", hasCiphertext), func(b *testing.B) {
			buffer := make([]byte, 0, 8<<10)
			for index := 0; b.Loop(); index++ {
				if _, err := set.GetCurrent().appendPlainValue(buffer, compressed[index%len(cards)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
