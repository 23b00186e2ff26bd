package node

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/storage"
)

// ReadLocal implements resp.Backend.
func (s *server) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	if s.isRemoved.Load() {
		return clock.Interval{}, false
	}
	cluster := s.GetCluster()
	now, isServed := s.getEngines().ReadLocal(cluster.LocateHashedKeys(slot, keys), keys, records, buffer)
	return now, isServed && s.hasSameKeyspaces(cluster)
}

// ReadCached implements resp.Backend.
func (s *server) ReadCached(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed, needsDisk bool) {
	if s.isRemoved.Load() {
		return clock.Interval{}, false, false
	}
	cluster := s.GetCluster()
	rangeID := cluster.LocateHashedKeys(slot, keys)
	now, isServed, needsDisk = s.getEngines().GetEngine(rangeID).ReadCached(rangeID, keys, records, buffer)
	return now, isServed && s.hasSameKeyspaces(cluster), needsDisk
}

// hasSameKeyspaces follows a read under cluster, whose lease may be from after the adoption of a keyspace (rule R13).
func (s *server) hasSameKeyspaces(cluster *topology.Cluster) bool {
	return len(s.GetCluster().Keyspaces) == len(cluster.Keyspaces)
}

// GetClockWait implements resp.Backend.
func (s *server) GetClockWait(slot topology.Slot, keys [][]byte) (time.Duration, bool) {
	rangeID := s.GetCluster().LocateHashedKeys(slot, keys)
	return s.getEngines().GetEngine(rangeID).GetKeysClockWait(rangeID, keys)
}

func (s *server) recordDelayedRead(latency time.Duration) {
	s.latencies.reads.Record(latency, 1)
	s.getEngines().RecordRepeatedRead()
	s.getEngines().RecordClockWait(latency)
}

// Submit implements resp.Backend.
func (s *server) Submit(request *command.Request, done func(reply []byte, isLocal bool)) {
	done = s.latencies.timeRequest(request, done)
	rangeID := s.GetCluster().LocateHashedKeys(request.Slot, request.Keys)
	d := s.shards.Load().getDriver(rangeID)
	if s.isRemoved.Load() {
		done(command.EncodeClusterDown("this node has been removed from the cluster"), false)
	} else if !s.IsReady() {
		done(command.EncodeLoading("this node has not joined a cluster; run leasekv bootstrap for a new one"), false)
	} else if request.IsReadOnly && s.repairer.HasPendingRepair(rangeID, request.Keys) {
		timeout := time.AfterFunc(repairedReadTimeout, func() { done(command.EncodeTryAgain("this node is repairing damaged records"), false) })
		go func() {
			s.repairer.AwaitRepairs(rangeID, request.Keys)
			d.QueueCommand(request, func(reply []byte, isLocal bool) {
				if timeout.Stop() {
					done(reply, isLocal)
				}
			})
		}()
	} else if delay, isBrief := d.GetEngine().GetClockWait(request); isBrief {
		s.getEngines().RecordClockWait(delay)
		s.delayer.DelayRead(delay, func() {
			if reply := d.GetEngine().RepeatLocalRead(request); reply != nil {
				done(reply, true)
			} else {
				d.QueueCommand(request, done)
			}
		})
	} else {
		d.QueueCommand(request, done)
	}
}

func (s *server) checkAdmission(request *command.Request, inputDelay time.Duration) error {
	return s.getEngines().GetEngine(s.GetCluster().LocateHashedKeys(request.Slot, request.Keys)).CheckAdmission(request, inputDelay)
}

// ReadElapsedTime implements resp.Backend.
func (s *server) ReadElapsedTime() clock.Instant {
	reading := s.clock.ReadFast()
	return reading.Elapsed.Add(-reading.ElapsedError)
}

// GetCluster implements resp.Backend.
func (s *server) GetCluster() *topology.Cluster { return s.cluster.Load() }

// IsReady implements resp.Backend. A node that has joined answers every command, by forwarding if it must.
func (s *server) IsReady() bool { return s.directory.GetClusterID() != 0 }

// GetSlotMap implements resp.Backend.
func (s *server) GetSlotMap() *resp.SlotMap { return s.slotMonitor.GetSlotMap() }

// CreateStoreBarrier implements keyscan.Node.
func (s *server) CreateStoreBarrier(rangeID topology.RangeID) replica.StoreBarrier {
	return s.getEngines().CreateStoreBarrier(rangeID)
}

// IsExcluded implements slotmonitor.Node.
func (s *server) IsExcluded(id topology.KeyspaceID) bool {
	return s.getEngines().SelectKeyspace(id).IsExcluded()
}

// IsConfigurationConfirmed implements slotmonitor.Node.
func (s *server) IsConfigurationConfirmed(id topology.KeyspaceID) bool {
	return s.getEngines().IsConfigurationConfirmed(id)
}

// HasLease implements slotmonitor.Node.
func (s *server) HasLease(rangeID topology.RangeID) bool {
	_, isServed := s.getEngines().ReadLocal(rangeID, nil, nil, new([]byte))
	return isServed && !s.isRemoved.Load()
}
