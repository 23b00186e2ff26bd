package node

import (
	"leasekv/internal/callqueue"
	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// ReadLocal implements resp.Backend.
func (s *server) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	if s.isRemoved.Load() {
		return clock.Interval{}, false
	}
	return s.engine.ReadLocal(slot, keys, records, buffer)
}

// Submit implements resp.Backend.
func (s *server) Submit(request *command.Request, done func(reply []byte, isLocal bool)) {
	done = s.latencies.timeRequest(request, done)
	if s.isRemoved.Load() {
		done(command.EncodeClusterDown("this node has been removed from the cluster"), false)
	} else if !s.IsReady() {
		done(command.EncodeLoading("this node has not joined a cluster; run leasekv bootstrap for a new one"), false)
	} else if delay, isBrief := s.engine.GetClockWait(request); isBrief {
		s.delayer.delayRead(s.getTime(), delay, func() {
			if reply := s.engine.RepeatLocalRead(request); reply != nil {
				done(reply, true)
			} else {
				s.queueCommand(request, done)
			}
		})
	} else {
		s.queueCommand(request, done)
	}
}

func (s *server) queueCommand(request *command.Request, done func(reply []byte, isLocal bool)) {
	queuedAt, size := s.getTime(), request.GetSize()+rangelog.EntryOverhead
	if !s.hasRoomForCommand() {
		done(command.EncodeTryAgain("too many commands are queued at this node"), false)
		return
	}
	request.ReportQueued(1)
	if !s.postCall(callqueue.ClientPriority, size, func() {
		s.engine.SubmitQueued(request, s.getTime()-queuedAt, done)
		request.ReportQueued(-1)
	}) {
		request.ReportQueued(-1)
		done(command.EncodeTryAgain("this node is stopping"), false)
	}
}

// GetCluster implements resp.Backend.
func (s *server) GetCluster() *topology.Cluster { return s.cluster.Load() }

// IsReady implements resp.Backend. A node that has joined answers every command, by forwarding if it must.
func (s *server) IsReady() bool { return s.directory.GetClusterID() != 0 }
