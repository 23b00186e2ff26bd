package slotmonitor

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// The nodes of a site stream heartbeats to each other on the admin port. They bypass the engine, so they neither wait
// for its lock nor add to its load.
const (
	heartbeatPath     = "/site/heartbeats"
	heartbeatInterval = 400 * time.Millisecond
	heartbeatTimeout  = 800 * time.Millisecond
)

type publishedHeartbeat struct {
	slotmap.Heartbeat
	replaced chan struct{}
}

// NewHeartbeatRoute returns the admin route that streams this node's heartbeats.
func (m *Monitor) NewHeartbeatRoute() admin.Route {
	return admin.NewStreamRoute(heartbeatPath, heartbeatInterval, m.getHeartbeat)
}

func (m *Monitor) getHeartbeat() (slotmap.Heartbeat, <-chan struct{}) {
	published := m.heartbeat.Load()
	return published.Heartbeat, published.replaced
}

// publishHeartbeat does nothing unless heartbeat differs from the last, so that two nodes do not trigger each other.
func (m *Monitor) publishHeartbeat(heartbeat slotmap.Heartbeat) {
	previous := m.heartbeat.Load()
	if previous != nil && previous.Health == heartbeat.Health && slices.Equal(previous.Claims, heartbeat.Claims) {
		return
	}
	m.heartbeat.Store(&publishedHeartbeat{Heartbeat: heartbeat, replaced: make(chan struct{})})
	if previous != nil {
		close(previous.replaced)
	}
}

// peerMonitor follows the heartbeats of another node of this site.
type peerMonitor struct {
	// latest is nil while the node's health is unknown.
	latest atomic.Pointer[slotmap.Heartbeat]
	cancel context.CancelFunc
}

type peerMonitors map[topology.Node]*peerMonitor

var heartbeatOfDownNode = &slotmap.Heartbeat{Health: slotmap.Down}

// collectHeartbeats starts and stops monitors to match cluster, and returns their latest heartbeats.
func (m peerMonitors) collectHeartbeats(ctx context.Context, options *Options, cluster *topology.Cluster) map[topology.NodeID]*slotmap.Heartbeat {
	for node, monitor := range m {
		if member := cluster.GetNode(node.ID); member == nil || *member != node {
			monitor.cancel()
			delete(m, node)
		}
	}
	heartbeats := make(map[topology.NodeID]*slotmap.Heartbeat)
	for _, id := range cluster.GetSiteNodes(options.Self.Site) {
		if node := cluster.GetNode(id); id != options.Self.ID {
			if m[*node] == nil {
				monitorContext, cancel := context.WithCancel(ctx)
				m[*node] = &peerMonitor{cancel: cancel}
				go m[*node].followHeartbeats(monitorContext, options.NewClient(node))
			}
			heartbeats[id] = m[*node].latest.Load()
		}
	}
	return heartbeats
}

// followHeartbeats counts the node as down only when a new stream fails too: a pause of this process also ends a stream.
func (m *peerMonitor) followHeartbeats(ctx context.Context, client *admin.Client) {
	for ctx.Err() == nil {
		startedAt, hasReceived := time.Now(), false
		err := admin.FollowStream(ctx, client, heartbeatPath, heartbeatTimeout, func(heartbeat *slotmap.Heartbeat) {
			m.latest.Store(heartbeat)
			hasReceived = true
		})
		if admin.IsRefusedByTarget(err) { // The node has an older version, or this node has been removed.
			m.latest.Store(nil)
		} else if !hasReceived {
			m.latest.Store(heartbeatOfDownNode)
		}
		time.Sleep(heartbeatInterval - time.Since(startedAt))
	}
}
