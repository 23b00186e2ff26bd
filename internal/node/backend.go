package node

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/callqueue"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// ReadLocal implements resp.Backend.
func (s *server) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	if s.isRemoved.Load() {
		return clock.Interval{}, false
	}
	return s.getEngines().ReadLocal(s.GetCluster().LocateHashedKeys(slot, keys), keys, records, buffer)
}

// Submit implements resp.Backend.
func (s *server) Submit(request *command.Request, done func(reply []byte, isLocal bool)) {
	done = s.latencies.timeRequest(request, done)
	drivers, rangeID := s.shards.Load().drivers, s.GetCluster().LocateHashedKeys(request.Slot, request.Keys)
	d := drivers[rangeID.GetShardIndex(len(drivers))]
	if s.isRemoved.Load() {
		done(command.EncodeClusterDown("this node has been removed from the cluster"), false)
	} else if !s.IsReady() {
		done(command.EncodeLoading("this node has not joined a cluster; run leasekv bootstrap for a new one"), false)
	} else if request.IsReadOnly && s.repairer.HasPendingRepair(rangeID, request.Keys) {
		timeout := time.AfterFunc(repairedReadTimeout, func() { done(command.EncodeTryAgain("this node is repairing damaged records"), false) })
		go func() {
			s.repairer.AwaitRepairs(rangeID, request.Keys)
			d.queueCommand(request, func(reply []byte, isLocal bool) {
				if timeout.Stop() {
					done(reply, isLocal)
				}
			})
		}()
	} else if delay, isBrief := d.engine.GetClockWait(request); isBrief {
		s.delayer.delayRead(getTime(), delay, func() {
			if reply := d.engine.RepeatLocalRead(request); reply != nil {
				done(reply, true)
			} else {
				d.queueCommand(request, done)
			}
		})
	} else {
		d.queueCommand(request, done)
	}
}

func (d *driver) queueCommand(request *command.Request, done func(reply []byte, isLocal bool)) {
	queuedAt, size := getTime(), request.GetSize()+rangelog.EntryOverhead
	if !d.hasCapacityForCommand() {
		done(command.EncodeTryAgain("too many commands are queued at this node"), false)
		return
	}
	request.ReportQueued(1)
	if !d.postCall(callqueue.ClientPriority, size, func() {
		d.engine.SubmitQueued(request, getTime()-queuedAt, done)
		request.ReportQueued(-1)
	}) {
		request.ReportQueued(-1)
		done(command.EncodeTryAgain("this node is stopping"), false)
	}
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
