package compression

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"
)

const (
	// MinSharingCount is the least number of samples that contain each substring of a dictionary.
	MinSharingCount = 16

	maxContentSize   = 16 << 10
	seedSize         = 8
	maxSubstringSize = 256
)

// Train returns the content of a dictionary for samples, or nil if they share too little. The result is deterministic.
//
// It consists of statistics over all samples, and of substrings that each occur whole in MinSharingCount samples. The trainers of
// zstd copy whole segments of single samples, which would keep the data of a deleted key.
func Train(samples [][]byte) []byte {
	substrings := findSharedSubstrings(samples)
	slices.Reverse(substrings) // The end of a dictionary has the shortest offsets.
	content, err := zstd.BuildDict(zstd.BuildDictOptions{ID: 1, Contents: samples, History: bytes.Join(substrings, nil), Offsets: [3]int{1, 4, 8}, Level: zstd.SpeedFastest})
	if err != nil {
		return nil
	}
	return content
}

// occurrence is a position in a sample.
type occurrence struct{ sampleIndex, offset int32 }

// seed is a substring of seedSize bytes, with its first occurrence in each sample.
type seed struct {
	text        uint64
	occurrences []occurrence
}

// findSharedSubstrings extends each seed that no earlier result contains, from the most frequent one on.
func findSharedSubstrings(samples [][]byte) (substrings [][]byte) {
	isCovered, size := map[uint64]bool{}, 0
	for _, next := range findSeeds(samples) {
		if isCovered[next.text] {
			continue
		}
		substring := extendSeed(samples, next.occurrences)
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

// findSeeds returns the seeds of at least MinSharingCount samples, by falling count.
func findSeeds(samples [][]byte) (seeds []seed) {
	// Most substrings are unique. Hashed counts exclude them at a fraction of the cost of a map.
	const hashBitCount = 20
	counts := make([]uint8, 1<<hashBitCount)
	getCount := func(text uint64) *uint8 { return &counts[text*0x9e3779b97f4a7c15>>(64-hashBitCount)] }
	visitSeeds(samples, func(text uint64, _ occurrence) {
		if count := getCount(text); int(*count) < MinSharingCount {
			*count++
		}
	})
	indexes := map[uint64]int{}
	visitSeeds(samples, func(text uint64, at occurrence) {
		if int(*getCount(text)) < MinSharingCount {
			return
		}
		if index, isKnown := indexes[text]; !isKnown {
			indexes[text], seeds = len(seeds), append(seeds, seed{text, []occurrence{at}})
		} else if known := seeds[index].occurrences; known[len(known)-1].sampleIndex != at.sampleIndex {
			seeds[index].occurrences = append(known, at)
		}
	})
	seeds = slices.DeleteFunc(seeds, func(next seed) bool { return len(next.occurrences) < MinSharingCount })
	slices.SortStableFunc(seeds, func(a, b seed) int { return cmp.Compare(len(b.occurrences), len(a.occurrences)) })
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
