package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/callqueue"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// wallEpoch is the Unix time, in nanoseconds, at which every run starts.
const wallEpoch = 1_800_000_000 * int64(time.Second)

// node is a machine: what outlives a process.
type node struct {
	id               topology.NodeID
	site             string
	process          *process // Nil while the node is down.
	disk             disk
	policyFault      policyFault
	cpuCosts         cpuCosts
	uplink, downlink bottleneck
	// schedulingDelay is only reported to the engine.
	schedulingDelay time.Duration
	stealShare      float64 // Set by stealCPUTime.
	packetStall
	omittedKind message.Kind // If not zero, the node sends no lease record of it, like an earlier release.
	// backups are copies of the disk, and formerHosts the disks that the node has left when it moved.
	backups, formerHosts []archivedDisk

	drift          float64 // Zero or clock.MaxDrift.
	wallOffset     time.Duration
	sourceError    sourceError
	unboundedUntil time.Duration
	// messagesLostUntil drops the messages in flight that the node has sent before that time.
	messagesLostUntil time.Duration
	diskLedger        capacity.Ledger
	diskStalledUntil  [replica.QueueCount]time.Duration

	// hasLostData and isRecovering are set from the fault until the node reports that it has recovered.
	hasLostData, isRecovering              bool
	isRetired                              bool // It never starts again.
	sentMessageCount, receivedMessageCount int
}

// process is one run of a node's engines. It implements replica.Host and clock.Source.
type process struct {
	// refusingSince is when the process first refused an unknown node under refusingCluster.
	refusingCluster *topology.Cluster
	refusingSince   time.Duration

	simulation *simulation
	node       *node
	engine     *engineSet
	log        storage.GroupLog
	cluster    *topology.Cluster
	settings   *clustersettings.Settings
	changes    *changelog.Log
	// pendingNotificationCount is the number of configurations and settings that only some of the engines have.
	pendingNotificationCount int

	startedAt   time.Duration
	clockOrigin time.Duration
	resumedAt   clock.Instant
	wakeAt      time.Duration // Zero while no timer is set.
	queues      [replica.QueueCount][]task
	taskCounts  [replica.QueueCount]int
	// keptLogShare is below one only for the log write that a crash interrupts.
	keptLogShare float64

	isPaused   bool
	pausedTime time.Duration // The sum of all pauses, the current one included.
	deferred   []deferredCall
	pathState
	clockPauseState
	cpuState
	cpuQuota
}

type task struct {
	work, done func()
	isStarted  bool
}

// deferredCall waits for the end of a pause. Calls of one source keep their order.
type deferredCall struct {
	source int
	call   func()
}

// localSource is the source of timers, completions and client commands.
const localSource = 0

func (s *simulation) getNode(id topology.NodeID) *node { return s.nodes[id-1] }

func (s *simulation) listProcesses() (processes []*process) {
	for _, n := range s.nodes {
		if n.process != nil {
			processes = append(processes, n.process)
		}
	}
	return processes
}

func (s *simulation) startNode(n *node) {
	if n.process != nil || n.isRetired {
		return
	}
	s.tracef("node %d starts with configuration %d", n.id, n.disk.cluster.Version)
	p := &process{
		simulation: s, node: n, cluster: n.disk.cluster, settings: n.disk.settings, startedAt: s.now, keptLogShare: 1,
		clockOrigin: s.drawLogDuration(time.Millisecond, time.Hour), changes: changelog.NewLog(2*s.rangeCount, make([]byte, changeHistoryBytes), nil),
	}
	handler := slog.DiscardHandler
	if s.trace != nil {
		handler = slog.NewTextHandler(p, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: dropTimeAttribute})
	}
	n.process = p
	n.diskLedger.ClearBacklog()
	p.log.Log = interruptibleLog{n.disk.log, p}
	if n.disk.isRolledBack || n.disk.isCopy {
		n.disk.processIDs = nil
	}
	engines, err := replica.NewEngineSet(replica.Options{
		NodeID: n.id, Cluster: p.cluster, LeasePeriod: cmp.Or(s.editedLeasePeriod, s.leasePeriod), Visibility: s.visibility, MemoryBytes: s.memoryBytes, MaxBatchBytes: s.maxBatchBytes,
		CheckpointInterval: s.checkpointInterval, DigestInterval: s.digestInterval, OmitsPauseMargin: s.omitsPauseMargin, SiteAsymmetries: s.statedAsymmetries, UsesRegionalRelays: s.usesRegionalRelays, LeaderSites: s.leaderSites,
		Clock: p, Random: rand.New(&processRandom{rand.NewPCG(s.random.Uint64(), 0), s.hasEqualNonces}), DictionarySampleCount: chooseValue(s.hasDocuments, documentSampleCount, 0),
		DiskLedger: &n.diskLedger, Host: p, PolicyOverride: p.overridePolicy, ColdKeyOverride: s.overrideColdKey, Logger: slog.New(probingHandler{handler, p}),
		Changes: p.changes, Store: observedStore{n.disk.store, p}, Log: &p.log, IsLogRolledBack: n.disk.isRolledBack, IsLogCopied: n.disk.isCopy, Settings: n.disk.settings,
		EarlierProcessIDs: n.disk.processIDs,
	}, max(s.shardCount, 1), p.connectShard)
	p.engine, n.disk.isRolledBack, n.disk.isCopy = &engineSet{engines, p.cluster}, false, false
	s.requireNoError(err)
	p.saveProcessID(p.cluster)
	p.setTimer(s.drawDuration(0, time.Millisecond))
	p.superviseVoters(nil)
}

