package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

// Options configures a Transport.
type Options struct {
	NodeID        topology.NodeID
	ListenAddress string
	// DeploymentID is the deployment_id of the configuration, or zero if it has none.
	DeploymentID uint64
	// TryHandler, if not nil, is offered a datagram stream's message in place of the Handler, with the same order. It runs on a
	// goroutine that serves other peers too, so it reports false instead of waiting. The Handler then gets the message.
	TryHandler func(peer topology.NodeID, channel Channel, payload []byte) bool
	// GetClusterID returns the local cluster ID, or zero if the node has not joined. Calls are concurrent.
	GetClusterID func() uint64
	// GetShardCount returns the number of this node's shards, which every peer must have too. Calls are concurrent.
	GetShardCount func() int
	// JoinCluster durably stores a peer's cluster ID and shard count, which the two functions above must return afterwards.
	// Calls are sequential, and precede every message to or from that peer.
	JoinCluster func(clusterID uint64, shardCount int) error
	// ReportUnknownNode is optionally called for each refused node that has this cluster's ID and is not a member.
	ReportUnknownNode func(id topology.NodeID)
	// ReportOutdatedPeer is optionally called when a peer with an older configuration accepts a LeaseChannel connection.
	ReportOutdatedPeer func(id topology.NodeID)
	// ReportReplacement is optionally called at both ends once a half-open connection is replaced. Its last messages are lost.
	ReportReplacement func(id topology.NodeID, channel Channel)
	// MaxPendingHandshakes bounds the accepted connections that are not authenticated yet. It defaults to 1024.
	MaxPendingHandshakes int
	// ReportRemoval is optionally called for each refusal which proves that this node is no longer a member.
	ReportRemoval func(Removal)
	// SharedSettings optionally holds, by name, the settings that must be equal on all nodes. Two nodes that have
	// different values for one name refuse each other and log both values.
	SharedSettings map[string]string
	// LeasePeriod is the time within which a half-open connection is replaced. It defaults to 2 s.
	LeasePeriod time.Duration
	// Resolver optionally replaces one that knows no address yet.
	Resolver *peersocket.Resolver
	// TLS optionally authenticates peers and encrypts all traffic.
	TLS *TLSOptions
	// DatagramChannels lists the channels on which this node sends to other sites over UDP, unless UDP is
	// blocked or the peer is overloaded. Every node receives both.
	DatagramChannels []Channel
	// MemoryBytes is the budget of all send queues, and again of all receive queues. It defaults to 1 GiB.
	MemoryBytes int64
	// WrapNetwork optionally replaces the operating system's network. The result may add tasks to the scheduler.
	WrapNetwork func(peersocket.Network, *timer.Scheduler) peersocket.Network
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Statistics holds totals since Listen. Bytes are socket payload, including handshakes, headers and TLS records.
type Statistics struct {
	WANSentBytes, WANReceivedBytes   uint64
	SiteSentBytes, SiteReceivedBytes uint64
	// PeerConnections is the current number of established connections, in both directions.
	PeerConnections int
	// SupportedVersions is the range that this node offers in its handshakes.
	SupportedVersions VersionRange
	// LowestVersionInUse is the lowest wire version of the established connections, or zero if there is none.
	LowestVersionInUse WireVersion
	// DroppedMessageCount counts messages that found a full queue, or expired without a connection.
	DroppedMessageCount uint64
	// Datagrams counts the UDP packets sent.
	Datagrams datagram.Statistics
	// DatagramStreams is the current number of outbound connections whose messages travel in datagrams.
	DatagramStreams int
	// SwitchCount counts the moves of outbound messages from TCP to datagrams, and back.
	SwitchCount uint64
	// DatagramDropCount counts the datagrams that found this node's receive buffer full.
	DatagramDropCount uint64
}

type timeouts struct {
	handshake time.Duration // For dialling, and again for the handshake.
	message   time.Duration // For a queued message while there is no connection.
	stall     time.Duration // For a datagram stream without acknowledgements.
	receipt   time.Duration // For a write. A third is the acceptor's delay, and the rest the longest round trip that leases allow.
	probe     time.Duration // For the first acknowledgement of a datagram stream, before it is reported as blocked.
	fallback  time.Duration // The least for which one of TCP and UDP must be silent while the other answers.
	idle      time.Duration // An unused connection closes after one to two of these.
}

// Transport implements Network with one TCP connection for each direction, peer and channel. The connection
// may set up a datagram stream, and the messages then travel on one of the two at a time.
type Transport struct {
	options      Options
	timeouts     timeouts
	versions     VersionRange
	leasePeriod  atomic.Int64 // Zero until SetLeasePeriod.
	listener     *net.TCPListener
	packetSocket *peersocket.UDP
	network      peersocket.Network
	scheduler    *timer.Scheduler
	incarnation  uint64
	startedAt    time.Time

	context        context.Context
	cancel         context.CancelFunc
	lifecycleMutex sync.Mutex // Orders startGoroutine with the cancellation in Close.
	goroutines     sync.WaitGroup

	membership      atomic.Pointer[membership]
	membershipMutex sync.Mutex
	adoptionMutex   sync.Mutex
	unknownMember   atomic.Pointer[unknownMember]

	sendMemory, receiveMemory memoryBudget
	inlineLimiter             inlineLimiter
	flusher                   *flusher

	sessions         sync.Map // From datagram.SessionID to *datagramSession.
	streamRate       datagram.StreamRate
	parityBudget     datagram.ParityBudget
	sessionSequence  atomic.Uint32
	distantPeerUntil atomic.Int64 // In the scheduler's time.

	connectionSequence   atomic.Uint64
	connections          connectionCounter
	droppedMessageCount  atomic.Uint64
	switchCount          atomic.Uint64
	wanBytes, siteBytes  byteCounters
	listenerLog, sendLog logLimiter
}

// Listen binds the listen address. Call SetCluster and Start next.
func Listen(options Options) (*Transport, error) {
	switch {
	case options.NodeID == 0:
		return nil, errors.New("transport option NodeID is 0, expected at least 1")
	case options.ListenAddress == "":
		return nil, errors.New("transport option ListenAddress is empty")
	case options.GetClusterID == nil || options.GetShardCount == nil || options.JoinCluster == nil:
		return nil, errors.New("transport options GetClusterID, GetShardCount and JoinCluster are required")
	}
	if err := writeHandshake(io.Discard, handshake{settings: options.SharedSettings}); err != nil {
		return nil, fmt.Errorf("transport option SharedSettings: %w", err)
	}
	listener, packetSocket, err := peersocket.BindPort(options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	scheduler, err := timer.NewScheduler()
	if err != nil {
		return nil, errors.Join(err, listener.Close(), packetSocket.Close())
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.LeasePeriod = cmp.Or(options.LeasePeriod, 2*time.Second)
	options.Resolver = cmp.Or(options.Resolver, &peersocket.Resolver{Logger: options.Logger})
	t := &Transport{
		options:      options,
		timeouts:     timeouts{handshake: 3 * time.Second, message: 2 * time.Second, stall: 4 * time.Second, idle: 5 * time.Minute},
		versions:     VersionRange{minWireVersion, maxWireVersion},
		listener:     listener,
		packetSocket: packetSocket,
		network:      peersocket.SystemNetwork{UDP: packetSocket, Resolver: options.Resolver},
		scheduler:    scheduler,
		incarnation:  rand.Uint64(),
		startedAt:    time.Now(),
	}
	t.flusher = newFlusher(scheduler, t.hasDistantPeer)
	t.timeouts.probe, t.timeouts.fallback = 4*time.Second, 300*time.Millisecond
	t.timeouts.receipt = computeReceiptTimeout(options.LeasePeriod)
	t.sendMemory.limitBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	t.receiveMemory.limitBytes = t.sendMemory.limitBytes
	if options.WrapNetwork != nil {
		t.network = options.WrapNetwork(t.network, scheduler)
	}
	t.context, t.cancel = context.WithCancel(context.Background())
	t.membership.Store(&membership{peers: map[topology.NodeID]*peer{}})
	t.sessionSequence.Store(rand.Uint32())
	context.AfterFunc(t.context, scheduler.Stop)
	t.startGoroutine(scheduler.RunUntilStopped)
	t.startGoroutine(t.readPackets)
	t.startGoroutine(func() { t.flusher.runUntilClosed(t.context.Done()) })
	return t, nil
}

// Start accepts connections and passes their messages to handler. Call it once.
func (t *Transport) Start(handler Handler) {
	t.startGoroutine(func() { t.acceptConnections(handler) })
}

// GetAddress returns the bound listen address.
func (t *Transport) GetAddress() string { return t.listener.Addr().String() }

// Send implements Network. It drops a message to a node that is not in the cluster.
func (t *Transport) Send(peer topology.NodeID, channel Channel, payload []byte) {
	t.sendParts(peer, channel, topology.Shard{}, nil, payload)
}

// sendParts sends the concatenation of prefix and payload. shard is zero unless it is one of several of the global keyspace.
func (t *Transport) sendParts(peer topology.NodeID, channel Channel, shard topology.Shard, prefix, payload []byte) {
	if len(prefix)+len(payload) > MaxMessageSize {
		t.logRateLimited(&t.sendLog, "dropped a message above the size limit",
			"peer", peer, "channel", channel, "size", len(payload), "limit", MaxMessageSize)
		return
	}
	if state := t.membership.Load().peers[peer]; state != nil {
		state.links[channel].sendMessage(shard, prefix, payload)
	}
}

// GetQueuedBytes implements Network.
func (t *Transport) GetQueuedBytes(peer topology.NodeID, channel Channel) int {
	state := t.membership.Load().peers[peer]
	if state == nil {
		return 0
	}
	return int(state.links[channel].payloadBytes.Load())
}

// GetStatistics returns the traffic counters.
func (t *Transport) GetStatistics() Statistics {
	var datagrams datagram.Statistics
	var datagramStreams int
	for _, peer := range t.membership.Load().peers {
		peer.mutex.Lock()
		datagrams.Add(peer.streams.GetStatistics())
		for channel := range peer.links {
			if peer.links[channel].isDatagram {
				datagramStreams++
			}
		}
		peer.mutex.Unlock()
	}
	connectionCount, lowestVersion := t.connections.getSummary()
	return Statistics{
		Datagrams:           datagrams,
		DatagramStreams:     datagramStreams,
		SwitchCount:         t.switchCount.Load(),
		DatagramDropCount:   uint64(t.packetSocket.GetDropCount()),
		WANSentBytes:        t.wanBytes.sent.Load(),
		WANReceivedBytes:    t.wanBytes.received.Load(),
		SiteSentBytes:       t.siteBytes.sent.Load(),
		SiteReceivedBytes:   t.siteBytes.received.Load(),
		PeerConnections:     connectionCount,
		SupportedVersions:   t.getVersions(),
		LowestVersionInUse:  lowestVersion,
		DroppedMessageCount: t.droppedMessageCount.Load(),
	}
}

// Close discards queued messages, closes every connection, and waits for running Handler calls.
// It must not be called from the Handler.
func (t *Transport) Close() error {
	t.lifecycleMutex.Lock()
	t.cancel()
	t.lifecycleMutex.Unlock()
	err := errors.Join(t.listener.Close(), t.packetSocket.Close())
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// startGoroutine runs function in a goroutine for which Close waits. It returns false after Close.
func (t *Transport) startGoroutine(function func()) bool {
	t.lifecycleMutex.Lock()
	defer t.lifecycleMutex.Unlock()
	if t.context.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}
