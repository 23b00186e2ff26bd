package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/runner"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
	"github.com/leasekv/leasekv/internal/storage/wal"
)

// shardSet has an engine and its driver for each shard.
type shardSet struct {
	engines replica.EngineSet
	drivers []*runner.Driver
}

func (s *shardSet) getDriver(rangeID topology.RangeID) *runner.Driver {
	return s.drivers[s.engines.LocateEngine(rangeID)]
}

// shardHost implements replica.Host for one shard.
type shardHost struct {
	*server
	driver *runner.Driver
}

// Run implements replica.Host.
func (h shardHost) Run(queue replica.Queue, work, done func()) {
	h.driver.RunTask(&h.work, queue, work, done)
}

// GetCPUTime implements replica.Host.
func (shardHost) GetCPUTime() time.Duration { return runner.GetCPUTime() }

// openShards applies a shard_count of the configuration file. Without one the node keeps the count that it last had.
func (s *server) openShards() (func() error, error) {
	if count := s.options.Config.ShardCount; count != 0 {
		if err := s.directory.SetShardCount(count); err != nil {
			return nil, err
		}
	}
	s.applyLeasePeriods()
	if err := s.startShards(); err != nil {
		return nil, err
	}
	s.transport.Start(s.receiveMessage)
	return func() error {
		s.joinMutex.Lock()
		defer s.joinMutex.Unlock()
		s.stopShards()
		s.work.AwaitWorkers()
		return nil
	}, nil
}

func newRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return rand.New(rand.NewChaCha8(seed))
}

func (s *server) startShards() (err error) {
	cluster, settings := s.GetCluster(), s.options.Config
	leaderRangeCount := max(1, cluster.RangeCount/len(cluster.GetVoters(0))/len(cluster.GetSiteNodes(s.self.Site)))
	s.writeChangeMarker()
	s.work.Log = &storage.GroupLog{Log: &limitedLog{Log: s.log, monitor: &s.capacity}}
	s.capacity.ledger.ClearBacklog()
	shards := new(shardSet)
	shards.engines, err = replica.NewEngineSet(replica.Options{
		NodeID: s.self.ID, Cluster: cluster, LeasePeriod: settings.LeasePeriod, Visibility: replica.NewVisibilityPolicy(settings.Visibility), Settings: s.settings.getSettings(),
		LeaderSites: settings.LeaderSites,
		HasNoUsers:  s.credentials == nil, AreSettingsUnverified: s.settings.isUnverified, ReportSettingsVerified: s.settings.markSettingsVerified,
		MemoryBytes: s.capacity.limits.GetScalableMemoryBytes(), CheckpointInterval: checkpointInterval, DigestInterval: digestPeriod / time.Duration(leaderRangeCount),
		DictionarySampleCount: compression.DefaultSampleCount, UnusedDictionaryRetention: changelog.MaxRetention,
		SiteAsymmetries: settings.Clock.SiteAsymmetries, HasDelayedReads: s.readDelay.hasDelayedReads, UsesRegionalRelays: settings.UsesRegionalRelays,
		Clock: s.clock, Random: newRandom(), Logger: s.logger, ReportDeniedWrite: s.recordDeniedScriptWrite,
		Store: limitedStore{s.store, &s.capacity}, Log: s.work.Log, DiskLedger: &s.capacity.ledger,
		Changes: s.changes.log, IsLogRolledBack: s.log.GetVerdict() > wal.CounterMissing, IsLogCopied: s.log.IsCopy(), EarlierProcessIDs: s.earlierProcessIDs,
	}, s.directory.GetShardCount(), func(options *replica.Options) { s.connectShard(shards, options) })
	if err := shards.attachEngines(0, err); err != nil {
		return err
	}
	s.shards.Store(shards)
	for _, d := range shards.drivers {
		d.Start()
	}
	return nil
}

func (s *server) connectShard(shards *shardSet, options *replica.Options) {
	d := runner.NewDriver(options)
	shards.drivers = append(shards.drivers, d)
	options.Network, options.Host = s.transport.GetShardNetwork(options.Shard), shardHost{s, d}
}

