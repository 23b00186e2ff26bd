package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"leasekv/internal/resp"
	"leasekv/internal/topology"
)

const slotMapInterval = 50 * time.Millisecond

// GetSlotMap implements resp.Backend.
func (s *server) GetSlotMap() *resp.SlotMap { return s.slotMap.Load() }

// startSlotMap keeps the slot map current until its result is called.
func (s *server) startSlotMap() (stop func() error) {
	s.slotMap.Store(s.buildSlotMap(s.GetCluster(), nil))
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { s.maintainSlotMap(ctx) })
	return func() error { cancel(); group.Wait(); return nil }
}

func (s *server) maintainSlotMap(ctx context.Context) {
	var mappedCluster *topology.Cluster
	var mappedFailures, monitored []topology.NodeID
	for ticks := time.Tick(slotMapInterval); ctx.Err() == nil; <-ticks {
		cluster := s.GetCluster()
		if cluster != mappedCluster {
			monitored = s.listPrecedingHolders(cluster)
		}
		var failed []topology.NodeID
		if siteNodes := cluster.GetSiteNodes(s.self.Site); len(siteNodes) > 1 && s.IsReady() {
			s.callEngine(func() {
				s.engine.MonitorPeers(monitored)
				failed = s.engine.ListFailedPeers()
			})
			failed = slices.DeleteFunc(failed, func(id topology.NodeID) bool { return id == s.self.ID || !slices.Contains(siteNodes, id) })
		}
		if cluster != mappedCluster || !slices.Equal(failed, mappedFailures) {
			mappedCluster, mappedFailures = cluster, failed
			s.slotMap.Store(s.buildSlotMap(cluster, failed))
		}
		s.clients.UpdateSlotMap()
	}
}

// listPrecedingHolders returns the nodes of this site whose failure makes this node serve a range.
func (s *server) listPrecedingHolders(cluster *topology.Cluster) (nodes []topology.NodeID) {
	for _, interval := range cluster.HolderIntervals[s.self.Site] {
		nodes = append(nodes, interval.Nodes[:max(slices.Index(interval.Nodes, s.self.ID), 0)]...)
	}
	return nodes
}

// buildSlotMap assigns a range to this node, which then forwards, if every holder in the site has failed.
func (s *server) buildSlotMap(cluster *topology.Cluster, failed []topology.NodeID) *resp.SlotMap {
	slotMap := &resp.SlotMap{
		Primaries: make([]topology.NodeID, cluster.RangeCount), ServingNodes: slices.Repeat([]topology.NodeID{s.self.ID}, cluster.RangeCount),
	}
	for index := range cluster.RangeCount {
		for _, id := range slices.Backward(cluster.GetHolders(s.self.Site, topology.RangeID(index))) {
			slotMap.Primaries[index] = id
			if !slices.Contains(failed, id) {
				slotMap.ServingNodes[index] = id
			}
		}
	}
	return slotMap
}
