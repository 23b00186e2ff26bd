package faultsuite

import (
	"iter"
	"slices"
	"sort"
	"time"
)

// outage is an interval in which a fault touches a node.
type outage struct {
	node, site           string
	start, end           time.Duration
	isSuspended, isVoter bool
	// isPlanned is set if the node finishes the commands in progress before it stops.
	isPlanned bool
	// injectionTime is when the fault takes effect, which may be after start.
	injectionTime time.Duration
	// failoverEnd, unless it is zero, is the time from which the other nodes of the site must not depend on this one.
	failoverEnd time.Duration
}

// window is the interval of one episode. A request belongs to the window that contains its start.
type window struct {
	name                             string
	writeLimit, checkLimit           time.Duration
	start, faultStart, faultEnd, end time.Duration
	faultWallTime                    time.Time
	outages                          []outage
	isUnbalanced                     bool
}

func (w *window) getTouchedNodes() (names []string) {
	for _, o := range w.outages {
		names = append(names, o.node)
	}
	return slices.Compact(names)
}

// setFailoverEnd sets that time in the outages of the named sites or nodes.
func (w *window) setFailoverEnd(names []string, failoverEnd time.Duration) {
	for index, o := range w.outages {
		if slices.Contains(names, o.site) || slices.Contains(names, o.node) {
			w.outages[index].failoverEnd = failoverEnd
		}
	}
}

// findOutages returns the outage of node at instant, and that of another node of its site. Either may be nil.
func (w *window) findOutages(node *nodeSamples, instant time.Duration) (own, neighbor *outage) {
	for index := range w.outages {
		switch o := &w.outages[index]; {
		case instant < o.start || instant > o.end:
		case o.node == node.name:
			own = o
		case o.site == node.site:
			neighbor = o
		}
	}
	return own, neighbor
}

func (w *window) touchesVoterOutside(site string) bool {
	return slices.ContainsFunc(w.outages, func(o outage) bool { return o.isVoter && !o.isPlanned && o.site != site })
}

// locatedSample is a sample with its window, and the outages that cover its start.
type locatedSample struct {
	sample
	node                   *nodeSamples
	windowIndex            int
	outage, neighborOutage *outage
	// mayUseFaultedVoter is set for a write at a node that forwards a same-site peer's ranges to a voter, if a fault touches
	// one. A forwarded write cannot be sent again, so it ends only with that voter's answer or a timeout.
	mayUseFaultedVoter bool
}

// mayFailWith reports whether the request may have been in progress at the node of neighborOutage. The consistency clients
// do not route by slot, so their node forwards commands to its same-site peers.
func (s sample) mayFailWith(neighborOutage *outage) bool {
	return s.isConsistencyCommand() && neighborOutage != nil && !neighborOutage.isPlanned &&
		(neighborOutage.failoverEnd == 0 || s.start < neighborOutage.failoverEnd)
}

// isUnexpectedFailure reports whether the request failed although no fault touched a node on the request's path.
func (s locatedSample) isUnexpectedFailure() bool {
	isExempt := s.outage != nil || s.mayFailWith(s.neighborOutage) || s.mayUseFaultedVoter
	return s.isFailure && !isExempt
}

// truncateAtFault ends a request that is still unanswered when the next episode faults its node, or starts a fault
// without targets. The time until then counts against every limit; the rest, and a failure, are effects of that fault.
// answerLimit applies during faults too, so only a suspension shortens a consistency command.
func (s *locatedSample) truncateAtFault(next *window) {
	end := s.start + convertMilliseconds(float64(s.milliseconds))
	cause, neighbor := next.findOutages(s.node, end)
	isSuspended := cause != nil && cause.isSuspended
	switch {
	case cause != nil && !cause.isPlanned:
	case s.mayFailWith(neighbor):
		cause = neighbor
	case next.writeLimit == 0:
		cause = &outage{injectionTime: next.faultStart}
	default:
		return
	}
	if end <= cause.injectionTime {
		return
	}
	s.isFailure = false
	if isSuspended || !s.isConsistencyCommand() {
		s.milliseconds = float32((cause.injectionTime - s.start).Seconds() * 1000)
	}
}

// locateSamples yields the samples that start in a window, node by node. All requests must have completed.
func (l *sampleLog) locateSamples(windows []*window) iter.Seq[locatedSample] {
	return func(yield func(locatedSample) bool) {
		for _, node := range l.nodes {
			for _, s := range node.samples {
				index := sort.Search(len(windows), func(index int) bool { return windows[index].end > s.start })
				if index == len(windows) || s.start < windows[0].start {
					continue
				}
				located := locatedSample{sample: s, node: node, windowIndex: index}
				located.outage, located.neighborOutage = windows[index].findOutages(node, s.start)
				mayWrite := s.kind == writeSample || s.isConsistencyCommand()
				located.mayUseFaultedVoter = mayWrite && located.neighborOutage != nil && windows[index].touchesVoterOutside(node.site)
				if index+1 < len(windows) {
					located.truncateAtFault(windows[index+1])
				}
				if !yield(located) {
					return
				}
			}
		}
	}
}
