package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/callqueue"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// engineSet passes each call to the shards that it concerns, as package node does.
type engineSet struct {
	replica.EngineSet
	routingCluster *topology.Cluster // It has the keyspaces of the engines, and the reservation.
}

// shardNetwork implements transport.Network for one shard.
type shardNetwork struct {
	*process
	shardIndex int
}

// Send implements transport.Network.
func (n shardNetwork) Send(peer topology.NodeID, channel transport.Channel, payload []byte) {
	n.sendToShard(n.shardIndex, peer, channel, payload)
}

func (p *process) connectShard(options *replica.Options) {
	options.Network = shardNetwork{p, slices.Index(p.cluster.ListShards(max(p.simulation.shardCount, 1)), options.Shard)}
}

// notifyShards passes what one shard has adopted to the others, after the current call.
func (p *process) notifyShards(call func()) {
	if s := p.simulation; s.shardCount > 1 || s.hasKeyspace() {
		p.pendingNotificationCount++
		s.schedule(0, func() {
			p.postCall(localSource, callqueue.LeasePriority, func() { call(); p.pendingNotificationCount-- })
		})
	}
}

func (s *engineSet) callShards(call func(*replica.Engine)) {
	for _, engine := range s.EngineSet {
		call(engine)
	}
}

// awaitShards calls done once call has finished in every shard.
func (s *engineSet) awaitShards(call func(engine *replica.Engine, done func()), done func()) {
	pendingCount := len(s.EngineSet)
	for _, engine := range s.EngineSet {
		call(engine, func() {
			if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
}

func (s *engineSet) selectEngine(request *command.Request) *replica.Engine {
	return s.GetEngine(s.routingCluster.LocateHashedKeys(request.Slot, request.Keys))
}

func (s *engineSet) Submit(request *command.Request, done func(reply []byte, isLocal bool)) {
	s.selectEngine(request).Submit(request, done)
}

func (s *engineSet) Advance() time.Duration {
	delay := s.EngineSet[0].Advance()
	for _, engine := range s.EngineSet[1:] {
		delay = min(delay, engine.Advance())
	}
	return delay
}

func (s *engineSet) GetStatus() status.Protocol {
	var shards []status.Protocol
	s.callShards(func(engine *replica.Engine) { shards = append(shards, engine.GetStatus()) })
	return status.MergeShards(shards)
}

func (s *engineSet) ListCopies() (copies []forcedrecovery.Copy) {
	s.callShards(func(engine *replica.Engine) { copies = slices.Concat(copies, engine.ListCopies()) })
	return copies
}

func (s *engineSet) Drain() bool {
	isDrained := true
	s.callShards(func(engine *replica.Engine) { isDrained = engine.Drain() && isDrained })
	return isDrained
}

func (s *engineSet) Bootstrap(done func()) { s.awaitShards((*replica.Engine).Bootstrap, done) }

func (s *engineSet) StopVoters(fences []forcedrecovery.Fence, done func()) {
	s.awaitShards(func(engine *replica.Engine, done func()) { engine.StopVoters(fences, done) }, done)
}

func (s *engineSet) ResumeRanges(resumptions []forcedrecovery.Resumption) {
	s.callShards(func(engine *replica.Engine) { engine.ResumeRanges(resumptions) })
}

func (s *engineSet) SetCluster(cluster *topology.Cluster) {
	s.callShards(func(engine *replica.Engine) { engine.SetCluster(cluster) })
}

func (s *engineSet) SetSettings(next *clustersettings.Settings) {
	s.callShards(func(engine *replica.Engine) { engine.SetSettings(next) })
}

func (s *engineSet) ObserveUnknownNode(id topology.NodeID) {
	s.callShards(func(engine *replica.Engine) { engine.ObserveUnknownNode(id) })
}

func (s *engineSet) ObserveReplacement(id topology.NodeID) {
	s.callShards(func(engine *replica.Engine) { engine.ObserveReplacement(id) })
}

func (s *engineSet) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	cluster := s.routingCluster
	if cluster.Reservation.HasKey(keys[0]) { // The client server refuses it.
		return clock.Unbounded, false
	}
	now, isServed := s.EngineSet.ReadLocal(cluster.LocateHashedKeys(slot, keys), keys, records, buffer)
	return now, isServed && len(cluster.Keyspaces) == len(s.routingCluster.Keyspaces)
}
