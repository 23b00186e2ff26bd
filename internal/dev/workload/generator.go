package workload

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	progressInterval     = 5 * time.Second
	maxViolationMessages = 20
)

var errLateStart = errors.New("the start time passed before this process was ready")

// generator is the state of one run in one process.
type generator struct {
	client
	closeClient context.CancelFunc
	traffic     *traffic
	runID       uint64
	sites       []*siteClient // By site index. A share connects only to its own site.
	probedSites []*siteClient // By site index, for the freeze probe of a part.
	routedSites []*routedSite // By site index. Nil for a site whose requests go directly to its nodes, or to a proxy.
	// startTime is when the measurement starts, and is set before any measured request is sent.
	startTime   time.Duration
	pacerCount  int
	taskRunners []taskRunner

	// These describe a share. shareNode is nil unless it is that of a node.
	processIndex   int
	shareSiteIndex int
	shareNode      *nodeClient
	ownedSlots     map[topology.Slot]bool
	takeover       takeover

	writeIDMutex          sync.Mutex
	lastWriteMicroseconds int64

	// recordRead takes each intact value that a read has returned.
	recordRead  func(key keyID, version valueVersion, start, end time.Duration)
	writtenKeys keySet
	// hasLoadedAllKeys is set if every value from before the run must be that of this process's preload.
	hasLoadedAllKeys bool
	inFlight         sync.WaitGroup
	recorder         history.Recorder
	statistics       []lockedStatistics

	violationMutex sync.Mutex
	violations     []string
}

// Run preloads the keys, runs the workload, reads the writes back and checks the history. If the run completes,
// the report is not nil, and the error is that of Report.Err.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Share != nil {
		return nil, errors.New("a share is run by Measure, and reported by Merge")
	}
	result, err := Measure(ctx, options)
	if err != nil {
		return nil, err
	}
	report, err := Merge([]*Result{result}, 0)
	if err != nil {
		return nil, err
	}
	return report, report.Err()
}

