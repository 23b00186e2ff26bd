package node

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// failedPeers is a recent result of Engine.ListFailedPeers, so that listing all ranges takes the lock once.
type failedPeers struct {
	nodes    []topology.NodeID
	listedAt time.Time
}

// ReadLocal implements resp.Backend.
func (s *server) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	return s.engine.ReadLocal(slot, keys, records, buffer)
}

// Submit implements resp.Backend.
func (s *server) Submit(request *command.Request, done func(reply []byte, isLocal bool)) {
	done = s.latencies.timeRequest(request, done)
	if !s.IsReady() {
		done(command.EncodeLoading("this node has not joined a cluster; run leasekv bootstrap for a new one"), false)
	} else if !s.callEngine(func() { s.engine.Submit(request, done) }) {
		done(command.EncodeTryAgain("this node is stopping"), false)
	}
}

// GetCluster implements resp.Backend.
func (s *server) GetCluster() *topology.Cluster { return s.cluster.Load() }

// GetServingNode implements resp.Backend. If every holder in the site has failed, this node forwards.
func (s *server) GetServingNode(rangeID topology.RangeID) topology.NodeID {
	failed := s.failedPeers.Load()
	if failed == nil || time.Since(failed.listedAt) > 50*time.Millisecond {
		failed = &failedPeers{listedAt: time.Now()}
		s.callEngine(func() { failed.nodes = s.engine.ListFailedPeers() })
		s.failedPeers.Store(failed)
	}
	for _, id := range s.GetCluster().GetHolders(s.self.Site, rangeID) {
		if id == s.self.ID || !slices.Contains(failed.nodes, id) {
			return id
		}
	}
	return s.self.ID
}

// IsReady implements resp.Backend. A node that has joined answers every command, by forwarding if it must.
func (s *server) IsReady() bool { return s.directory.GetClusterID() != 0 }
