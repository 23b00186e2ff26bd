package resp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// At most maxRejectionCount clients beyond the connection limit are told of it at a time, each within rejectionTimeout.
const (
	maxRejectionCount = 128
	rejectionTimeout  = 2 * time.Second
)

// KeyScanner enumerates the keys of a site. A result reflects every write that was acknowledged before the call, but is
// not atomic. Its methods are safe for concurrent use.
type KeyScanner interface {
	CountKeys(ctx context.Context, intervals []RangeInterval) (int64, error)
	// ScanKeys returns about limit keys in the order of their positions: all keys from position up to next, which is
	// above position and at most the start of the range end. A key's position is its range, followed by its
	// storage.GetScanPosition.
	ScanKeys(ctx context.Context, position uint64, end topology.RangeID, limit int) (keys [][]byte, next uint64, err error)
}

// ClientKind says how the clients of a listener distribute their commands.
type ClientKind uint8

const (
	// StandaloneClient sends every command to one node.
	StandaloneClient ClientKind = iota
	// ClusterClient has taken the address from the slot map, and combines SCAN and DBSIZE over the map's nodes.
	ClusterClient
)

// These defaults of Options also apply to the proxy.
const (
	DefaultMaxPipelineDepth      = 16384
	DefaultAuthenticationTimeout = 10 * time.Second
)

// Options configures a Server. A limit of zero selects its default.
type Options struct {
	// NodeID is the local node.
	NodeID topology.NodeID
	// Site is that of NodeID. It decides which regional keyspaces the server serves.
	Site string
	// GetClusterClientAddress returns a node's address in the slot map. If it is nil, that is the client address.
	GetClusterClientAddress func(*topology.Node) string
	// Version is the product version that INFO reports.
	Version string
	// KeyScanner serves DBSIZE and SCAN, which fail if it is nil.
	KeyScanner KeyScanner
	// GetUsage, if not nil, describes the node for INFO, with the keys of intervals. It does not wait for other nodes.
	GetUsage func(intervals []RangeInterval) Usage
	// CheckServing, if not nil, returns the error with which health checks fail, or nil. It does not block.
	CheckServing func() error
	// RecordLocalRead, if not nil, receives a sample of the reads that did not wait. Each stands for weight reads.
	RecordLocalRead func(latency time.Duration, weight uint64)
	// RecordDelayedRead, if not nil, receives each read that has waited for the clock without Backend.Submit.
	RecordDelayedRead func(latency time.Duration)
	// PrefetchKeys, if not nil, is told of keys that are about to be read. It must not block or retain them. It may
	// set values[i] to the memory that the read of keys[i] will copy, which the server prefetches but never reads.
	PrefetchKeys func(slots []topology.Slot, keys, values [][]byte)
	// CheckAdmission, if not nil, returns the refusal of a write that has waited inputDelay in its socket, or nil. It does not block.
	CheckAdmission func(request *command.Request, inputDelay time.Duration) error
	// GetStoredSize, if not nil, returns the size of the records of keys on the disk. It does not block.
	GetStoredSize func(keys [][]byte) int
	// Logger receives the audit records. It defaults to slog.Default.
	Logger *slog.Logger
	// AuditLog defaults to a new one.
	AuditLog *AuditLog
	// TLSConfig, if not nil, makes every connection use TLS.
	TLSConfig *tls.Config
	// Users, if not nil, makes every connection authenticate.
	Users *security.Users
	// AuthenticationTimeout disconnects a client that has not authenticated. It defaults to 10 s.
	AuthenticationTimeout time.Duration

	// MaxConnections defaults to 65,536. A further client gets an error and is disconnected.
	MaxConnections int
	// MaxPipelineDepth is the number of unanswered requests at which the server stops reading from a
	// connection. It defaults to 16,384.
	MaxPipelineDepth int
	// MaxConnectionMemory is the size in bytes of unanswered requests and unsent replies at which the server
	// stops reading from a connection. It defaults to 64 MiB.
	MaxConnectionMemory int
	// MaxTotalMemory is the size in bytes of requests and replies, over all connections, above which large
	// ones are refused and pipelines stop reading. It defaults to 1 GiB.
	MaxTotalMemory int
	// AnswerTimeout bounds the time from the arrival of a write, or the start of a read, to its answer, including the
	// wait behind others. Bulk mode multiplies it by protocol.BulkTimeoutFactor. It defaults to 3.9 s.
	AnswerTimeout time.Duration
	// HasSeenAllSlotMaps reports whether this process and FormerRanges cover every move of slots since the cluster's creation.
	// Unless they do, the scan of a cluster client covers the whole site. It may be nil, and does not block.
	HasSeenAllSlotMaps func() bool
	// FormerRanges is the last result of ListOwnRanges in the previous process.
	FormerRanges []int
	// CursorTags is the last argument of SaveCursorTags in the previous process.
	CursorTags CursorTags
	// SaveCursorTags, if not nil, stores its argument, which it may retain. It does not block.
	SaveCursorTags func(CursorTags)
	// WatchRenewalInterval is the time between renewals of a watch of an absent key. It defaults to 15 s, well below
	// the store's shortest retention of tombstones.
	WatchRenewalInterval time.Duration
	// WriteTimeout disconnects a client that stops reading its replies. It defaults to 60 s.
	WriteTimeout time.Duration
	// AreSettingsConfirmed, unless it is nil, reports whether the Backend's cluster version is current. It does not block.
	AreSettingsConfirmed func() bool
	// GetUrgentKeys, unless it is nil, returns the patterns of visibility.urgent_keys. It does not block.
	GetUrgentKeys func() []string
	// CheckUsersConfirmed, unless it is nil, precedes the permission check of each command on keys. It may block until deadline.
	CheckUsersConfirmed func(keyspace topology.KeyspaceID, deadline time.Time) error
	// SLOWLOG has the commands that took at least these times, which default to 5 ms and 1 s.
	SlowReadThreshold, SlowWriteThreshold time.Duration
}

