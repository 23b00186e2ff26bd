package compression

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestPlainCacheAdmitsAValueAtItsSecondMiss(t *testing.T) {
	cache, dictionary, card := new(plainCache), getCardDictionary(), generateCards(0, 1, false)[0]
	compressed := dictionary.Compress(card)
	slot := &cache[xxh3.Hash(compressed)%plainCacheSlotCount]
	for _, expectedItem := range [][]byte{nil, slices.Concat(compressed, card)} {
		_, err := cache.appendPlainValue(nil, dictionary, compressed)
		require.NoError(t, err)
		require.Equal(t, expectedItem, slot.item)
	}
	// Only the cache can answer for a dictionary without content.
	plain, err := cache.appendPlainValue(nil, &Dictionary{serial: dictionary.serial}, compressed)
	require.NoError(t, err)
	require.Equal(t, card, plain)
}

func TestPlainCacheSeparatesDictionariesWithEqualIDs(t *testing.T) {
	cache, first, card := new(plainCache), getCardDictionary(), generateCards(0, 1, false)[0]
	second, err := new(Registry).InternDictionary(bytes.ReplaceAll(first.content, []byte("schema"), []byte("SCHEMA")))
	require.NoError(t, err)
	second.ID = first.ID
	for _, dictionary := range []*Dictionary{first, first, first, second, second, first} {
		plain, err := cache.appendPlainValue(nil, dictionary, first.Compress(card))
		require.NoError(t, err)
		require.Equal(t, dictionary == first, bytes.Equal(card, plain))
	}
}

func TestPlainCacheKeepsNoResultOfADamagedValue(t *testing.T) {
	cache, compressed := new(plainCache), getCardDictionary().Compress(generateCards(0, 1, false)[0])
	for range 3 {
		_, err := cache.appendPlainValue(nil, getCardDictionary(), compressed[:len(compressed)-1])
		require.Error(t, err)
	}
}

func TestPlainCacheUnderConcurrentReadsOfCollidingValues(t *testing.T) {
	cache, dictionary := new(plainCache), getCardDictionary()
	var values, compressedValues [][]byte
	for _, card := range generateCards(0, 2*plainCacheSlotCount, false) {
		if compressed := dictionary.Compress(card[:300]); compressed != nil && xxh3.Hash(compressed)%plainCacheSlotCount < 4 {
			values, compressedValues = append(values, card[:300]), append(compressedValues, compressed)
		}
	}
	require.Greater(t, len(values), 4)
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random, buffer := rand.New(rand.NewPCG(seed, 0)), make([]byte, 1, 1<<10)
			for range 2000 {
				index := random.IntN(len(values))
				// As in a read, the plain value overwrites the compressed one.
				extended, err := cache.appendPlainValue(buffer, dictionary, append(buffer, compressedValues[index]...)[1:])
				if !assert.NoError(t, err) || !assert.Equal(t, values[index], extended[1:]) {
					return
				}
			}
		})
	}
	readers.Wait()
}