// processRandom can clear the high half of the first number, which is the process ID.
type processRandom struct {
	rand.Source
	clearsNonce bool
}

func (r *processRandom) Uint64() uint64 {
	if r.clearsNonce {
		r.clearsNonce = false
		return r.Source.Uint64() >> 32
	}
	return r.Source.Uint64()
}

func dropTimeAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

// Write copies a line of the engine's log to the trace.
func (p *process) Write(line []byte) (int, error) {
	p.simulation.tracef("node %d %s", p.node.id, line[:len(line)-1])
	return len(line), nil
}

// crashNode ends the process. The store keeps a prefix of its unsynced updates, and the log one of its last write.
func (s *simulation) crashNode(n *node) {
	p := n.process
	if p == nil {
		return
	}
	s.tracef("node %d crashes", n.id)
	p.collectCounters()
	if tasks := p.queues[replica.LogQueue]; len(tasks) > 0 && !tasks[0].isStarted {
		p.keptLogShare = s.random.Float64()
		p.startTasks(replica.LogQueue)
	}
	n.process = nil
	unsyncedCount := n.disk.store.GetUnsyncedCount()
	n.disk.store.Crash(drawElement(s.random, 0, unsyncedCount, s.random.IntN(unsyncedCount+1)))
	n.disk.log.Reopen(true)
	for rangeID := range topology.RangeID(s.cluster.CountAllRanges()) {
		s.checkUsableCopies(rangeID)
	}
	s.abandonCommands(p)
}

// collectCounters adds the engine's counters to the result, once, at the end of the process or of the run.
func (p *process) collectCounters() {
	counters, counts := p.engine.GetStatus().Counters, p.simulation.result.Counts
	counts["election"] += int(counters.ElectionCount)
	counts["cold urgent write"] += int(counters.ColdUrgentWriteCount)
	counts["snapshot"] += int(counters.SnapshotCount)
	counts["recovery"] += int(counters.RecoveryCount)
	counts["lost log"] += int(counters.LostLogCount)
	counts["history conflict"] += int(counters.HistoryConflictCount)
	if s := p.simulation; counters.HistoryConflictCount > 0 && !s.hasLostWrites {
		s.failf("false-conflict", "node %d has stopped %d ranges, though no write was lost", p.node.id, counters.HistoryConflictCount)
	}
	if s := p.simulation; counters.RejectedMessageCount+counters.InvalidLogCount > 0 && !s.hasLostWrites {
		s.failf("false-rejection", "node %d has rejected %d messages and %d stored logs, though no write was lost",
			p.node.id, counters.RejectedMessageCount, counters.InvalidLogCount)
	}
	if counters.ClockPauseCount > p.clockPauseCount {
		p.simulation.failf("false-pause", "node %d reports %d pauses of its clocks, expected at most %d", p.node.id, counters.ClockPauseCount, p.clockPauseCount)
	}
	if counters.DivergenceCount > 0 && p != p.simulation.corruptedProcess {
		p.simulation.failf("divergence", "node %d reports %d ranges with a wrong digest", p.node.id, counters.DivergenceCount)
	}
}

func (p *process) isRunning() bool { return p.node.process == p }

// runWhenResumed calls call now, at the end of the pause, or never if the process has ended by then.
func (p *process) runWhenResumed(source int, call func()) {
	switch {
	case !p.isRunning():
	case p.isPaused:
		p.deferred = append(p.deferred, deferredCall{source, call})
	default:
		call()
	}
}

// callEngine does what the driver of a real node does, and then checks the node's local reads.
func (p *process) callEngine(source int, call func()) {
	priority := callqueue.ClientPriority
	if source != localSource {
		priority = callqueue.GetChannelPriority(transport.Channel((source - 1) % int(transport.ChannelCount)))
	}
	p.postCall(source, priority, call)
}

