package wan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/dev/diskfault"
)

// maxClockOffsetMilliseconds is ten years, which keeps every offset wall time representable.
const maxClockOffsetMilliseconds = 10 * 365 * 24 * 3600 * 1000

// Delay is added to the traffic of one Link.
type Delay struct {
	Link
	Milliseconds float64 `json:"ms"`
}

// Faults is the set of active faults of a cluster. The zero value has none.
// The methods that add a fault do not check their arguments; call Validate afterwards.
type Faults struct {
	// Cuts are the links that drop all traffic. A link may be listed once for each fault that cuts it.
	Cuts   []Link  `json:"cuts,omitempty"`
	Delays []Delay `json:"delays,omitempty"`
	// SlowMilliseconds is added to every round trip of a site, by site name.
	SlowMilliseconds map[string]float64 `json:"slow_ms,omitempty"`
	// LossPercent is the packet loss between sites.
	LossPercent float64 `json:"loss_percent,omitempty"`
	// Filters holds the filter of a site, by site name.
	Filters map[string]Filter `json:"filters,omitempty"`
	// HalfOpenCounts is how often the connections of a site have been made half-open, by site name.
	HalfOpenCounts map[string]int `json:"half_open_counts,omitempty"`
	// ClockOffsetMilliseconds is the wall-clock offset of a node, by node name.
	ClockOffsetMilliseconds map[string]float64 `json:"clock_offset_ms,omitempty"`
	// PausingClocks has the nodes whose clocks stop while their process is paused. A node reads it at its start.
	PausingClocks map[string]bool `json:"pausing_clocks,omitempty"`
	// Disks holds the fault of a node's data disk, by node name.
	Disks map[string]diskfault.Fault `json:"disks,omitempty"`
}

// AddPartition cuts both directions between each of sites and every other site of the topology.
// The listed sites still reach each other.
func (f *Faults) AddPartition(topology *Topology, sites []string) error {
	if err := topology.CheckSites(sites...); err != nil {
		return err
	}
	for _, other := range topology.Sites {
		if slices.Contains(sites, other.Name) {
			continue
		}
		for _, site := range sites {
			f.AddCut(site, other.Name)
			f.AddCut(other.Name, site)
		}
	}
	return nil
}

// AddCut drops the traffic from site from to site to.
func (f *Faults) AddCut(from, to string) {
	if !f.IsCut(from, to) {
		f.Cuts = append(f.Cuts, Link{From: from, To: to})
	}
}

// SetDelay adds milliseconds to the traffic of link, replacing its previous value.
func (f *Faults) SetDelay(link Link, milliseconds float64) {
	f.Delays = slices.DeleteFunc(f.Delays, func(delay Delay) bool { return delay.Link == link })
	if milliseconds != 0 {
		f.Delays = append(f.Delays, Delay{link, milliseconds})
	}
}

// getAddedDelay returns what Delays and SlowMilliseconds add to the one-way delay of link.
func (f *Faults) getAddedDelay(link Link) time.Duration {
	milliseconds := (f.SlowMilliseconds[link.From] + f.SlowMilliseconds[link.To]) / 2
	for _, delay := range f.Delays {
		if delay.Link == link {
			milliseconds += delay.Milliseconds
		}
	}
	return convertMilliseconds(milliseconds)
}

// IsCut reports whether the traffic from site from to site to is dropped.
func (f *Faults) IsCut(from, to string) bool {
	return slices.Contains(f.Cuts, Link{From: from, To: to})
}

// SetSlow adds milliseconds to the round trips of site, replacing its previous value.
func (f *Faults) SetSlow(site string, milliseconds float64) {
	setOrDelete(&f.SlowMilliseconds, site, milliseconds)
}

// SetLoss sets the packet loss between all sites.
func (f *Faults) SetLoss(percent float64) { f.LossPercent = percent }

// SetClockOffset sets the wall-clock offset of node. Zero restores the clock.
func (f *Faults) SetClockOffset(node string, milliseconds float64) {
	setOrDelete(&f.ClockOffsetMilliseconds, node, milliseconds)
}

// GetClockOffset returns the wall-clock offset of node, and whether it has one.
func (f *Faults) GetClockOffset(node string) (time.Duration, bool) {
	milliseconds, isSet := f.ClockOffsetMilliseconds[node]
	return convertMilliseconds(milliseconds), isSet
}

// SetPausingClock sets whether the clocks of node stop while its process is paused.
func (f *Faults) SetPausingClock(node string, isSet bool) { setOrDelete(&f.PausingClocks, node, isSet) }

// SetDiskFault sets the fault of the data disk of node.
func (f *Faults) SetDiskFault(node string, fault diskfault.Fault) { setOrDelete(&f.Disks, node, fault) }

// HealNetwork ends partitions, cuts, filters, added delay and loss. Clock offsets and disk faults remain.
func (f *Faults) HealNetwork() {
	*f = Faults{ClockOffsetMilliseconds: f.ClockOffsetMilliseconds, Disks: f.Disks, HalfOpenCounts: f.HalfOpenCounts}
}

// Validate returns an error that names an invalid field.
func (f *Faults) Validate(topology *Topology) error {
	for _, cut := range f.Cuts {
		if err := topology.CheckLink(cut); err != nil {
			return fmt.Errorf("cuts: %w", err)
		}
	}
	for _, delay := range f.Delays {
		if err := topology.CheckLink(delay.Link); err != nil {
			return fmt.Errorf("delays: %w", err)
		}
		field := fmt.Sprintf("the delay in ms from %q to %q", delay.From, delay.To)
		if err := checkRange(field, delay.Milliseconds, maxDelayMilliseconds); err != nil {
			return err
		}
	}
	for site, milliseconds := range f.SlowMilliseconds {
		if err := topology.CheckSites(site); err != nil {
			return fmt.Errorf("slow_ms: %w", err)
		}
		if err := checkRange(fmt.Sprintf("slow_ms[%q]", site), milliseconds, maxDelayMilliseconds); err != nil {
			return err
		}
	}
	for node, milliseconds := range f.ClockOffsetMilliseconds {
		field := fmt.Sprintf("the magnitude of clock_offset_ms[%q]", node)
		if err := checkRange(field, math.Abs(milliseconds), maxClockOffsetMilliseconds); err != nil {
			return err
		}
	}
	for node, fault := range f.Disks {
		if err := fault.Validate(); err != nil {
			return fmt.Errorf("disks[%q]: %w", node, err)
		}
	}
	return cmp.Or(f.validateFilters(topology), checkRange("loss_percent", f.LossPercent, 100))
}

func setOrDelete[Value comparable](values *map[string]Value, key string, value Value) {
	var zero Value
	if value == zero {
		delete(*values, key)
		return
	}
	if *values == nil {
		*values = map[string]Value{}
	}
	(*values)[key] = value
}
