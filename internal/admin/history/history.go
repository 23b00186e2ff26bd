// Package history keeps the traffic and the faults of the last hour, in memory.
//
// Each node records only what it observes, and sends nothing. The dashboard combines the nodes' histories on request.
package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
)

const (
	// Retention is the age at which samples and ended faults are deleted.
	Retention = time.Hour
	// IntervalMs is the duration of a Sample.
	IntervalMs = 10_000
	// maxFaultCount bounds the faults of one History.
	maxFaultCount = 256
	// maxFaultNodeCount bounds Fault.Nodes.
	maxFaultNodeCount = 6
	// maxFaultGapMs is the longest interruption within one fault.
	maxFaultGapMs = 3000
)

// Buckets has the counts of a status.Histogram.
type Buckets [len(status.LatencyBoundsMs) + 1]uint32

// Sample counts the commands of the IntervalMs from StartMs. The short JSON names halve the size of a history.
type Sample struct {
	StartMs      int64   `json:"t"`
	NodeCount    int     `json:"n"`
	ReadCount    uint64  `json:"r,omitzero"` // Served.
	WriteCount   uint64  `json:"w,omitzero"` // Served.
	FailureCount uint64  `json:"f,omitzero"`
	ReadLatency  Buckets `json:"rl,omitzero"`
	WriteLatency Buckets `json:"wl,omitzero"`
}

// Add adds the counts of other.
func (s *Sample) Add(other Sample) {
	s.NodeCount += other.NodeCount
	s.ReadCount += other.ReadCount
	s.WriteCount += other.WriteCount
	s.FailureCount += other.FailureCount
	for index := range s.ReadLatency {
		s.ReadLatency[index] += other.ReadLatency[index]
		s.WriteLatency[index] += other.WriteLatency[index]
	}
}

// Fault is a period in which one kind of problem affected a site.
type Fault struct {
	Kind status.ProblemKind `json:"kind"`
	Site string             `json:"site"` // Empty if it concerns the whole cluster.
	// Nodes has the first of the affected nodes, by name.
	Nodes   []string `json:"nodes"`
	Detail  string   `json:"detail"`
	StartMs int64    `json:"start_ms"`
	// EndMs is the time of the last observation.
	EndMs     int64 `json:"end_ms"`
	IsOngoing bool  `json:"is_ongoing"`
	// MinoritySite is the site of the observer of an unreachable node, if that observer reached no majority of the voters.
	MinoritySite string `json:"minority_site,omitempty"`
}

func (f *Fault) overlaps(other *Fault) bool {
	return f.StartMs <= other.EndMs+maxFaultGapMs && other.StartMs <= f.EndMs+maxFaultGapMs
}

func compareSubjects(left, right *Fault) int {
	return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Site, right.Site), cmp.Compare(left.MinoritySite, right.MinoritySite))
}

// History is that of a node or a site. Its times are Unix times of the clock that NowMs was read from.
type History struct {
	NowMs     int64    `json:"now_ms"`
	NodeCount int      `json:"node_count"`
	Samples   []Sample `json:"samples"` // Oldest first.
	Faults    []Fault  `json:"faults"`
}

// ShiftTo converts the times to a clock that reads nowMs. It shifts by whole intervals, so a transfer's delay has no effect.
func (h *History) ShiftTo(nowMs int64) {
	shiftMs := int64(math.Round(float64(nowMs-h.NowMs)/IntervalMs)) * IntervalMs
	for index := range h.Samples {
		h.Samples[index].StartMs += shiftMs
	}
	for index := range h.Faults {
		h.Faults[index].StartMs += shiftMs
		h.Faults[index].EndMs += shiftMs
	}
	h.NowMs = nowMs
}

// Add adds the history of other nodes, in the same clock.
func (h *History) Add(other History) {
	h.NodeCount += other.NodeCount
	h.mergeHistory(other, (*Sample).Add)
}

// Update adopts a later history of the same nodes. It keeps what they have lost since, by a restart.
func (h *History) Update(later History) {
	h.NowMs, h.NodeCount = later.NowMs, later.NodeCount
	for index := range h.Faults {
		h.Faults[index].IsOngoing = false
	}
	h.mergeHistory(later, func(sample *Sample, laterSample Sample) {
		if laterSample.NodeCount >= sample.NodeCount {
			*sample = laterSample
		}
	})
}

func (h *History) mergeHistory(other History, combine func(*Sample, Sample)) {
	for _, sample := range other.Samples {
		if index, isPresent := h.FindSample(sample.StartMs); isPresent {
			combine(&h.Samples[index], sample)
		} else {
			h.Samples = slices.Insert(h.Samples, index, sample)
		}
	}
	h.Faults = mergeFaults(append(h.Faults, other.Faults...))
	h.deleteBefore(h.NowMs - Retention.Milliseconds())
}

// FindSample returns the index of the first sample from startMs on, and whether that starts at startMs.
func (h *History) FindSample(startMs int64) (int, bool) {
	return slices.BinarySearchFunc(h.Samples, startMs, func(sample Sample, startMs int64) int { return cmp.Compare(sample.StartMs, startMs) })
}

func (h *History) deleteBefore(limitMs int64) {
	index, _ := h.FindSample(limitMs - IntervalMs)
	h.Samples = slices.Delete(h.Samples, 0, index)
	h.Faults = slices.DeleteFunc(h.Faults, func(fault Fault) bool { return fault.EndMs < limitMs })
}

// mergeFaults joins the overlapping faults of one subject, in place. It returns the maxFaultCount that ended last.
func mergeFaults(faults []Fault) []Fault {
	slices.SortStableFunc(faults, func(left, right Fault) int {
		return cmp.Or(compareSubjects(&left, &right), cmp.Compare(left.StartMs, right.StartMs))
	})
	merged := faults[:0]
	for _, fault := range faults {
		if len(merged) == 0 || compareSubjects(&merged[len(merged)-1], &fault) != 0 || !merged[len(merged)-1].overlaps(&fault) {
			merged = append(merged, fault)
			continue
		}
		last := &merged[len(merged)-1]
		last.EndMs, last.IsOngoing = max(last.EndMs, fault.EndMs), last.IsOngoing || fault.IsOngoing
		names := slices.Concat(last.Nodes, fault.Nodes) // A copy, because histories share the slices.
		slices.Sort(names)
		names = slices.Compact(names)
		last.Nodes = names[:min(len(names), maxFaultNodeCount)]
	}
	slices.SortStableFunc(merged, func(left, right Fault) int { return cmp.Compare(right.EndMs, left.EndMs) })
	return merged[:min(len(merged), maxFaultCount)]
}

// CombineFaults merges the faults that all sites have observed. A node that is cut off finds every other site
// unreachable, so its observations count only while no node with a majority has found its own site unreachable.
func CombineFaults(faults []Fault) []Fault {
	var combined []Fault
	outagesBySite := map[string][]*Fault{}
	for index := range faults {
		if fault := &faults[index]; fault.Kind == status.NodeUnreachable && fault.MinoritySite == "" {
			outagesBySite[fault.Site] = append(outagesBySite[fault.Site], fault)
		}
	}
	for _, fault := range faults {
		if !slices.ContainsFunc(outagesBySite[fault.MinoritySite], fault.overlaps) {
			fault.MinoritySite = ""
			combined = append(combined, fault)
		}
	}
	return mergeFaults(combined)
}
