package transport

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// membership is an immutable view of the cluster. Its rangeCount is zero before the first SetCluster.
type membership struct {
	rangeCount uint32
	rank       uint64
	minVersion WireVersion
	nodes      map[topology.NodeID]topology.Node
	// peers keeps removed nodes too, so that one node never has two sets of links and slots.
	peers map[topology.NodeID]*peer
}

// peer holds the state for one node in both directions.
type peer struct {
	id                  topology.NodeID
	route               atomic.Pointer[route] // Nil if the node is not a member.
	transport           *Transport
	inbound             [ChannelCount]inboundSlot
	dialLog, refusalLog logLimiter
	problems            problemSet
	listener            listenerProcess
	dialPacer           peersocket.DialPacer

	mutex sync.Mutex
	links [ChannelCount]link
	// isFellowVoter is set by a dial for Raft. A node has few such peers, and writes may wait for them, so their dials are not paced.
	isFellowVoter bool
	datagramPath
}

// route is the immutable location of a peer. Cancelling its context closes the connections that use it.
type route struct {
	endpoint
	context context.Context
	cancel  context.CancelFunc
}

type endpoint struct {
	name, site, address string
	counters            *byteCounters
	isLocalSite         bool
}

func (m *membership) hasNode(id topology.NodeID) bool {
	_, isMember := m.nodes[id]
	return isMember
}

func (m *membership) getRoute(id topology.NodeID) *route {
	if peer := m.peers[id]; peer != nil {
		return peer.route.Load()
	}
	return nil
}

// SetCluster sets the nodes with which the Transport communicates; it refuses all others. It closes the
// connections of nodes that were removed or whose address changed, and all of them if one is below the cluster version.
func (t *Transport) SetCluster(cluster *topology.Cluster) {
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	nodes := make(map[topology.NodeID]topology.Node, len(cluster.Nodes))
	next := &membership{rangeCount: uint32(cluster.RangeCount), rank: cluster.GetID().Rank, nodes: nodes, peers: maps.Clone(t.membership.Load().peers)}
	next.minVersion = WireVersion(cluster.ClusterVersion)
	for _, node := range cluster.Nodes {
		nodes[node.ID] = node
		if next.peers[node.ID] == nil {
			next.peers[node.ID] = t.newPeer(node.ID)
		}
	}
	_, lowestVersion := t.connections.getSummary()
	hasOutdatedConnection := lowestVersion != 0 && lowestVersion < next.minVersion
	for id, peer := range next.peers {
		node, isMember := nodes[id]
		if !isMember {
			peer.replaceRoute(nil)
			continue
		}
		location := endpoint{name: node.Name, site: node.Site, address: node.PeerAddress, counters: &t.wanBytes}
		if node.Site == nodes[t.options.NodeID].Site {
			location.counters, location.isLocalSite = &t.siteBytes, true
		}
		if current := peer.route.Load(); current == nil || current.endpoint != location || hasOutdatedConnection {
			routeContext, cancel := context.WithCancel(t.context)
			peer.replaceRoute(&route{endpoint: location, context: routeContext, cancel: cancel})
		}
	}
	t.membership.Store(next)
}

func (t *Transport) newPeer(id topology.NodeID) *peer {
	p := &peer{id: id, transport: t}
	p.problems.entries = map[status.ProblemKind]*problemEntry{}
	p.datagramTask.Run, p.streams.StreamRate, p.streams.ParityBudget = p.runDatagramTimers, &t.streamRate, &t.parityBudget
	for channel := range ChannelCount {
		p.links[channel] = link{transport: t, peer: p, channel: channel, wakeWriter: make(chan struct{}, 1)}
		p.inbound[channel].readerToken = make(chan struct{}, 1)
	}
	return p
}

func (p *peer) replaceRoute(next *route) {
	if previous := p.route.Swap(next); previous != nil {
		previous.cancel()
	}
}
