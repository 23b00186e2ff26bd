package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	slotMapInterval = 50 * time.Millisecond
	// stopNoticePeriod is how long a stopping node keeps serving after it has given up its slots.
	stopNoticePeriod = 750 * time.Millisecond
)

// slotMapState is what the goroutine that maintains the slot map shares with others.
type slotMapState struct {
	current    atomic.Pointer[resp.SlotMap]
	heartbeat  atomic.Pointer[publishedHeartbeat]
	isStopping atomic.Bool
}

// GetSlotMap implements resp.Backend.
func (s *server) GetSlotMap() *resp.SlotMap { return s.slotMap.current.Load() }

// slotMapUpdater has the inputs of the current slot map.
type slotMapUpdater struct {
	*server
	health   slotmap.HealthMonitor
	monitors peerMonitors
	view     slotmap.SiteView
	canServe bool
}

// startSlotMap keeps the slot map current until its result is called.
func (s *server) startSlotMap() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	updater := &slotMapUpdater{server: s, monitors: peerMonitors{}, health: slotmap.HealthMonitor{HasLease: s.hasLease}}
	updater.updateSlotMap(ctx)
	s.adminRoutes = append(s.adminRoutes, admin.NewStreamRoute(heartbeatPath, heartbeatInterval, s.getHeartbeat))
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			dueAt := time.Now().Add(slotMapInterval)
			updater.updateSlotMap(ctx)
			s.clients.UpdateSlotMap()
			time.Sleep(slotMapInterval)
			updater.health.RecordPause(time.Now(), time.Since(dueAt))
		}
	})
	return func() error { cancel(); group.Wait(); return nil }
}

func (s *server) hasLease(rangeID topology.RangeID) bool {
	_, isServed := s.getEngines().ReadLocal(rangeID, nil, nil, new([]byte))
	return isServed && !s.isRemoved.Load()
}

func (u *slotMapUpdater) updateSlotMap(ctx context.Context) {
	view := slotmap.SiteView{Cluster: u.GetCluster(), Site: u.self.Site, NodeID: u.self.ID}
	if view.Cluster != u.view.Cluster {
		u.health.SetRanges(view.ListPrimaryRanges())
	}
	if u.IsReady() {
		view.Heartbeats = u.monitors.collectHeartbeats(ctx, u.server, view.Cluster)
	}
	if view.Health = u.health.UpdateHealth(time.Now()); u.slotMap.isStopping.Load() {
		view.Health = slotmap.Down
	}
	canServe := view.Health < slotmap.Unleased || view.Health == slotmap.Unleased && u.health.HasMostLeases()
	if view.Cluster == u.view.Cluster && view.Health == u.view.Health && canServe == u.canServe && maps.Equal(view.Heartbeats, u.view.Heartbeats) {
		return
	}
	u.view, u.canServe = view, canServe
	assignment := view.AssignRanges()
	u.slotMap.current.Store(&resp.SlotMap{Assignment: assignment, CanServe: canServe})
	u.publishHeartbeat(slotmap.Heartbeat{Health: view.Health, Claims: assignment.ListClaims(u.self.ID)})
}

// announceStop gives the node's slots to the other nodes of its site, and waits for the clients to follow them.
func (s *server) announceStop() {
	s.slotMap.isStopping.Store(true)
	if s.clients.GetStatistics().ClientConnections > 0 {
		time.Sleep(stopNoticePeriod)
	}
}

// publishHeartbeat does nothing unless heartbeat differs from the last, so that two nodes do not trigger each other.
func (s *server) publishHeartbeat(heartbeat slotmap.Heartbeat) {
	previous := s.slotMap.heartbeat.Load()
	if previous != nil && previous.Health == heartbeat.Health && slices.Equal(previous.Claims, heartbeat.Claims) {
		return
	}
	s.slotMap.heartbeat.Store(&publishedHeartbeat{Heartbeat: heartbeat, replaced: make(chan struct{})})
	if previous != nil {
		close(previous.replaced)
	}
}
