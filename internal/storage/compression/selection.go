package compression

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// DefaultSampleCount gives a ratio within 1% of that of four times as many samples.
	DefaultSampleCount = 512
	maxSampleSize      = 4 << 10
	// skipFactor is the ratio of skipped to examined values, which bounds the cost of training and of trials.
	skipFactor = 64
	// trialSizeFactor is the size of a trial's values, in multiples of the candidate's size.
	trialSizeFactor = 2
	// trialStride is the number of a trial's values for each that it compresses. That runs in the engine, at first for all ranges at once.
	trialStride = 4
)

// Sampler collects the values on which the next dictionary is trained.
type Sampler struct {
	samples      [][]byte
	tags         map[uint64]*sampledTag
	skippedCount int // Still to be skipped.
}

type sampledTag struct {
	sampleIndex int
	valueCount  uint64
}

// AddValue returns the samples once it has sampleCount of them. They have distinct hash tags, so that all keys of a card count as one.
// Each value of a tag is equally likely to be its sample: the first one would always be the same kind of record.
func (s *Sampler) AddValue(key, value []byte, sampleCount int) (samples [][]byte) {
	if s.skippedCount > 0 {
		s.skippedCount--
		return nil
	}
	if s.tags == nil {
		s.tags = map[uint64]*sampledTag{}
	}
	hash := xxh3.Hash(topology.GetHashTag(key))
	tag := s.tags[hash]
	if tag == nil {
		tag = &sampledTag{sampleIndex: len(s.samples)}
		s.tags[hash], s.samples = tag, append(s.samples, nil)
	}
	if tag.valueCount++; xxh3.HashSeed(key, tag.valueCount)%tag.valueCount == 0 {
		s.samples[tag.sampleIndex] = bytes.Clone(value[:min(len(value), maxSampleSize)])
	}
	if len(s.samples) >= sampleCount {
		samples, *s = s.samples, Sampler{skippedCount: skipFactor * sampleCount}
	}
	return samples
}

// getStoredSize returns the size of value after Compress. d may be nil.
func (d *Dictionary) getStoredSize(value []byte) int {
	if d != nil {
		if compressed := d.Compress(value); compressed != nil {
			return len(compressed)
		}
	}
	return len(value)
}

// isImprovement requires a margin, because each further dictionary takes memory and cache at every holder.
func isImprovement(candidateBytes, currentBytes int) bool { return candidateBytes <= currentBytes*9/10 }

// IsPreferredTo reports whether d replaces an equally good other, which may be nil. Leaders that train at the same time
// thus settle on one dictionary. A holder decompresses twice as fast with 16 in use as with 80 (journal/applied-write.md).
func (d *Dictionary) IsPreferredTo(other *Dictionary) bool { return other == nil || d.ID < other.ID }

// isEquallyGood allows for the differences between dictionaries of the same data.
func isEquallyGood(candidateBytes, currentBytes int) bool {
	return candidateBytes <= currentBytes*103/100
}

// TrainCandidate returns a dictionary that compresses samples clearly better than current, which may be nil, or else nil.
func (r *Registry) TrainCandidate(samples [][]byte, current *Dictionary) *Dictionary {
	candidate, err := r.InternDictionary(Train(samples))
	if err != nil {
		return nil
	}
	var candidateBytes, currentBytes int
	for _, sample := range samples {
		candidateBytes, currentBytes = candidateBytes+candidate.getStoredSize(sample), currentBytes+current.getStoredSize(sample)
	}
	if !isImprovement(candidateBytes, currentBytes) {
		return nil
	}
	return candidate
}

// Trial compares a candidate with a range's current dictionary on the range's own values. A range with few values never finishes one.
type Trial struct {
	// Winner is a candidate that the range should adopt.
	Winner *Dictionary

	candidate  *Dictionary
	plainBytes int
	// These are the sizes of the compared values: plain, as stored, and with candidate.
	comparedBytes, currentBytes, candidateBytes int
	valueCount                                  int
	skippedBytes                                int // Still to be skipped.
}

// AddValue takes a value that the range stores in storedSize bytes, and reports whether it has compressed it. current may be nil.
func (t *Trial) AddValue(candidate, current *Dictionary, value []byte, storedSize int) (isCompressed bool) {
	if candidate != t.candidate {
		*t = Trial{candidate: candidate}
	}
	if t.skippedBytes > 0 {
		t.skippedBytes -= len(value)
		return false
	}
	if isCompressed = t.valueCount%trialStride == 0; isCompressed {
		t.comparedBytes, t.currentBytes, t.candidateBytes = t.comparedBytes+len(value), t.currentBytes+storedSize, t.candidateBytes+candidate.getStoredSize(value)
	}
	if t.valueCount, t.plainBytes = t.valueCount+1, t.plainBytes+len(value); t.plainBytes >= trialSizeFactor*candidate.GetSize() {
		next := Trial{candidate: candidate, skippedBytes: skipFactor * t.plainBytes}
		// Values that no dictionary shrinks would make any two seem equally good.
		isInUse := current != nil && isImprovement(t.currentBytes, t.comparedBytes)
		if isImprovement(t.candidateBytes, t.currentBytes) || isInUse && candidate.IsPreferredTo(current) && isEquallyGood(t.candidateBytes, t.currentBytes) {
			next.Winner = candidate
		}
		*t = next
	}
	return isCompressed
}
