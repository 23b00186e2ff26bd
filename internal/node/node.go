package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/runner"
	"github.com/leasekv/leasekv/internal/network/peersocket"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/node/slotmonitor"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/datadir"
	"github.com/leasekv/leasekv/internal/storage/logstore"
	"github.com/leasekv/leasekv/internal/storage/wal"
)

const (
	checkpointInterval = 10 * time.Second
	// digestPeriod is the time in which the replicas of every range are compared once.
	digestPeriod = 24 * time.Hour
	// drainTimeout bounds each step of a planned stop.
	drainTimeout = 5 * time.Second
)

// Options configures a node.
type Options struct {
	Config           *config.Config
	Name             string
	DataDirectory    string
	RuntimeDirectory string
	Version          string
	Build            string
	// IsRestored makes the Raft log count as lost until other voters have replaced it (rule R6).
	IsRestored bool
	// GetDroppedLogLineCount returns the number of lines that the log's reader has not taken.
	GetDroppedLogLineCount func() uint64
	// Emulation, if not nil, adds the delays of a wide-area network and the fault controls.
	Emulation   *wan.Topology
	Faults      wan.Faults
	ClockOffset time.Duration
}

// server is a running node. It implements resp.Backend and admin.Node.
type server struct {
	options   Options
	self      topology.Node
	logger    *slog.Logger
	cluster   atomic.Pointer[topology.Cluster]
	fail      context.CancelCauseFunc
	processID string
	// earlierProcessIDs is constant once the log is active.
	earlierProcessIDs []string

	shards    atomic.Pointer[shardSet]
	joinMutex sync.Mutex // Guards the replacement of shards and log.
	work      runner.WorkQueues

	credentials *security.Credentials // nil without TLS.
	directory   *datadir.Directory
	log         *wal.Log
	store       *logstore.Store
	repairer    recordRepairer
	capacity    capacityMonitor
	changes     changeHistory
	clock       *clock.Clock
	emulator    *wan.Emulator
	diskFaults  *diskfault.Injector // nil without emulation.
	transport   *transport.Transport
	clients     *resp.Server
	readDelay   readDelayProbe
	adminRoutes []admin.Route
	health      healthMonitor
	supervision supervisionState
	settings    *settingsManager
	auditor     admin.Auditor
	latencies   latencyRecorders
	delayer     runner.ReadDelayer

	resolver        *peersocket.Resolver
	listenAddresses config.Addresses

	isRemoved    atomic.Bool
	hadClusterID bool // When this process started.
	slotMonitor  slotmonitor.Monitor
	auditLog     resp.AuditLog

	// announcedClusterID is the cluster that was about to be created while this process ran, or zero.
	announcedClusterID atomic.Uint64
	// mayHaveMissedSlotMap is set by checkConfigurationChange.
	mayHaveMissedSlotMap atomic.Bool

	memoryRequirement atomic.Pointer[cachedMemoryRequirement]
}

// Run serves until ctx ends, and then stops without stalling the other nodes. It returns earlier, with the
// cause, if the node can no longer give right answers.
func Run(ctx context.Context, options Options) (err error) {
	configured := options.Config.Cluster.FindNode(options.Name)
	if configured == nil {
		return fmt.Errorf("node %q is not in the configuration", options.Name)
	}
	failure, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	s := &server{options: options, self: *configured, logger: slog.Default(), fail: fail, processID: topology.FormatID(rand.Uint64() | 1)}
	s.work.Fail = s.Fail
	if options.Emulation != nil {
		s.logger.Warn("fault injection is enabled: --emulate-wan delays peer traffic, and the admin port accepts network, disk and clock faults")
		s.diskFaults = diskfault.NewInjector(options.DataDirectory)
	}

	// Resources are closed in reverse order. After a failure the disk may hang, so only the process's exit frees it.
	var closers []func() error
	defer func() {
		for index := len(closers) - 1; index >= 0 && failure.Err() == nil; index-- {
			err = errors.Join(err, closers[index]())
		}
		if err == nil {
			err = context.Cause(failure) // A disk can fail during the stop.
		}
	}()
	for _, open := range []func() (func() error, error){
		s.openCredentials, s.openDirectory, s.openReserve, s.loadSettings, s.watchCredentials, s.raiseMemoryLimit, s.readLimits,
		s.openLog, func() (func() error, error) { return s.openStore(ctx) },
		s.openChangeHistory, s.startHistoryErasure, s.openClock, s.resolveAddresses, s.openTransport, s.openShards,
		s.startChangeStream, s.startCapacityChecks,
		s.startMembership, s.startRecoveryRoutes, s.startDashboard, s.startRoundTripRoute, s.createClientServer, s.startHealthChecks, s.serveAdmin, s.serveClients,
	} {
		closer, err := open()
		if errors.Is(err, storage.ErrForeign) || errors.Is(err, storage.ErrCorrupt) {
			return fmt.Errorf("%w; restore the whole data directory, or empty it if a majority of the voters has its data", err)
		}
		if err != nil {
			return err
		}
		if closer != nil {
			closers = append(closers, closer)
		}
	}
	s.logger.Info("serving", "version", options.Version, "tls", s.credentials != nil, "disk", s.getLogVerdict().String())
	select {
	case <-ctx.Done():
		s.logger.Info("stopping")
		return nil
	case <-failure.Done():
		s.haltShards()
		return context.Cause(failure)
	}
}

