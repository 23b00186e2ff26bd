// Package slotmonitor decides which node of a site serves each slot, from this node's leases and the heartbeats of
// the others.
package slotmonitor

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

const slotMapInterval = 50 * time.Millisecond

// Node is the changing state of the monitored node. Its methods are safe for concurrent use.
type Node interface {
	GetCluster() *topology.Cluster
	// IsReady reports whether the node has joined a cluster.
	IsReady() bool
	// IsExcluded reports whether the node does not keep up with the keyspace's writes, so that its clients should use another.
	IsExcluded(id topology.KeyspaceID) bool
	// IsConfigurationConfirmed is that of replica.EngineSet.
	IsConfigurationConfirmed(id topology.KeyspaceID) bool
	HasLease(rangeID topology.RangeID) bool
}

// Options are the inputs of a Monitor.
type Options struct {
	Node Node
	Self topology.Node
	// NewClient connects to the admin port of another node.
	NewClient func(*topology.Node) *admin.Client
	// NotifyClients follows each update of the slot map but the first.
	NotifyClients func()
}

// Monitor publishes a node's slot map and heartbeat. It is safe for concurrent use.
type Monitor struct {
	slotMap    atomic.Pointer[resp.SlotMap]
	heartbeat  atomic.Pointer[publishedHeartbeat]
	isStopping atomic.Bool
}

// GetSlotMap returns nil before Start.
func (m *Monitor) GetSlotMap() *resp.SlotMap { return m.slotMap.Load() }

// GetHealth returns the health in this node's heartbeat. It must follow Start.
func (m *Monitor) GetHealth() slotmap.Health { return m.heartbeat.Load().Health }

// AnnounceStop gives the node's slots to the other nodes of its site.
func (m *Monitor) AnnounceStop() { m.isStopping.Store(true) }

// IsStopping reports whether AnnounceStop has been called.
func (m *Monitor) IsStopping() bool { return m.isStopping.Load() }

// Start publishes the first slot map, and keeps it current until stop is called.
func (m *Monitor) Start(options Options) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	u := &updater{monitor: m, options: options, peers: peerMonitors{}, health: slotmap.HealthMonitor{HasLease: options.Node.HasLease}}
	u.updateSlotMap(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			dueAt := time.Now().Add(slotMapInterval)
			u.updateSlotMap(ctx)
			options.NotifyClients()
			time.Sleep(slotMapInterval)
			u.health.RecordPause(time.Now(), time.Since(dueAt))
		}
	})
	return func() error { cancel(); group.Wait(); return nil }
}

// updater has the inputs of the current slot map. Only the goroutine of Start uses it.
type updater struct {
	monitor  *Monitor
	options  Options
	health   slotmap.HealthMonitor
	peers    peerMonitors
	view     slotmap.SiteView
	canServe bool
	// regionalCanServe and unconfirmed are immutable.
	regionalCanServe []bool
	unconfirmed      []topology.KeyspaceID
}

func (u *updater) updateSlotMap(ctx context.Context) {
	view := slotmap.SiteView{Cluster: u.options.Node.GetCluster(), Site: u.options.Self.Site, NodeID: u.options.Self.ID}
	if view.Cluster != u.view.Cluster {
		u.health.SetRanges(view.ListPrimaryRanges())
	}
	if u.options.Node.IsReady() {
		view.Heartbeats = u.peers.collectHeartbeats(ctx, &u.options, view.Cluster)
	}
	if view.Health = u.health.UpdateHealth(time.Now()); u.monitor.IsStopping() {
		view.Health = slotmap.Down
	}
	canServe := view.Health < slotmap.Unleased || view.Health == slotmap.Unleased && u.health.HasMostLeases(0)
	if u.options.Node.IsExcluded(topology.GlobalKeyspace) {
		view.Health, canServe = max(view.Health, slotmap.Unleased), false
	}
	regionalCanServe := u.checkKeyspaces(view.Cluster, canServe)
	unconfirmed := slices.DeleteFunc(view.Cluster.ListKeyspaceIDs(), u.options.Node.IsConfigurationConfirmed)
	if view.Cluster == u.view.Cluster && view.Health == u.view.Health && canServe == u.canServe && slices.Equal(regionalCanServe, u.regionalCanServe) &&
		slices.Equal(unconfirmed, u.unconfirmed) && maps.Equal(view.Heartbeats, u.view.Heartbeats) {
		return
	}
	u.view, u.canServe, u.regionalCanServe, u.unconfirmed = view, canServe, regionalCanServe, unconfirmed
	assignment := view.AssignRanges()
	u.monitor.slotMap.Store(&resp.SlotMap{Assignment: assignment, CanServe: canServe, RegionalCanServe: regionalCanServe, UnconfirmedKeyspaces: unconfirmed})
	u.monitor.publishHeartbeat(slotmap.Heartbeat{Health: view.Health, Claims: assignment.ListClaims(u.options.Self.ID)})
}

// checkKeyspaces returns SlotMap.RegionalCanServe. A node forwards a keyspace of other sites as long as it serves the global one.
func (u *updater) checkKeyspaces(cluster *topology.Cluster, canServeGlobal bool) (canServe []bool) {
	for index, keyspace := range cluster.Keyspaces {
		id := topology.KeyspaceID(index + 1)
		if first, _ := cluster.GetKeyspaceRanges(id); keyspace.HasSite(u.options.Self.Site) {
			canServe = append(canServe, !u.monitor.IsStopping() && u.options.Node.IsReady() && !u.options.Node.IsExcluded(id) && u.health.HasMostLeases(first))
		} else {
			canServe = append(canServe, keyspace.AllowsForwarding && canServeGlobal)
		}
	}
	return canServe
}
