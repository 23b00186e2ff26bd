package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/clockquorum"
	"github.com/leasekv/leasekv/internal/engine/logwriter"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// Options are the inputs of an Engine.
type Options struct {
	NodeID      topology.NodeID
	Cluster     *topology.Cluster
	LeasePeriod time.Duration
	Visibility  VisibilityPolicy
	LeaderSites []string
	// Settings are the stored ones, or nil. They take precedence over LeasePeriod, Visibility and LeaderSites.
	Settings *settings.Settings
	// AreSettingsUnverified means that Settings were stored after a loss of earlier ones, and before a call of ReportSettingsVerified.
	AreSettingsUnverified bool
	// ReportSettingsVerified, unless nil, is called once the Host has every change that this node may have lost.
	ReportSettingsVerified func()
	// HasNoUsers is equal at all nodes. Without users, the readiness of a node depends on no cluster-wide quorum.
	HasNoUsers bool
	// Shard is set by NewEngineSet.
	Shard topology.Shard
	// MemoryBytes is the budget from which the bounds of logs and queues are derived.
	MemoryBytes int64
	// MaxBatchBytes is the size at which a Raft append or a batch of records is split. Zero selects maxBatchBytes.
	MaxBatchBytes int
	// CheckpointInterval is the time between two syncs of a voter's store. Logs are kept for one to two intervals.
	CheckpointInterval time.Duration
	// DigestInterval is the time between two comparisons of a range's replicas that one leader starts.
	DigestInterval time.Duration
	// DictionarySampleCount is the number of values on which a dictionary is trained. With zero, this node compresses none.
	DictionarySampleCount int
	// UnusedDictionaryRetention keeps a dictionary for the change history after its last record is gone.
	UnusedDictionaryRetention time.Duration
	// SiteAsymmetries has, by site name, the known delay of messages from the site minus that of messages to it.
	SiteAsymmetries map[string]time.Duration
	// IsLogRolledBack is set if the ranges that Log marks as recovering are known to lack something, not only without proof.
	IsLogRolledBack bool
	// IsLogCopied is set if the data directory was copied or restored since those ranges were written.
	IsLogCopied bool
	// EarlierProcessIDs has the processes that have used Log under the reservation of a prefix, unless Log was since found empty, rolled back or copied.
	EarlierProcessIDs []string
	// HasDelayedReads is as in policy.Feedback, and safe for concurrent use.
	HasDelayedReads func() bool
	// ReportDeniedWrite, unless nil, is called when this node appends the entry of a request with Outcome.HasDeniedWrite.
	ReportDeniedWrite func(request *command.Request, origin topology.NodeID)
	// UsesRegionalRelays makes the non-voter sites near one voter share one copy of its feed. It is off by default, because a
	// relay that stalls can then delay the reads of other sites. Set it if the voters' uplinks limit the writes; see journal/relays.md.
	UsesRegionalRelays bool
	// PolicyOverride is nil except in simulations.
	PolicyOverride policy.Override
	// ColdKeyOverride is PolicyOverride for the decision that a key is cold, which the few keys of a simulation never are.
	ColdKeyOverride policy.Override
	// OmitsPauseMargin is as in lease.Holder.
	OmitsPauseMargin bool

	Clock   clock.Source
	Random  *rand.Rand
	Network transport.Network
	Store   storage.Store
	Log     storage.Log
	Changes *changelog.Log
	// DiskLedger accounts for the space of Store and Log. If it is nil, that is ample.
	DiskLedger *capacity.Ledger
	Host       Host
	Logger     *slog.Logger
}