// Fail implements replica.Host.
func (s *server) Fail(err error) { s.fail(fmt.Errorf("node %s stops: %w", s.self.Name, err)) }

// SaveCluster implements replica.Host.
func (s *server) SaveCluster(cluster *topology.Cluster) {
	s.settings.mutex.Lock()
	defer s.settings.mutex.Unlock()
	if !cluster.IsNewerThan(s.GetCluster()) {
		return // Another shard has adopted it first.
	}
	hasNewKeyspace := len(cluster.Keyspaces) > len(s.GetCluster().Keyspaces)
	if hasNewKeyspace && cluster.GetNode(s.self.ID) == nil {
		return // It can start no engine. The peers report its removal.
	}
	s.logger.Info("adopted a configuration", "version", cluster.Version)
	s.checkConfigurationChange(cluster)
	cluster = cluster.RaiseClusterVersion(s.GetCluster().ClusterVersion)
	s.notifyShards(func(engine *replica.Engine) { engine.SetCluster(cluster) })
	if !hasNewKeyspace {
		s.cluster.Store(cluster)
	} else if err := s.addKeyspaceEngines(cluster); err != nil {
		s.Fail(err)
	}
	s.transport.SetCluster(cluster)
	s.work.QueueSync(func() error {
		s.writeChangeMarker()
		if cluster.Reservation != nil {
			s.saveProcessIDs()
		}
		return s.directory.SaveConfiguration(cluster.Encode())
	})
}

func (s *server) writeChangeMarker() {
	if err := s.options.Config.WriteChangeMarker(s.options.RuntimeDirectory, s.GetCluster()); err != nil {
		s.logger.Warn("cannot record the membership change in the runtime directory", "error", err)
	}
}

func (s *server) openCredentials() (_ func() error, err error) {
	directory := s.options.Config.CredentialsDirectory
	if directory == "" {
		return nil, nil
	}
	if s.credentials, err = security.LoadIdentity(directory, s.self.Name); err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	return nil, nil
}

// watchCredentials follows loadSettings. It needs the users file only if the settings have no users.
func (s *server) watchCredentials() (func() error, error) {
	if s.credentials == nil {
		return nil, nil
	}
	if _, err := s.credentials.Reload(); err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go s.credentials.WatchFiles(ctx, s.logger)
	return func() error { cancel(); return nil }, nil
}

// openDirectory also loads the configuration.
func (s *server) openDirectory() (_ func() error, err error) {
	s.directory, err = datadir.Open(s.options.DataDirectory, datadir.Options{
		NodeID: s.self.ID, NodeName: s.self.Name, DeploymentID: s.options.Config.DeploymentID, RuntimeDirectory: s.options.RuntimeDirectory,
		FileSystem: s.capacity.wrapFileSystem(disk.OS{}),
	})
	if err != nil {
		return nil, err
	}
	s.hadClusterID = s.directory.GetClusterID() != 0
	cluster, err := s.selectCluster()
	if err == nil && cluster == s.options.Config.Cluster {
		err = s.directory.SaveConfiguration(cluster.Encode())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configuration in %s: %w", s.options.DataDirectory, err), s.directory.Close())
	}
	s.cluster.Store(cluster)
	return s.directory.Close, nil
}

// selectCluster returns the later of the stored configuration and the file's. Until the node has joined a
// cluster, only the file counts.
func (s *server) selectCluster() (*topology.Cluster, error) {
	encoded, err := s.directory.LoadConfiguration()
	if err != nil || encoded == nil || !s.hadClusterID {
		return s.options.Config.Cluster, err
	}
	stored, err := topology.Decode(encoded)
	if err != nil {
		return nil, err
	}
	cluster, isEdited, err := s.options.Config.SelectCluster(stored)
	if err != nil {
		return nil, err
	}
	if moved, err := cluster.ApplyMove(s.options.Config.Cluster, s.self.ID); err != nil {
		return nil, err
	} else if moved != cluster && s.checkMembership(cluster) == nil {
		s.logger.Warn("an address of this node has changed, so it adopts every address in the configuration file", "version", moved.Version)
		return moved, s.directory.SaveConfiguration(moved.Encode())
	}
	if isEdited {
		s.logger.Warn("ignoring edited sites and nodes in the configuration file; use the node and site commands", "version", cluster.Version)
	}
	return cluster, s.checkMembership(cluster)
}

func (s *server) getFileSystem() disk.FileSystem {
	if s.diskFaults == nil {
		return disk.OS{}
	}
	return s.diskFaults
}

// openLog leaves the log's activation to the caller.
func (s *server) openLog() (_ func() error, err error) {
	options := wal.Options{FileSystem: s.capacity.wrapFileSystem(s.getFileSystem()), Ownership: s.directory.GetOwnership(), IsRestored: s.options.IsRestored}
	options.IsSpaceShort = s.capacity.ledger.IsWithinMargin
	s.log, err = wal.Load(s.directory.GetPath(datadir.LogName), s.options.RuntimeDirectory, options)
	if err != nil {
		return nil, err
	}
	return func() error { return s.log.Close() }, nil // joinCluster may reopen the log.
}

func (s *server) getLogVerdict() wal.Verdict {
	s.joinMutex.Lock()
	defer s.joinMutex.Unlock()
	return s.log.GetVerdict()
}