// Server serves clients on any number of listeners. Its methods are safe for concurrent use.
type Server struct {
	backend      Backend
	options      Options
	startTime    time.Time
	memory       *memoryBudget
	scopes       scopeTracker
	inputMonitor InputMonitor
	poller       *eventloop.Poller
	// getTime is the clock of slot map changes and redirections, and startTimer is its time.AfterFunc.
	getTime    func() time.Time
	startTimer func(time.Duration, func()) *time.Timer
	handshakes *handshakeLimiter
	// rejections runs rejectConnection for at most maxRejectionCount clients at a time.
	rejections  errgroup.Group
	slowLog     slowLog
	scripts     command.ScriptRegistry
	longScripts *semaphore.Weighted // Of those without keys.
	keySampler  keySampler
	diskReader  *diskReader
	// yieldTokens bounds the runnable goroutines of connections that have a backlog of input.
	yieldTokens chan struct{}
	// largeReadPermits counts bytes. See newLargeReadPermits.
	largeReadPermits *semaphore.Weighted
	// connectionCount is the length of connections, for readers without the mutex.
	connectionCount atomic.Int32
	// These count the connections that have queued writes, and waiting reads.
	writerCount, readerCount atomic.Int32
	// connectionGroup counts the goroutines of connections and listeners. It is incremented under mutex, before shutdown.
	connectionGroup sync.WaitGroup

	mutex            sync.Mutex
	isShutDown       atomic.Bool // Set under mutex.
	listeners        []net.Listener
	connections      map[*connection]struct{}
	lastConnectionID int64
	// These are sums over closed connections. Open ones count separately, to share no cache line.
	closedLocalReadCount, closedCommandCount uint64
}

