package faultsuite

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/dev/workload"
)

const (
	commandInterval  = 50 * time.Millisecond
	idleReadInterval = 20 * time.Millisecond
	// maxConsistencySiteCount, maxHistoryLength and maxIndeterminateCount keep each history tractable for porcupine.
	maxConsistencySiteCount = 10
	maxHistoryLength        = 300
	maxIndeterminateCount   = 3
	maxFindingCount         = 20
)

// The kinds of keys, which are also the prefixes of their names.
const (
	pairKeys     = "pair"     // MSET, MGET, and MULTI with WATCH, on two keys of a slot.
	hashKeys     = "hash"     // HSET, HMGET, and scripts that read or swap, on two fields.
	limitKeys    = "limit"    // INCREX.
	onceKeys     = "once"     // INCREX under ONCE, repeated at other sites.
	expiryKeys   = "expiry"   // SET PX.
	sealedKeys   = "sealed"   // The same with a longer time to live.
	pipelineKeys = "pipeline" // The order of one connection's commands.
)

// keyHistory holds the operations on one key or pair.
type keyHistory struct {
	kind, key          string
	operations         []operation
	answeredCount      int
	indeterminateCount int
	// order replaces operations for pipelineKeys.
	order orderState
}

// consistencyClients checks the guarantees that the purchase workload does not exercise.
type consistencyClients struct {
	load    workload.Options
	samples *sampleLog
	seed    uint64
	// keyspace is nil for the global one. Otherwise load has only its sites.
	keyspace  *config.KeyspaceEntry
	lastValue atomic.Int64

	mutex      sync.Mutex // Also guards the histories.
	histories  []*keyHistory
	current    map[string]*keyHistory // By kind.
	violations []string
}

func newConsistencyClients(load workload.Options, samples *sampleLog, seed uint64) *consistencyClients {
	return &consistencyClients{load: load, samples: samples, seed: seed, current: map[string]*keyHistory{}}
}

// worker is a sequential client of one node.
type worker struct {
	*consistencyClients
	connection
	siteIndex int
	random    *rand.Rand
}

func (p *consistencyClients) newWorker(siteIndex, workerIndex int) *worker {
	nodes := p.load.Sites[siteIndex].Nodes
	return &worker{
		consistencyClients: p, siteIndex: siteIndex, random: rand.New(rand.NewPCG(p.seed, uint64(workerIndex))),
		connection: connection{dial: p.load.DialNode, address: nodes[workerIndex%len(nodes)].ClientAddress},
	}
}

// startWorkers reads idle keys at every site, and runs the other clients at the voter sites and at evenly spaced
// non-voter sites. The returned function waits for their last replies.
func (p *consistencyClients) startWorkers(ctx context.Context) (stopWorkers func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	workerCount := 0
	startWorker := func(siteIndex int, interval time.Duration, runStep func(*worker, context.Context)) {
		workerCount++
		w := p.newWorker(siteIndex, workerCount)
		group.Go(func() {
			defer w.closeSocket()
			for retry.Sleep(ctx, interval/2+time.Duration(w.random.Int64N(int64(interval)))) == nil {
				runStep(w, ctx)
			}
		})
	}
	stride := 1
	if len(p.load.Sites) > maxConsistencySiteCount {
		stride = len(p.load.Sites) * 2 / maxConsistencySiteCount
	}
	for siteIndex, site := range p.load.Sites {
		startWorker(siteIndex, idleReadInterval, (*worker).readIdleKeys)
		if site.Nodes[0].IsVoter || p.keyspace != nil || siteIndex%stride == stride-1 {
			startWorker(siteIndex, commandInterval, (*worker).usePair)
			startWorker(siteIndex, commandInterval, (*worker).useHash)
			startWorker(siteIndex, commandInterval, (*worker).useLimit)
			startWorker(siteIndex, commandInterval, (*worker).useOnce)
			startWorker(siteIndex, commandInterval, (*worker).useExpiry)
			startWorker(siteIndex, 3*commandInterval, (*worker).useSealedExpiry) // A history must outlast its key.
			startWorker(siteIndex, 4*commandInterval, (*worker).usePipeline)
		}
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (p *consistencyClients) addViolation(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.violations) < maxFindingCount {
		p.violations = append(p.violations, fmt.Sprintf(format, arguments...))
	}
}

// selectHistory returns the shared key of a kind, and whether the caller is its first user. New keys move the clients
// through the ranges.
func (p *consistencyClients) selectHistory(kind string) (_ *keyHistory, isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	h := p.current[kind]
	if h == nil || kind == pipelineKeys || h.answeredCount >= maxHistoryLength || h.indeterminateCount >= maxIndeterminateCount {
		h, isNew = &keyHistory{kind: kind, key: fmt.Sprintf("%s{%s:%d}", p.getKeyPrefix(), kind, len(p.histories))}, true
		p.current[kind], p.histories = h, append(p.histories, h)
	}
	return h, isNew
}

func (w *worker) recordOperation(h *keyHistory, o operation) {
	o.end, o.siteIndex = w.samples.getTime(), w.siteIndex
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case o.outcome == history.Succeeded:
		h.answeredCount++
	case o.outcome == history.Indeterminate && o.kind != readOperation:
		h.indeterminateCount++
	default:
		return
	}
	h.operations = append(h.operations, o)
}

// runCommands sends a pipeline, and records its answer times and its unexpected errors.
func (w *worker) runCommands(ctx context.Context, kind sampleKind, commands ...string) []reply {
	start := time.Now()
	replies := w.sendCommands(ctx, commands...)
	for index, r := range replies {
		w.samples.addSample(w.address, kind, start, r.latency, r.outcome != history.Succeeded)
		if r.unexpectedError != "" {
			w.reportReply(commands[index], r.unexpectedError)
		}
	}
	return replies
}

func (w *worker) reportReply(command string, answer any) {
	w.addViolation("%s at %s, %s: unexpected reply %q", command, w.load.Sites[w.siteIndex].Name, formatTime(time.Now()), answer)
}