// Measure is Run without the report: it returns a Result for Merge.
func Measure(ctx context.Context, options Options) (*Result, error) {
	g, err := newGenerator(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer g.close()
	if !options.SkipLoad {
		if err := g.loadKeys(ctx); err != nil {
			return nil, err
		}
	}
	result := g.newResult()
	if err := g.runLoad(ctx, result); err != nil {
		return nil, err
	}
	g.printProgress("reading back")
	writes := g.recorder.GetWrites()
	logErr := g.saveWriteLog(writes)
	result.ReadBackCount, result.Problems = g.readBack(ctx, listWrittenKeys(writes))
	if logErr != nil {
		result.Problems = append(result.Problems, "save the write log: "+logErr.Error())
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	g.printProgress("checking the history")
	operations := g.recorder.GetOperations()
	result.checkHistory(operations, history.Options{IsPartial: options.Share != nil})
	if options.Share != nil {
		result.Sample = g.sampleHistory(operations)
	}
	result.Violations = append(g.violations, result.Violations...)
	for index := range g.statistics {
		result.Sites[index].Statistics = g.statistics[index].siteStatistics
	}
	return result, nil
}

func newGenerator(ctx context.Context, options *Options) (*generator, error) {
	options.applyDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	g := &generator{
		traffic: newTraffic(options), routedSites: make([]*routedSite, len(options.Sites)),
		sites: make([]*siteClient, len(options.Sites)), statistics: make([]lockedStatistics, len(options.Sites)),
	}
	g.options, g.origin, g.complete = options, time.Now(), g.completeRequest
	g.runID, g.recordRead, g.writtenKeys = uint64(g.origin.UnixNano()), g.addReadToHistory, newKeySet(g.traffic.cardCount)
	g.ctx, g.closeClient = context.WithCancel(ctx)
	if err := g.connectSites(); err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func (g *generator) connectSites() (err error) {
	if g.options.Share != nil {
		err = g.connectShare()
	} else {
		for index := 0; index < len(g.sites) && err == nil; index++ {
			g.sites[index], err = g.connectSite(g.options.Sites[index])
		}
	}
	if err != nil {
		return err
	}
	rate := g.traffic.getPurchaseReadRate() + g.traffic.getTotalWriteRate()*max(g.options.Overload.WriteFactor, 1)
	return g.startTaskRunners(rate * g.getSiteShare() * g.getOwnedSlotShare())
}

// openConnections sizes the pools of each node for the requests that wait during a fault of another site.
func (g *generator) openConnections() {
	const minPoolSize, maxPoolSize, readSeconds, writeSeconds = 64, 256, 0.2, 2
	openShare := min(g.options.Duration.Seconds()/10, 1) // A short run is not worth all the handshakes.
	var group sync.WaitGroup
	for siteIndex, site := range g.sites {
		if site == nil || g.routedSites[siteIndex] != nil {
			continue
		}
		nodes := site.table.Load().nodes
		share := g.traffic.getSiteShare(siteIndex) / float64(len(nodes))
		for class, demand := range [...]float64{
			readClass: g.traffic.getPurchaseReadRate() * share * readSeconds, writeClass: g.traffic.getTotalWriteRate() * share * writeSeconds,
		} {
			size := min(max(int(demand), minPoolSize), maxPoolSize)
			if requestClass(class) == readClass && g.options.IsMultiplexed {
				size = 1
			}
			for _, node := range nodes {
				if g.shareNode == nil || g.shareNode == node {
					group.Go(func() { node.pools[class].openConnections(size, openShare*min(demand/float64(size), 1)) })
				} else { // The other nodes divide this share while its node is down.
					node.pools[class].openConnections(max(size/(len(nodes)-1), 1), 0)
				}
			}
		}
	}
	group.Wait()
}

func (g *generator) close() {
	g.closeClient()
	g.goroutines.Wait()
}

// runLoad runs the warm-up and the measurement, and waits for the last reply.
func (g *generator) runLoad(ctx context.Context, result *Result) error {
	if err := g.connectRoutedSites(); err != nil {
		return err
	}
	g.openConnections()
	runtime.GC() // Otherwise the garbage of the preload starts a collection during the measurement.
	warmUpTime := g.getTime()
	if share := g.options.Share; share != nil {
		if warmUpTime > 0 {
			return fmt.Errorf("%w: %s was %v ago", errLateStart, share.StartAt.Format(time.RFC3339), warmUpTime)
		}
		warmUpTime = 0
	}
	g.startTime = warmUpTime + g.options.WarmUp
	result.StartTime = g.origin.Add(g.startTime).Round(0)
	g.printProgress("warm-up of %v, then measurement of %v", g.options.WarmUp, g.options.Duration)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.startProbes(ctx, group) })
	group.Go(func() error { return g.exchangeHeartbeats(ctx) })
	g.startPacers(ctx, group)
	g.startOverload(ctx, group)
	g.startControl(ctx, group)
	group.Go(func() error {
		result.Nodes, result.GeneratorCores = g.measureResources(ctx)
		return context.Cause(ctx)
	})
	group.Go(func() error {
		g.reportProgress(ctx)
		return nil
	})
	if g.options.During != nil {
		group.Go(func() error {
			if !g.sleepUntil(ctx, g.startTime) {
				return context.Cause(ctx)
			}
			if err := g.options.During(ctx); err != nil || !g.options.EndsWithDuring {
				return err
			}
			return errLoadEnded
		})
	}
	err := group.Wait()
	g.inFlight.Wait()
	if errors.Is(err, errLoadEnded) {
		return nil
	}
	return err
}

func (g *generator) sleepUntil(ctx context.Context, deadline time.Duration) bool {
	return retry.Sleep(ctx, deadline-g.getTime()) == nil
}

func (g *generator) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(g.options.Progress, format+"\n", arguments...)
}

func (g *generator) reportProgress(ctx context.Context) {
	for elapsed := progressInterval; elapsed < g.options.Duration && g.sleepUntil(ctx, g.startTime+elapsed); elapsed += progressInterval {
		var total siteStatistics
		for index := range g.statistics {
			s := &g.statistics[index]
			s.mutex.Lock()
			total.merge(&siteStatistics{Latencies: s.Latencies, Outcomes: s.Outcomes})
			s.mutex.Unlock()
		}
		checks, writes := total.Latencies[purchaseReadLatency].summarizeLatency(), total.Latencies[writeLatency].summarizeLatency()
		g.printProgress("%6v: %d checks (p99 %v ms, %d failed), %d writes (p50 %v ms, %d failed), %d wrong replies", elapsed,
			checks.Count, checks.P99, checks.FailureCount, writes.Count, writes.P50, writes.FailureCount, total.Outcomes.ViolationCount)
	}
}

// addViolation records a reply that is wrong by itself.
func (g *generator) addViolation(siteIndex int, key keyID, err error) {
	s := &g.statistics[siteIndex]
	s.mutex.Lock()
	s.Outcomes.ViolationCount++
	s.mutex.Unlock()
	g.violationMutex.Lock()
	defer g.violationMutex.Unlock()
	if len(g.violations) < maxViolationMessages {
		g.violations = append(g.violations,
			fmt.Sprintf("%s at %s, %v: %v", key.appendName(nil, g.runID), g.options.Sites[siteIndex].Name, g.getTime(), err))
	}
}