// Engine is the protocol state of one shard of a node. Calls must not overlap, except where a method says otherwise.
// After any call or batch of calls, and after the delay that it last returned, the caller calls Advance.
type Engine struct {
	options   Options
	template  *engineTemplate // Nil except in the first of an EngineSet.
	timing    policy.Timing
	processID rangelog.ProcessID
	cluster   *topology.Cluster // The view of the shard's keyspace.
	site      string
	logger    *slog.Logger

	scripts     scriptState
	memory      memoryShare
	compression compressionState

	settings *settings.Settings
	// maxTiming has the longest lease period that any node may have used (rule R11).
	maxTiming policy.Timing

	clock     clockState
	startedAt clock.Instant
	// isSingleSiteCluster counts the sites outside the keyspace too.
	isSingleSiteCluster bool

	// Readers access these fields without the caller's lock.
	visibility            atomic.Pointer[VisibilityPolicy]
	repeatedReadCount     atomic.Uint64
	clockWaitMicroseconds atomic.Uint64
	isKeyspaceServed      atomic.Bool
	earlyRefusal          earlyRefusalState
	replicas              []atomic.Pointer[replica] // Indexed by range; allocated on first use.

	replicaList []*replica
	filters     []duplicateFilter // Indexed by range.
	memberships rangelog.MembershipPool
	self        *peer
	peers       map[topology.NodeID]*peer
	peerList    []*peer
	holder      *lease.Holder

	// Each list holds a replica at most once, and has a flag in the replica.
	changedReplicas []*replica // Published before the current call returns.
	dirtyVoters     []*voter   // Stepped at the next flush.
	activeReplicas  []*replica // Run at every tick, until they are idle.
	timedReplicas   []*replica // Have a client waiting for a visibility time.

	unsweptCount, sweepCursor int
	prefetchedReplicas        []*replica // The reused array of prefetchMessage.

	nextTickAt, nextWakeAt clock.Instant
	// A flush runs at flushDueAt, but not before nextFlushAt.
	flushDueAt, nextFlushAt clock.Instant
	lastFlushAt, lastTickAt clock.Instant
	flushInterval           time.Duration
	lastVoterFailureAt      clock.Instant
	hasProposalOutput       bool
	proposalsSentAt         clock.Instant
	hasRequestOutput        bool
	hasRelayOutput          bool
	tickBudget              tickBudget

	leases             holderState
	confirmation       confirmationState
	grants             grantorState
	leadership         leaderState
	elections          electionQueue
	origin             originState
	logWriter          logwriter.Writer
	stateWriter        stateWriter
	maintenance        maintenanceState
	healthMonitor      healthState
	slowNode           slowNodeState
	exclusion          exclusionState
	congestionMonitor  congestionState
	capacity           capacityState
	scheduler          scheduler
	keys               keyTracker
	feedMeter          feedRateMeter
	relays             relayMonitor
	region             regionState
	postponement       postponeState
	arrivals           arrivalClock
	copy               copyState
	lastFollowSequence uint64
	openTransfers      []*snapshotTransfer
	counters           status.Counters
	slowestRead        slowRead

	nextRejectionLogAt  clock.Instant
	unknownNode         unknownNode
	nextHolderContactAt clock.Instant
	nextBlockageLogAt   [recovery.CauseCount]clock.Instant
}

const (
	sweptRangesPerTick = 256
	// tickEntryCost bounds the entries of one tick that no client waits for. An entry costs a voter one unit for each
	// site and ten for Raft, and five leaders at this rate use about half of its engine.
	tickEntryCost = 1200
)

// tickBudget spreads work that concerns thousands of ranges over several ticks.
type tickBudget struct{ rosterChanges, seals, transfers, recoveries, elections, optionalForwards int }

func newEngine(options Options, stored storedRanges) (*Engine, error) {
	node := options.Cluster.GetNode(options.NodeID)
	if node == nil {
		return nil, fmt.Errorf("node ID %d is not in configuration version %d", options.NodeID, options.Cluster.Version)
	}
	options.MaxBatchBytes = cmp.Or(options.MaxBatchBytes, maxBatchBytes)
	options.DiskLedger = cmp.Or(options.DiskLedger, new(capacity.Ledger))
	e := &Engine{
		options:    options,
		processID:  rangelog.ProcessID(options.Random.Uint64() | 1),
		site:       node.Site,
		logger:     options.Logger,
		replicas:   make([]atomic.Pointer[replica], options.Shard.EndRange),
		filters:    make([]duplicateFilter, options.Shard.EndRange),
		peers:      map[topology.NodeID]*peer{},
		holder:     lease.NewHolder(),
		nextWakeAt: clock.Never,
		relays:     relayMonitor{nextCheckAt: clock.Never},
	}
	if e.selectKeyspace(options.Cluster); e.GetKeyspace() != topology.GlobalKeyspace {
		e.options.Network = residentNetwork{options.Network, e}
	}
	e.holder.OmitsPauseMargin = options.OmitsPauseMargin
	e.applySettings(cmp.Or(options.Settings, new(settings.Settings)))
	e.origin.forwards, e.origin.uncertainWrites = map[uint64]*operation{}, map[orderScope]uncertainWrite{}
	e.leases.maxRoundTrip = e.timing.GetMaxRoundTrip() / 2 // Until it is measured.
	e.keys.activity = policy.NewKeyActivity(options.MemoryBytes / 32)
	e.scripts.cache.MemoryBytes = int(options.MemoryBytes / 32)
	e.clock.quorum = clockquorum.NewEstimator(e.getPathAsymmetry)
	e.readClock()
	e.startedAt, e.lastTickAt, e.stateWriter.lastCheckpointAt = e.clock.now, e.clock.now, e.clock.now
	e.maintenance.nextDigestAt = e.clock.now.Add(options.DigestInterval)
	e.grants.grantor = lease.NewGrantor(e.startedAt, e.maxTiming.Period)
	e.self = e.getPeer(options.NodeID)
	if err := e.loadRanges(stored); err != nil {
		return nil, err
	}
	e.applyPlacement()
	return e, nil
}