// NewServer returns a server that executes commands on backend. The caller must call Shutdown.
func NewServer(backend Backend, options Options) (*Server, error) {
	poller, err := eventloop.NewPoller()
	if err != nil {
		return nil, err
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxConnections = cmp.Or(options.MaxConnections, 65536)
	options.MaxPipelineDepth = cmp.Or(options.MaxPipelineDepth, DefaultMaxPipelineDepth)
	options.MaxConnectionMemory = cmp.Or(options.MaxConnectionMemory, 64<<20)
	options.MaxTotalMemory = cmp.Or(options.MaxTotalMemory, 1<<30)
	options.SlowReadThreshold = cmp.Or(options.SlowReadThreshold, 5*time.Millisecond)
	options.SlowWriteThreshold = cmp.Or(options.SlowWriteThreshold, time.Second)
	options.WriteTimeout = cmp.Or(options.WriteTimeout, time.Minute)
	options.AuthenticationTimeout = cmp.Or(options.AuthenticationTimeout, DefaultAuthenticationTimeout)
	options.AnswerTimeout = cmp.Or(options.AnswerTimeout, protocol.AnswerTimeout-100*time.Millisecond)
	options.WatchRenewalInterval = cmp.Or(options.WatchRenewalInterval, 15*time.Second)
	options.AuditLog = cmp.Or(options.AuditLog, new(AuditLog))
	server := &Server{
		handshakes:   newHandshakeLimiter(),
		longScripts:  semaphore.NewWeighted(1),
		diskReader:   newDiskReader(backend, maxDiskReadCount),
		poller:       poller,
		yieldTokens:  make(chan struct{}, runtime.GOMAXPROCS(0)),
		inputMonitor: InputMonitor{AwaitReaders: poller.AwaitDispatch},
		backend:      backend,
		options:      options,
		startTime:    time.Now(),
		memory:       &memoryBudget{limit: options.MaxTotalMemory},
		getTime:      time.Now,
		startTimer:   time.AfterFunc,
		scopes:       scopeTracker{nodeID: options.NodeID, getSlotMap: backend.GetSlotMap},
		connections:  make(map[*connection]struct{}),
	}
	server.largeReadPermits = newLargeReadPermits(options.MaxTotalMemory)
	server.scripts.Cache.MemoryBytes = options.MaxTotalMemory / 4
	server.scopes.savedTags, server.scopes.hashesByTag = options.CursorTags, maps.Clone(options.CursorTags)
	for _, index := range options.FormerRanges {
		server.scopes.addOwnRange(index)
	}
	server.rejections.SetLimit(min(maxRejectionCount, 8+options.MaxConnections/8)) // A low limit may be that of the file descriptors.
	return server, nil
}

// Serve accepts clients of one kind from a TCP listener until Shutdown, which closes it, and then returns nil.
func (s *Server) Serve(listener net.Listener, kind ClientKind) error {
	s.mutex.Lock()
	if s.isShutDown.Load() {
		s.mutex.Unlock()
		return listener.Close()
	}
	s.listeners = append(s.listeners, listener)
	s.connectionGroup.Add(1)
	defer s.connectionGroup.Done()
	s.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.inputMonitor.SampleSockets(ctx)
	go s.closeConnectionsAfterPauses(ctx)
	for {
		socket, err := s.acceptSocket(listener)
		switch {
		case err == nil:
			s.admitConnection(socket, kind)
		case !errors.Is(err, net.ErrClosed):
			// The usual cause is a lack of file descriptors, which ends when clients disconnect.
			s.options.Logger.Warn("cannot accept a client connection", "address", listener.Addr(), "error", err)
			time.Sleep(100 * time.Millisecond)
		default:
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.isShutDown.Load() {
				return nil
			}
			return fmt.Errorf("accept clients on %s: %w", listener.Addr(), err)
		}
	}
}

func (s *Server) acceptSocket(listener net.Listener) (*eventloop.Socket, error) {
	connection, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return s.poller.AdoptConnection(connection.(*net.TCPConn))
}

func (s *Server) admitConnection(transport *eventloop.Socket, kind ClientKind) {
	s.mutex.Lock()
	if !s.isShutDown.Load() && len(s.connections) < s.options.MaxConnections {
		defer s.mutex.Unlock()
		s.lastConnectionID++
		client := newConnection(s, transport, s.lastConnectionID)
		client.clientKind = kind
		s.connections[client] = struct{}{}
		s.connectionCount.Add(1)
		s.connectionGroup.Go(client.serve)
		return
	}
	s.mutex.Unlock()
	if !s.isShutDown.Load() {
		s.recordEvent(rejectedConnectionEvent, "address", transport.RemoteAddr().String(), "limit", s.options.MaxConnections)
		if s.rejections.TryGo(func() error { s.rejectConnection(transport); return nil }) {
			return
		}
	}
	_ = transport.Close()
}

// rejectConnection tells a client of the connection limit. Errors only mean that the client is gone.
func (s *Server) rejectConnection(transport *eventloop.Socket) {
	client := new(socket)
	client.setTransport(transport, s)
	if s.completeHandshake(client, rejectionTimeout) == nil {
		// Clients recognize the first part of this text.
		_ = client.sendAll(net.Buffers{fmt.Appendf(nil, "-ERR max number of clients reached: the limit is %d\r\n", s.options.MaxConnections)})
	}
	client.closeGracefully()
}

func (s *Server) removeConnection(client *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, client)
	s.connectionCount.Add(-1)
	s.closedLocalReadCount += client.pipeline.localReadCount.Load()
}

// Shutdown stops accepting clients and reading commands, answers the commands already read, and closes each
// connection after its last reply. The Backend must keep running meanwhile. If ctx ends first, Shutdown returns
// its error and the remaining connections finish in the background: clients resend the writes of a connection
// that is closed early.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	wasShutDown := s.isShutDown.Swap(true)
	var err error
	for _, listener := range s.listeners {
		err = errors.Join(err, listener.Close())
	}
	s.listeners = nil
	for client := range s.connections {
		client.pipeline.stopInput()
	}
	s.mutex.Unlock()

	finished := make(chan struct{})
	go func() {
		s.connectionGroup.Wait()
		close(finished)
		if !wasShutDown {
			_ = s.rejections.Wait() // They return no error.
			s.poller.Close()
		}
	}()
	select {
	case <-finished:
		return err
	case <-ctx.Done():
		return errors.Join(err, ctx.Err())
	}
}

// GetLocalReadCount returns the number of read commands answered inside this site, whether by Backend.ReadLocal
// or by Backend.Submit. Its cost is proportional to the number of connections.
func (s *Server) GetLocalReadCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.closedLocalReadCount
	for client := range s.connections {
		count += client.pipeline.localReadCount.Load()
	}
	return count
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}
