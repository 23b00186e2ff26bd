package policy

import (
	"math"
	"time"
)

const (
	// minPauseDuration is the ordinary latency of a scheduler.
	minPauseDuration = 5 * time.Millisecond
	// maxPauseWeight is the most that one pause adds to a total. It is below every threshold, so one pause changes nothing.
	maxPauseWeight = 250 * time.Millisecond

	// The long total detects pauses of 300 ms that are up to 14 s apart, and forgets any within 26 s.
	longPauseMemory, maxLongPauseTotal        = 16 * time.Second, 750 * time.Millisecond
	repeatedPauseTotal, minRepeatedPauseTotal = 350 * time.Millisecond, 150 * time.Millisecond
	// The short total detects those that are up to 3 s apart, and forgets any within 3 s.
	shortPauseMemory, maxShortPauseTotal      = 2 * time.Second, 400 * time.Millisecond
	frequentPauseTotal, minFrequentPauseTotal = 305 * time.Millisecond, 90 * time.Millisecond
)

// PauseLevel rates the time for which a process has needed a CPU and got none.
type PauseLevel uint8

const (
	// RarePauses need no remedy.
	RarePauses PauseLevel = iota
	// RepeatedPauses delay the reads of other sites if the node leads or feeds.
	RepeatedPauses
	// FrequentPauses also delay a fifth or more of all writes if the node has a lease.
	FrequentPauses
)

// PauseReport is what a node tells the voters of its pauses.
type PauseReport struct {
	Level PauseLevel
	// Total is a decaying sum, by which nodes compare with each other.
	Total time.Duration
}

// IsOutlier reports whether the node pauses much more than the median node does. Otherwise the cause is common, and moving
// its work would relieve nobody. wasOutlier is the previous result.
func (r PauseReport) IsOutlier(medianTotal time.Duration, wasOutlier bool) bool {
	return exceedsWithHysteresis(r.Total, outlierFactor*medianTotal, wasOutlier)
}

// outlierFactor is the multiple of the median node's pauses above which a node's own machine is their cause.
const outlierFactor = 4

func exceedsWithHysteresis(value, limit time.Duration, hasExceeded bool) bool {
	return value > limit || hasExceeded && value > limit/2
}

// PauseMeter rates the pauses of this process.
type PauseMeter struct {
	PauseReport
	shortTotal time.Duration
}

// AddInterval records that the process was paused for pauseDuration of the last interval.
func (m *PauseMeter) AddInterval(interval, pauseDuration time.Duration) {
	if pauseDuration < minPauseDuration {
		pauseDuration = 0
	}
	updateTotal := func(total *time.Duration, memory, maxTotal time.Duration) {
		decayed := time.Duration(float64(*total) * math.Exp(-interval.Seconds()/memory.Seconds()))
		*total = min(decayed+min(pauseDuration, maxPauseWeight), maxTotal)
	}
	updateTotal(&m.Total, longPauseMemory, maxLongPauseTotal)
	updateTotal(&m.shortTotal, shortPauseMemory, maxShortPauseTotal)
	switch {
	case m.shortTotal > frequentPauseTotal, m.shortTotal > minFrequentPauseTotal && m.Level == FrequentPauses:
		m.Level = FrequentPauses
	case m.Total > repeatedPauseTotal, m.Total > minRepeatedPauseTotal && m.Level >= RepeatedPauses:
		m.Level = RepeatedPauses
	default:
		m.Level = RarePauses
	}
}