func (p *process) postCall(source int, priority callqueue.Priority, call func()) {
	if p.isPaused {
		p.runWhenResumed(source, func() { p.postCall(source, priority, call) })
	} else if p.isRunning() && !p.queueCall(priority, call) {
		call()
		p.simulation.probeReads(p)
		p.advanceEngine()
	}
}

func (p *process) advanceEngine() {
	p.setTimer(p.engine.Advance())
	p.simulation.probeReads(p)
}

func (p *process) setTimer(delay time.Duration) {
	s := p.simulation
	wakeAt := s.now + time.Duration(float64(delay)/(minClockRate*(1+p.node.drift))) + time.Microsecond
	if p.wakeAt != 0 && p.wakeAt-wakeAt <= 100*time.Microsecond {
		return
	}
	p.wakeAt = wakeAt
	s.schedule(wakeAt-s.now, func() {
		if p.wakeAt == wakeAt {
			p.postCall(localSource, callqueue.LeasePriority, func() {
				p.wakeAt = 0
				p.recordLoad()
			})
		}
	})
}

// pauseProcess stops the process but not its clocks. The sources of the deferred calls resume in a random order.
func (s *simulation) pauseProcess(p *process, duration time.Duration) {
	if p.isPaused {
		return
	}
	s.tracef("node %d pauses for %v", p.node.id, duration)
	p.isPaused, p.pausedTime = true, p.pausedTime+duration
	s.schedule(duration, func() {
		deferred, mask := p.deferred, s.random.IntN(1<<10)
		p.isPaused, p.deferred = false, nil
		slices.SortStableFunc(deferred, func(a, b deferredCall) int { return (a.source ^ mask) - (b.source ^ mask) })
		for _, next := range deferred {
			if next.source == localSource {
				s.schedule(0, func() { p.runWhenResumed(localSource, next.call) }) // It may be preempted.
			} else {
				next.call()
			}
		}
	})
}

// Run implements replica.Host. The work and its completion each happen after a random delay.
func (p *process) Run(queue replica.Queue, work, done func()) {
	if p.taskCounts[queue]++; queue == replica.ReadQueue {
		p.runTask(queue, work, done)
		return
	}
	if p.queues[queue] = append(p.queues[queue], task{work: work, done: done}); len(p.queues[queue]) == 1 {
		p.runFirstTask(queue)
	}
}

// startTasks runs the work of the first task. The log takes the tasks of all shards, and commits them together.
func (p *process) startTasks(queue replica.Queue) (taskCount int) {
	taskCount = chooseValue(queue == replica.LogQueue, len(p.queues[queue]), 1)
	p.queues[queue][0].isStarted = true
	for _, next := range p.queues[queue][:taskCount] {
		next.work()
	}
	if queue == replica.LogQueue {
		p.simulation.requireNoError(p.log.Commit())
	}
	return taskCount
}

func (p *process) runFirstTask(queue replica.Queue) {
	var taskCount int
	p.runTask(queue, func() { taskCount = p.startTasks(queue) }, func() {
		for _, finished := range p.queues[queue][:taskCount] {
			finished.done()
		}
		if p.queues[queue] = p.queues[queue][taskCount:]; len(p.queues[queue]) > 0 {
			p.runFirstTask(queue)
		}
	})
}

func (p *process) runTask(queue replica.Queue, work, done func()) {
	s := p.simulation
	s.schedule(max(p.node.diskStalledUntil[queue]-s.now, 0)+s.drawDuration(0, s.diskLatency), func() {
		p.runWhenResumed(localSource, func() {
			s.canPreempt = queue == replica.ReadQueue
			work()
			s.canPreempt = false
			s.schedule(s.drawDuration(0, s.diskLatency/2), func() { p.postCall(localSource, queue.GetPriority(), done) })
		})
	})
}

// SaveCluster implements replica.Host.
func (p *process) SaveCluster(cluster *topology.Cluster) {
	if !cluster.IsNewerThan(p.cluster) {
		return
	}
	p.notifyShards(func() { p.engine.SetCluster(cluster) })
	p.simulation.tracef("node %d adopts configuration %d", p.node.id, cluster.Version)
	p.cluster = cluster
	p.addKeyspaceEngines()
	if cluster.GetNode(p.node.id) != nil {
		p.Run(replica.SyncQueue, func() { p.saveProcessID(cluster); p.node.disk.cluster = cluster }, func() {})
	}
}

// Fail implements replica.Host.
func (p *process) Fail(err error) {
	p.simulation.requireNoError(fmt.Errorf("node %d stops: %w", p.node.id, err))
}
