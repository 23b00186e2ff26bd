package wan

import (
	"math"
	"sync/atomic"
	"time"
)

// segmentSize is the number of payload bytes that one emulated packet carries.
const segmentSize = 1400

// Path is the state of the network from the local site to another. The zero value is a perfect network.
type Path struct {
	OutboundDelay time.Duration
	InboundDelay  time.Duration
	// OutboundPropagation and InboundPropagation are the parts of those delays that no fault has added. The receiver of
	// a packet applies them, so that the packets in flight survive a crash or a pause of their sender.
	OutboundPropagation, InboundPropagation time.Duration

	LossProbability float64
	IsOutboundCut   bool
	IsInboundCut    bool
	// HalfOpenCount increases when the existing connections become half-open.
	HalfOpenCount int
	Filter
}

func (p Path) blocksTCP() bool { return p.IsOutboundCut || p.IsInboundCut || p.DropsTCP }

// GetDelay returns the one-way delay of a write of byteCount bytes, given random, uniform in [0, 1).
// The loss of any segment costs one more round trip, as a TCP retransmission does. A loss of 100% is a cut.
func (p Path) GetDelay(byteCount int, random float64) time.Duration {
	delay := p.OutboundDelay
	if p.LossProbability > 0 {
		segmentCount := max(1, (byteCount+segmentSize-1)/segmentSize)
		if random >= math.Pow(1-p.LossProbability, float64(segmentCount)) {
			delay += p.OutboundDelay + p.InboundDelay
		}
	}
	return delay
}

// Emulator holds the paths from one site to all others. It is safe for concurrent use.
type Emulator struct {
	topology  *Topology
	localSite string
	paths     atomic.Pointer[map[string]Path]
}

// NewEmulator returns an emulator without faults for a node in localSite.
func NewEmulator(topology *Topology, localSite string) (*Emulator, error) {
	if err := topology.CheckSites(localSite); err != nil {
		return nil, err
	}
	emulator := &Emulator{topology: topology, localSite: localSite}
	return emulator, emulator.SetFaults(Faults{})
}

// SetFaults atomically replaces the network faults, unless faults is invalid. They are in force on return.
// Clock offsets are not applied here: see clock.Clock.SetOffset.
func (e *Emulator) SetFaults(faults Faults) error {
	if err := faults.Validate(e.topology); err != nil {
		return err
	}
	isTotalLoss := faults.LossPercent == 100
	getDelay := func(link Link) time.Duration { return e.topology.getOneWayDelay(link) + faults.getAddedDelay(link) }
	paths := make(map[string]Path, len(e.topology.Sites))
	for _, site := range e.topology.Sites {
		if site.Name == e.localSite {
			continue
		}
		outbound := Link{From: e.localSite, To: site.Name}
		paths[site.Name] = Path{
			OutboundDelay:       getDelay(outbound),
			InboundDelay:        getDelay(outbound.GetReverse()),
			OutboundPropagation: e.topology.getOneWayDelay(outbound),
			InboundPropagation:  e.topology.getOneWayDelay(outbound.GetReverse()),
			Filter:              combineFilters(faults.Filters[e.localSite], faults.Filters[site.Name]),
			HalfOpenCount:       faults.HalfOpenCounts[e.localSite] + faults.HalfOpenCounts[site.Name],
			LossProbability:     faults.LossPercent / 100,
			IsOutboundCut:       isTotalLoss || faults.IsCut(e.localSite, site.Name),
			IsInboundCut:        isTotalLoss || faults.IsCut(site.Name, e.localSite),
		}
	}
	e.paths.Store(&paths)
	return nil
}

// GetPath returns the current path to remoteSite. It is the zero Path for the local site and for an unknown site.
func (e *Emulator) GetPath(remoteSite string) Path {
	return (*e.paths.Load())[remoteSite]
}
