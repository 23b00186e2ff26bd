package faultsuite

import (
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

type sampleKind uint8

const (
	checkSample    sampleKind = iota // A purchase check.
	writeSample                      // A write of the purchase workload.
	idleKeySample                    // A read of keys that are never written.
	promiseSample                    // A command of a promise client.
	pipelineSample                   // A command that is pipelined behind others on its key, timed from the send of all.
)

var sampleKindNames = [...]string{"check", "write", "idle", "promise", "pipeline"}

// sample is one request. It is small because a long run keeps tens of millions.
type sample struct {
	start        time.Duration
	milliseconds float32 // Until the reply, failure or timeout.
	kind         sampleKind
	isFailure    bool
}

// getRankedLatency returns the latency in milliseconds, which is infinite for a failure.
func (s sample) getRankedLatency() float32 {
	if s.isFailure {
		return float32(math.Inf(1))
	}
	return s.milliseconds
}

// sampleLog holds the samples of all sites, timed from one monotonic origin.
type sampleLog struct {
	origin time.Time
	sites  []siteSamples
}

type siteSamples struct {
	name    string
	mutex   sync.Mutex
	samples []sample
}

func newSampleLog(siteNames []string) *sampleLog {
	log := &sampleLog{origin: time.Now(), sites: make([]siteSamples, len(siteNames))}
	for index, name := range siteNames {
		log.sites[index].name = name
	}
	return log
}

func (l *sampleLog) getTime() time.Duration { return time.Since(l.origin) }

func (l *sampleLog) addSample(siteIndex int, kind sampleKind, start time.Time, latency time.Duration, isFailure bool) {
	site := &l.sites[siteIndex]
	site.mutex.Lock()
	defer site.mutex.Unlock()
	site.samples = append(site.samples, sample{start.Sub(l.origin), float32(latency.Seconds() * 1000), kind, isFailure})
}

// outage is an interval in which a fault touches a site.
type outage struct {
	site        string
	start, end  time.Duration
	isSuspended bool
	// injectionTime is when the fault takes effect, which may be after start.
	injectionTime time.Duration
}

// window is the interval of one episode. It owns the requests that start in it.
type window struct {
	name                             string
	writeLimit                       time.Duration
	start, faultStart, faultEnd, end time.Duration
	faultWallTime                    time.Time
	outages                          []outage
	isUnbalanced                     bool
}

func (w *window) getSites() (sites []string) {
	for _, o := range w.outages {
		sites = append(sites, o.site)
	}
	return slices.Compact(sites)
}

func (w *window) findOutage(site string, instant time.Duration) *outage {
	for index, o := range w.outages {
		if o.start <= instant && instant <= o.end && o.site == site {
			return &w.outages[index]
		}
	}
	return nil
}

// locatedSample is a sample with its window, and the outage that covers its start, or nil.
type locatedSample struct {
	sample
	site        string
	windowIndex int
	outage      *outage
}

// truncateAtSuspension ends a request that is still unanswered when the next episode suspends its site. The time until
// then counts against every limit. The rest, and a failure, are effects of the suspension.
func (s *locatedSample) truncateAtSuspension(next *window) {
	end := s.start + convertMilliseconds(float64(s.milliseconds))
	if o := next.findOutage(s.site, end); o != nil && o.isSuspended && end > o.injectionTime {
		s.milliseconds, s.isFailure = float32((o.injectionTime-s.start).Seconds()*1000), false
	}
}

// locateSamples yields the samples that start in a window, site by site. All requests must have completed.
func (l *sampleLog) locateSamples(windows []*window) iter.Seq[locatedSample] {
	return func(yield func(locatedSample) bool) {
		for siteIndex := range l.sites {
			site := &l.sites[siteIndex]
			for _, s := range site.samples {
				index := sort.Search(len(windows), func(index int) bool { return windows[index].end > s.start })
				if index == len(windows) || s.start < windows[0].start {
					continue
				}
				located := locatedSample{sample: s, site: site.name, windowIndex: index, outage: windows[index].findOutage(site.name, s.start)}
				if index+1 < len(windows) {
					located.truncateAtSuspension(windows[index+1])
				}
				if !yield(located) {
					return
				}
			}
		}
	}
}

// computeP99 reorders latencies, which must not be empty.
func computeP99(latencies []float32) float64 {
	slices.Sort(latencies)
	return float64(latencies[int(math.Ceil(0.99*float64(len(latencies))))-1])
}