// attachEngines takes the error of the engines' creation. After any error it ends the drivers from firstIndex on.
func (s *shardSet) attachEngines(firstIndex int, err error) error {
	for index := firstIndex; index < len(s.drivers) && err == nil; index++ {
		err = s.drivers[index].AttachEngine(s.engines[index])
	}
	if err != nil {
		for _, d := range s.drivers[firstIndex:] {
			d.AbortStart()
		}
	}
	return err
}

func (s *server) haltShards() {
	for index := 0; index < len(s.shards.Load().drivers); index++ { // Until its halt, an engine can adopt a keyspace.
		s.shards.Load().drivers[index].Halt()
	}
}

func (s *server) stopShards() {
	s.haltShards()
	for _, d := range s.shards.Load().drivers {
		d.Stop()
	}
}

// joinCluster durably adopts a cluster's ID and shard count. No message passes before that, so a change of the count
// is to the other nodes like a restart of the process.
func (s *server) joinCluster(clusterID uint64, shardCount int) error {
	s.joinMutex.Lock()
	defer s.joinMutex.Unlock()
	if ownCount := s.directory.GetShardCount(); shardCount != ownCount {
		if s.options.Config.ShardCount != 0 || s.IsReady() || ownCount > 1 {
			return fmt.Errorf("the cluster's shard_count is %d, but that of node %s is %d", shardCount, s.self.Name, ownCount)
		}
		if s.shards.Load().drivers[0].IsStopped() {
			return errStopping
		}
		if err := s.restartShards(shardCount); err != nil {
			s.Fail(err)
			return err
		}
	}
	return s.directory.SetClusterID(clusterID)
}

func (s *server) restartShards(shardCount int) error {
	s.stopShards()
	if err := errors.Join(s.directory.SetShardCount(shardCount), s.log.Close()); err != nil {
		return err
	}
	if _, err := s.openLog(); err != nil { // The log may have a fence of leasekv recover.
		return err
	}
	if err := s.log.Activate(); err != nil {
		return err
	}
	return s.startShards()
}

// receiveMessage implements transport.Handler.
func (s *server) receiveMessage(from topology.NodeID, channel transport.Channel, payload []byte) {
	s.routeMessage(from, channel, payload, true)
}

// tryReceiveMessage implements transport.Options.TryHandler.
func (s *server) tryReceiveMessage(from topology.NodeID, channel transport.Channel, payload []byte) bool {
	return s.routeMessage(from, channel, payload, false)
}

func (s *server) routeMessage(from topology.NodeID, channel transport.Channel, payload []byte, mayWait bool) (isTaken bool) {
	shards := s.shards.Load()
	index, payload, isTagged := transport.RemoveShardTag(payload, len(shards.engines.SelectKeyspace(topology.GlobalKeyspace)))
	return !isTagged || index >= len(shards.drivers) || shards.drivers[index].ReceiveMessage(from, channel, payload, mayWait)
}

// getEngines is for the methods that are safe for concurrent use.
func (s *server) getEngines() replica.EngineSet { return s.shards.Load().engines }

// callShard runs call with exclusive access to the range's engine. It reports false, without running it, after a halt.
func (s *server) callShard(rangeID topology.RangeID, call func(*replica.Engine)) bool {
	return s.shards.Load().getDriver(rangeID).CallEngine(call)
}

// callShards is callShard for each engine in turn.
func (s *server) callShards(call func(*replica.Engine)) bool {
	for _, d := range s.shards.Load().drivers {
		if !d.CallEngine(call) {
			return false
		}
	}
	return true
}

// notifyShards queues call for each engine, ahead of every later message and call. An engine may be the caller.
func (s *server) notifyShards(call func(*replica.Engine)) {
	for _, d := range s.shards.Load().drivers {
		d.NotifyEngine(call)
	}
}

var errStopping = errors.New("the node is stopping")

// awaitShards runs call in each engine, and waits until each has called done.
func (s *server) awaitShards(ctx context.Context, call func(engine *replica.Engine, done func())) error {
	completions, callCount := make(chan struct{}, topology.MaxShardCount+topology.MaxKeyspaceCount), 0
	if !s.callShards(func(engine *replica.Engine) { callCount++; call(engine, func() { completions <- struct{}{} }) }) {
		return errStopping
	}
	for range callCount {
		select {
		case <-completions:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