func (e *Engine) loadRanges(stored storedRanges) error {
	for index := range e.replicas {
		rangeID := topology.RangeID(index)
		if !e.options.Shard.HasRange(rangeID) {
			continue
		}
		if state := stored.states[rangeID]; state.Applied.Index != 0 {
			if err := e.getReplica(rangeID).loadState(state); err != nil {
				return fmt.Errorf("load state of range %d: %w", rangeID, err)
			}
		} else {
			e.loadClearedState(rangeID, state)
		}
		if log := stored.logs[rangeID]; log != nil {
			e.getReplica(rangeID).loadVoter(log)
		}
		e.loadFounderLog(rangeID)
	}
	return nil
}

// run executes work on queue. If it fails the node stops, and done is not called.
func (e *Engine) run(queue Queue, work func() error, done func()) {
	var err error
	e.options.Host.Run(queue, func() { err = work() }, func() {
		if err != nil {
			e.options.Host.Fail(err)
			return
		}
		e.readClock()
		done()
		e.publishChanges()
	})
}

// Receive processes a message. The engine retains payload.
func (e *Engine) Receive(from topology.NodeID, channel transport.Channel, payload []byte) {
	e.readClock()
	e.exclusion.share.countMessage(channel, len(payload))
	e.dispatchMessage(e.getPeer(from), channel, payload)
}

func (e *Engine) dispatchMessage(from *peer, channel transport.Channel, payload []byte) {
	d := message.NewDecoder(payload, len(e.replicas))
	d.Shard = e.options.Shard
	e.prefetchMessage(from, channel, d)
	switch channel {
	case transport.LeaseChannel:
		e.receiveLeaseMessage(from, &d)
	case transport.RaftChannel:
		e.receiveVoterRecords(from, &d)
	case transport.FeedChannel:
		e.receiveFeed(from, &d)
	case transport.SnapshotChannel:
		e.receiveBulkRecords(from, &d)
	case transport.RequestChannel:
		e.receiveRequestRecords(from, &d)
	default:
		d.RejectRecord()
	}
	if !d.IsValid() {
		e.rejectMessage(from.id, channel, fmt.Errorf("record of kind %d: %w", d.Kind, wire.ErrMalformed))
	}
	e.publishChanges()
}

// Advance does the work that is due, sends pending messages, and returns the time until the next work is due.
func (e *Engine) Advance() time.Duration {
	e.readClock()
	if e.clock.now >= e.nextTickAt {
		e.runTick()
	}
	if e.clock.now >= e.nextWakeAt {
		e.wakeTimedReplicas()
	}
	if e.clock.now >= e.relays.nextCheckAt {
		e.checkRelayedEntries()
	}
	e.publishChanges()
	if e.origin.hasFreedWindowCapacity {
		e.advanceWindows()
	}
	isFlushDue := e.clock.now >= max(e.flushDueAt, e.nextFlushAt)
	e.flushRequests(isFlushDue)
	if isFlushDue {
		e.flush()
		e.flushRequests(true)
		e.readClock() // The delay counts from now.
	}
	e.publishMemoryUsage()
	if e.origin.hasFreedWindowCapacity {
		return 0
	}
	return max(min(e.nextTickAt, e.nextWakeAt, e.relays.nextCheckAt, e.getProposalFlushTime(), max(e.flushDueAt, e.nextFlushAt)).Sub(e.clock.now), 0)
}

// flush steps the voters and sends everything that has accumulated. Flushes are at least flushInterval apart,
// so the number of system calls and fsyncs does not grow with the load.
func (e *Engine) flush() {
	e.lastFlushAt, e.nextFlushAt = e.clock.now, e.getNextFlushTime()
	e.admitDueWrites()
	e.openBatch()
	voters := e.dirtyVoters
	e.dirtyVoters = make([]*voter, 0, len(voters))
	for index, v := range voters {
		prefetchVotersAhead(voters, index)
		v.isDirty = false
		v.step()
	}
	e.publishChanges()
	e.postponeOverdueEntries()
	e.startLogWrite()
	e.flushDueAt = e.postponement.nextDueAt
	e.requestEchoIfNeeded()
	if len(e.dirtyVoters) > 0 || e.leadership.admission.Queue.GetTotalCost() > 0 {
		e.requestFlush()
	}
	if len(e.scheduler.batchedVoters) > 0 {
		e.flushDueAt = min(e.flushDueAt, e.scheduler.visibility.GetNextBatchTime())
	}
	e.selectDueAcknowledgements()
	for _, p := range e.peerList {
		e.flushPeer(p)
	}
}

