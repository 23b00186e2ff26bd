package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	changeserver "github.com/leasekv/leasekv/internal/changestream/server"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

// changeMemoryDivisor gives the share of memory_limit for the change history.
const changeMemoryDivisor = 32

var changeStreamPaths = []string{changestream.ClusterPath, changestream.FollowPath, changestream.SnapshotPath}

type changeHistory struct {
	log     *changelog.Log
	archive *changelog.Archive
}

func (s *server) openChangeHistory() (func() error, error) {
	checksumSeed := s.directory.GetOwnership().Owner.DirectoryID
	archive, err := changelog.OpenArchive(s.directory.GetPath(datadir.ChangesName), checksumSeed, s.logger)
	if err != nil {
		return nil, fmt.Errorf("change history: %w", err)
	}
	// In the heap, these bytes would count several times toward the garbage collector's target.
	memory, err := unix.Mmap(-1, 0, int(s.capacity.limits.GetScalableMemoryBytes()/changeMemoryDivisor), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate the change history: %w", err)
	}
	s.changes = changeHistory{changelog.NewLog(topology.SlotCount, memory, archive), archive}
	return func() error { return unix.Munmap(memory) }, nil
}

// startChangeStream precedes startCapacityChecks, whose closer ends the waits of the responses for the store.
func (s *server) startChangeStream() (func() error, error) {
	options := changeserver.Options{Log: s.changes.log, Archive: s.changes.archive, Logger: s.logger}
	if s.credentials != nil {
		options.Users = s.credentials.GetUsers()
	}
	handler := changeserver.New(changeSource{s}, options)
	for _, path := range changeStreamPaths {
		s.adminRoutes = append(s.adminRoutes, admin.Route{Pattern: "POST " + path, Handler: handler})
	}
	s.adminRoutes = append(s.adminRoutes, admin.NewJSONRoute("GET "+retentionPath, s.getRetention))
	ctx, cancel := context.WithCancel(context.Background())
	var maintainer sync.WaitGroup
	maintainer.Go(func() { s.maintainChangeHistory(ctx, handler) })
	maintainer.Go(func() { s.followPeerRetention(ctx) })
	return func() error { cancel(); maintainer.Wait(); return handler.Close() }, nil
}

func (s *server) maintainChangeHistory(ctx context.Context, handler *changeserver.Server) {
	var nextWarningAt time.Time
	for ticks := time.Tick(capacityCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			usage := s.capacity.lastUsage.Load()
			if usage == nil {
				continue
			}
			handler.LimitSnapshots(usage.AvailableDiskBytes, s.capacity.limits.GetSnapshotFloorBytes(*usage))
			err := s.changes.archive.Maintain(now, s.options.Config.ChangeHistoryLimit, s.capacity.limits.GetSpareDiskBytes(*usage))
			if err != nil && now.After(nextWarningAt) {
				s.logger.Warn("the files of the change history are incomplete", "error", err)
				nextWarningAt = now.Add(time.Minute)
			}
		}
	}
}

// changeSource implements the Node of the change stream's server.
type changeSource struct{ server *server }

func (c changeSource) CreateStoreBarrier(rangeID topology.RangeID) replica.StoreBarrier {
	return c.server.getEngines().CreateStoreBarrier(rangeID)
}

func (c changeSource) ReadWallTime(rangeID topology.RangeID) clock.Interval {
	return c.server.getEngines().ReadWallTime(rangeID)
}

// DecompressRecord implements changeserver.Node.
func (c changeSource) DecompressRecord(rangeID topology.RangeID, record *storage.Record, buffer []byte) ([]byte, error) {
	return c.server.getEngines().DecompressRecord(rangeID, record, buffer)
}

func (c changeSource) DescribeCluster() (changestream.ClusterReply, error) {
	s := c.server
	switch cluster := s.GetCluster(); {
	case !s.IsReady() || s.isRemoved.Load():
		return changestream.ClusterReply{}, errors.New("this node is not a member of a bootstrapped cluster")
	case s.GetSlotMap() == nil:
		return changestream.ClusterReply{}, errors.New("this node is starting")
	default:
		return changestream.ClusterReply{
			ClusterID: s.directory.GetClusterID(), Cluster: cluster, CanServe: s.GetSlotMap().CanServe, RegionalCanServe: s.GetSlotMap().RegionalCanServe,
			WireVersion: int(s.transport.GetStatistics().SupportedVersions.Max),
		}, nil
	}
}

func (c changeSource) OpenSnapshot(rangeID topology.RangeID, after storage.Position) replica.Snapshot {
	s, result := c.server, make(chan replica.Snapshot, 1)
	if !s.callShard(rangeID, func(engine *replica.Engine) {
		engine.OpenSnapshot(rangeID, after, func(opened replica.Snapshot) { result <- opened })
	}) {
		return replica.Snapshot{Range: rangeID}
	}
	return <-result
}

func (c changeSource) NewMergedCursor() storage.MergedCursor { return c.server.store.NewMergedCursor() }
