package compression

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// MinSharingCount is the least number of samples that contain each substring of a dictionary.
	MinSharingCount = 16

	maxContentSize   = 16 << 10
	seedSize         = 8
	maxSubstringSize = 256
	// maxOccurrenceCount bounds the occurrences that are in memory at once. Samples of few templates have one for each byte.
	maxOccurrenceCount = 1 << 17
)

// trainingMutex keeps the memory of training independent of the number of engines.
var trainingMutex sync.Mutex

// Train returns the content of a dictionary for samples, or nil if the library rejects them. The result is deterministic.
//
// It consists of statistics over all samples, and of substrings that each occur whole in MinSharingCount samples. The trainers of
// zstd copy whole segments of single samples, which would keep the data of a deleted key.
func Train(samples [][]byte) []byte {
	trainingMutex.Lock()
	defer trainingMutex.Unlock()
	substrings := findSharedSubstrings(samples)
	slices.Reverse(substrings) // The end of a dictionary has the shortest offsets.
	history := bytes.Join(substrings, nil)
	if len(history) == 0 { // The library needs one. The statistics alone compress text with a small alphabet.
		history = make([]byte, seedSize)
	}
	options := zstd.BuildDictOptions{ID: 1, Contents: samples, History: history, Offsets: [3]int{1, 4, 8}, Level: zstd.SpeedFastest}
	content, err := zstd.BuildDict(options)
	if err != nil {
		options.Contents = append(slices.Clip(samples), buildMixedSample(history))
		content, err = zstd.BuildDict(options)
	}
	if err != nil {
		return nil
	}
	return content
}

// buildMixedSample returns a sample with both matches and literals, without which the library builds no tables.
// The literals have the alphabet of history, and every other byte once.
func buildMixedSample(history []byte) []byte {
	reversed := bytes.Clone(history)
	slices.Reverse(reversed)
	sample := slices.Concat(history, history, history, history, reversed)
	for value := range 256 {
		sample = append(sample, byte(value))
	}
	return sample
}

// occurrence is a position in a sample.
type occurrence struct{ sampleIndex, offset int32 }

// seed is a substring of seedSize bytes.
type seed struct {
	text                         uint64
	sampleCount, lastSampleIndex int32
}

// findSharedSubstrings extends each seed that no earlier result contains, from the most frequent one on.
func findSharedSubstrings(samples [][]byte) (substrings [][]byte) {
	isCovered, size := map[uint64]bool{}, 0
	seeds, batch := findSeeds(samples), map[uint64][]occurrence{}
	for index, next := range seeds {
		if isCovered[next.text] {
			continue
		}
		if batch[next.text] == nil {
			clear(batch)
			findOccurrences(samples, seeds[index:], isCovered, batch)
		}
		substring := extendSeed(samples, batch[next.text])
		if size += len(substring); size > maxContentSize {
			break
		}
		for offset := range len(substring) - seedSize + 1 {
			isCovered[binary.LittleEndian.Uint64(substring[offset:])] = true
		}
		substrings = append(substrings, substring)
	}
	return substrings
}

// findOccurrences adds the first uncovered seeds to batch, each with its first occurrence in each sample.
func findOccurrences(samples [][]byte, seeds []seed, isCovered map[uint64]bool, batch map[uint64][]occurrence) {
	for index, count := 0, 0; index < len(seeds) && count < maxOccurrenceCount; index++ {
		if next := seeds[index]; !isCovered[next.text] {
			batch[next.text], count = make([]occurrence, 0, next.sampleCount), count+int(next.sampleCount)
		}
	}
	visitSeeds(samples, func(text uint64, at occurrence) {
		if known := batch[text]; known != nil && (len(known) == 0 || known[len(known)-1].sampleIndex != at.sampleIndex) {
			batch[text] = append(known, at)
		}
	})
}

// findSeeds returns the seeds of at least MinSharingCount samples, by falling count.
func findSeeds(samples [][]byte) []seed {
	// Most substrings are unique. Hashed counts exclude them at a fraction of the cost of a map.
	const hashBitCount = 20
	counts, frequentCount := make([]uint8, 1<<hashBitCount), 0
	getCount := func(text uint64) *uint8 { return &counts[text*0x9e3779b97f4a7c15>>(64-hashBitCount)] }
	visitSeeds(samples, func(text uint64, _ occurrence) {
		if count := getCount(text); int(*count) < MinSharingCount {
			if *count++; int(*count) == MinSharingCount {
				frequentCount++
			}
		}
	})
	capacity := frequentCount + frequentCount/4 // Some seeds share a count.
	seeds, indexes := make([]seed, 0, capacity), make(map[uint64]int32, capacity)
	visitSeeds(samples, func(text uint64, at occurrence) {
		if int(*getCount(text)) < MinSharingCount {
			return
		}
		if index, isKnown := indexes[text]; !isKnown {
			indexes[text], seeds = int32(len(seeds)), append(seeds, seed{text, 1, at.sampleIndex})
		} else if known := &seeds[index]; known.lastSampleIndex != at.sampleIndex {
			known.sampleCount, known.lastSampleIndex = known.sampleCount+1, at.sampleIndex
		}
	})
	seeds = slices.DeleteFunc(seeds, func(next seed) bool { return next.sampleCount < MinSharingCount })
	slices.SortStableFunc(seeds, func(a, b seed) int { return cmp.Compare(b.sampleCount, a.sampleCount) })
	return seeds
}

func visitSeeds(samples [][]byte, visit func(text uint64, at occurrence)) {
	for sampleIndex, sample := range samples {
		for offset := range len(sample) - seedSize + 1 {
			visit(binary.LittleEndian.Uint64(sample[offset:]), occurrence{int32(sampleIndex), int32(offset)})
		}
	}
}

// extendSeed adds the most common adjacent byte, at either end, while MinSharingCount of the occurrences have the whole substring. It modifies occurrences.
func extendSeed(samples [][]byte, occurrences []occurrence) []byte {
	start, end := 0, seedSize // Relative to each occurrence.
	for end-start < maxSubstringSize {
		before, beforeCount := findCommonByte(samples, occurrences, start-1)
		distance := end
		common, count := findCommonByte(samples, occurrences, end)
		if beforeCount > count {
			common, count, distance = before, beforeCount, start-1
		}
		if count < MinSharingCount {
			break
		}
		start, end = min(start, distance), max(end, distance+1)
		occurrences = slices.DeleteFunc(occurrences, func(at occurrence) bool { return at.getByte(samples, distance) != common })
	}
	first := occurrences[0]
	return samples[first.sampleIndex][int(first.offset)+start : int(first.offset)+end]
}

// getByte returns -1 outside the sample.
func (o occurrence) getByte(samples [][]byte, distance int) int {
	if sample, offset := samples[o.sampleIndex], int(o.offset)+distance; offset >= 0 && offset < len(sample) {
		return int(sample[offset])
	}
	return -1
}

func findCommonByte(samples [][]byte, occurrences []occurrence, distance int) (common, count int) {
	var counts [256]int32
	for _, at := range occurrences {
		if next := at.getByte(samples, distance); next >= 0 {
			if counts[next]++; int(counts[next]) > count {
				common, count = next, int(counts[next])
			}
		}
	}
	return common, count
}