// runTick does the periodic work. Its cost depends on the number of peers and of active ranges only.
// doc.go states the dependencies between its steps.
func (e *Engine) runTick() {
	interval := e.timing.GetRenewalInterval()
	stall := max(e.clock.now.Sub(e.lastTickAt)-2*interval, 0)
	elapsed := e.clock.now.Sub(e.lastTickAt)
	e.measurePause(elapsed)
	e.lastTickAt, e.nextTickAt = e.clock.now, e.getNextTickTime(interval)
	e.flushDueAt = e.clock.now
	e.allowEarlyFlush()
	if stall > e.timing.GetSilenceTimeout() {
		e.healthMonitor.lastBehindAt, e.healthMonitor.lastOutageAt = e.clock.now, e.clock.now
		e.maintenance.expiry.lastPauseAt, e.maintenance.expiry.lastPauseDuration = e.clock.now, stall
	}
	if stall > 0 {
		e.recordStall(stall)
	}
	entryCount := max(tickEntryCost/(len(e.cluster.Sites)+10), 8)
	e.tickBudget = tickBudget{rosterChanges: entryCount, seals: entryCount, transfers: entryCount / 4, recoveries: 512, optionalForwards: optionalForwardsPerTick}
	e.checkClock()
	e.leases.grantExtension.AddSample(e.clock.now, elapsed, e.getVoterJitter(), e.timing)
	e.renewLeases(stall)
	e.sendKeySamples()
	e.restartPauseCheckIfNeeded()
	e.publishPauseCheck()
	e.detectLapsedHolders(stall)
	e.detectStalledHolders()
	e.updateHealth()
	e.detectWriteOutage(stall)
	e.updateOwnExclusion(elapsed)
	if e.isOverloadRecent() {
		e.tickBudget.transfers, e.tickBudget.rosterChanges = min(entryCount/4, 4), min(entryCount, 32)
	}
	e.startQueuedElections()
	e.updateFeedRatesIfDue()
	e.updateRelays()
	e.sweepReplicas()
	e.expireOperations()
	e.logSlowReadsIfDue()
	e.postponement.nearlyOverdue, e.postponement.nextDueAt = e.postponement.nearlyOverdue[:0], clock.Never

	replicas := e.activeReplicas
	e.activeReplicas = make([]*replica, 0, len(replicas))
	for index, r := range replicas {
		prefetchAhead(replicas, index)
		r.isActive = false
		if r.runTick() {
			r.scheduleTick()
		}
	}
	e.checkCopyIfDue()
	e.publishChanges()
	e.expireForwards()
	e.pruneWriteHistory()
	e.updateSaturation()
	e.advanceWindows()
	e.submitUpdates()
	e.startCheckpointIfDue()
	e.runMaintenance()
}

func (e *Engine) publishChanges() {
	for index := 0; index < len(e.changedReplicas); index++ {
		prefetchAhead(e.changedReplicas, index)
		r := e.changedReplicas[index]
		r.isChanged = false
		r.publishChanges()
	}
	e.changedReplicas = e.changedReplicas[:0]
	e.startPendingLoads()
	e.startPendingCompressions()
}

// handlePeerChange makes the ranges reconsider their feed source and leader after a change of p's liveness or
// health. Only those that depend on p do so at once: when nodes are short of CPU, peers change state all the time,
// and work on every range for each change would keep them short.
func (e *Engine) handlePeerChange(p *peer) {
	e.unsweptCount = len(e.replicaList)
	for _, r := range e.replicaList {
		if r.dependsOnPeer(p) {
			r.requestReroute()
		}
	}
}

// sweepReplicas reroutes a few of the ranges that a peer's change did not concern directly.
func (e *Engine) sweepReplicas() {
	for range min(e.unsweptCount, sweptRangesPerTick) {
		e.unsweptCount, e.sweepCursor = e.unsweptCount-1, (e.sweepCursor+1)%len(e.replicaList)
		e.replicaList[e.sweepCursor].requestReroute()
	}
}

// findReplica takes a range of any shard. It returns nil unless the engine has a replica of it.
func (e *Engine) findReplica(rangeID topology.RangeID) *replica {
	if !e.options.Shard.HasRange(rangeID) {
		return nil
	}
	return e.replicas[rangeID].Load()
}

func (e *Engine) getReplica(rangeID topology.RangeID) *replica {
	r := e.replicas[rangeID].Load()
	if r == nil {
		if !e.options.Shard.HasRange(rangeID) { // Two engines would write the range's log.
			(&replica{engine: e, id: rangeID}).failInvariant("the range is not in shard %d", e.options.Shard.Index)
		}
		r = &replica{engine: e, id: rangeID, promiser: lease.NewPromiser(e.startedAt, lease.GetHorizon(e.maxTiming.Period))}
		r.view.Store(&lease.View{})
		e.replicas[rangeID].Store(r)
		e.replicaList = append(e.replicaList, r)
	}
	return r
}
