package faultsuite

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

type sampleKind uint8

const (
	purchaseReadSample sampleKind = iota // A purchase check.
	writeSample                          // A write of the purchase workload.
	idleKeySample                        // A read of keys that are never written.
	consistencySample                    // A command of a consistency client.
	pipelineSample                       // A command that is pipelined behind others on its key, timed from the send of all.
)

var sampleKindNames = [...]string{"check", "write", "idle", "promise", "pipeline"}

// sample is one request. It is small because a long run keeps tens of millions.
type sample struct {
	start        time.Duration
	milliseconds float32 // Until the reply, failure or timeout.
	kind         sampleKind
	isFailure    bool
	// mayAwaitFreeze exempts a check from the limits on local reads, but not from those on all reads.
	mayAwaitFreeze bool
}

func (s sample) isConsistencyCommand() bool {
	return s.kind == consistencySample || s.kind == pipelineSample
}

// getRankedLatency returns the latency in milliseconds, which is infinite for a failure.
func (s sample) getRankedLatency() float32 {
	if s.isFailure {
		return float32(math.Inf(1))
	}
	return s.milliseconds
}

// sampleLog holds the samples of all nodes, timed from one monotonic origin.
type sampleLog struct {
	origin         time.Time
	nodes          []*nodeSamples
	nodesByAddress map[string]*nodeSamples // By both client addresses.
}

// nodeSamples holds the requests that were sent to one node.
type nodeSamples struct {
	name, site string
	mutex      sync.Mutex
	samples    []sample
}

func newSampleLog(sites []workload.Site) *sampleLog {
	log := &sampleLog{origin: time.Now(), nodesByAddress: map[string]*nodeSamples{}}
	for _, site := range sites {
		for _, node := range site.Nodes {
			added := &nodeSamples{name: node.Name, site: site.Name}
			log.nodes = append(log.nodes, added)
			log.nodesByAddress[node.ClientAddress], log.nodesByAddress[node.ClusterClientAddress] = added, added
		}
	}
	return log
}

func (l *sampleLog) getTime() time.Duration { return time.Since(l.origin) }

func (l *sampleLog) addSample(address string, kind sampleKind, start time.Time, latency time.Duration, isFailure bool) {
	node := l.nodesByAddress[address]
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.samples = append(node.samples, sample{start.Sub(l.origin), float32(latency.Seconds() * 1000), kind, isFailure, false})
}

// computeP99 reorders latencies, which must not be empty.
func computeP99(latencies []float32) float64 {
	slices.Sort(latencies)
	return float64(latencies[int(math.Ceil(0.99*float64(len(latencies))))-1])
}
