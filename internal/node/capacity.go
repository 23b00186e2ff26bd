package node

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/cgroup"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

const (
	capacityCheckInterval = 250 * time.Millisecond
	// The Raft log repeats a measurement of the disk after measurementLifetime.
	measurementLifetime = 10 * time.Millisecond
	// fixedFileCount covers the listeners, the Raft log and the admin port's connections.
	fixedFileCount = 32
)

// capacityMonitor keeps the node within its disk, memory and file descriptors.
type capacityMonitor struct {
	limits              capacity.Limits
	getStoreUsage       func() capacity.Usage
	getRangeSizes       func(rangeCount int) []int64
	reserveCommitSpace  func([]storage.Update)
	peerConnectionCount atomic.Int64
	ledger              capacity.Ledger
	reserve             disk.Reserve
	// applyingBytes is the size of the values for which calls of Apply need space.
	applyingBytes    atomic.Int64
	lastUsage        atomic.Pointer[capacity.Usage]
	logAppendLatency status.LatencyRecorder
	stopped          chan struct{}
	interruptions    chan struct{} // Each ends one wait of the store.
	// initialLogBases are what the copies of other voters must reach before a corrupt store is deleted.
	initialLogBases map[topology.RangeID]storage.LogBase
}

// readLimits lowers memory_limit and the default GOMAXPROCS to the limits of the process's cgroup.
func (s *server) readLimits() (func() error, error) {
	settings, limits := s.options.Config, cgroup.ReadLimits()
	s.health.quota.cpuCount = limits.CPUCount
	if count := limits.CapProcessorCount(runtime.GOMAXPROCS(0)); count < runtime.GOMAXPROCS(0) && os.Getenv("GOMAXPROCS") == "" {
		s.logger.Info("lowering GOMAXPROCS to the cgroup's CPU quota", "quota_cpus", limits.CPUCount, "gomaxprocs", count)
		runtime.GOMAXPROCS(count)
	}
	if limit := limits.CapMemoryBytes(settings.MemoryLimit); limit < settings.MemoryLimit {
		s.logger.Warn("using the cgroup's memory limit, which is below memory_limit", "cgroup_bytes", limit, "memory_limit", settings.MemoryLimit)
		settings.MemoryLimit = limit
	}
	limitMemory(settings.MemoryLimit)
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	space, err := s.getFileSystem().GetSpace(s.options.DataDirectory)
	s.capacity.limits = capacity.Limits{MemoryBytes: settings.MemoryLimit, DiskBytes: space.TotalBytes, FileCount: int64(min(fileLimit.Cur, math.MaxInt32))}
	return nil, err
}

// openReserve follows the lock of the data directory. The capacity checks allocate the file.
func (s *server) openReserve() (func() error, error) {
	return s.capacity.reserve.Close, s.capacity.reserve.OpenFile(s.directory.GetPath(datadir.ReserveName))
}

func (m *capacityMonitor) measureUsage() capacity.Usage {
	usage := m.getStoreUsage()
	usage.FileCount += m.peerConnectionCount.Load() + fixedFileCount
	m.ledger.SetSpace(usage.AvailableDiskBytes-usage.ReservedDiskBytes, m.limits.GetMargin(usage))
	usage.AvailableDiskBytes = max(0, usage.AvailableDiskBytes-m.ledger.GetUnloggedBytes()-m.applyingBytes.Load())
	return usage
}

func (m *capacityMonitor) isPaused() bool {
	return m.limits.RateUsage(m.measureUsage()).Level == capacity.Critical
}

// waitForCapacity blocks while a resource is critical. The engine treats that like a disk that hangs.
func (m *capacityMonitor) waitForCapacity(interruptions <-chan struct{}) (isInterrupted bool) {
	for {
		if !m.isPaused() {
			return false
		}
		select {
		case <-m.stopped:
			return false
		case <-interruptions:
			return true
		case <-time.After(capacityCheckInterval):
		}
	}
}

// wrapFileSystem makes a write of the running node that finds the disk full take space from the reserve file, or else wait.
func (m *capacityMonitor) wrapFileSystem(fileSystem disk.FileSystem) disk.FileSystem {
	const minAvailableBytes = 1 << 20 // For the file system's own blocks.
	fileSystem = m.reserve.WrapFileSystem(fileSystem)
	return disk.NewWaitingFileSystem(fileSystem, func(path string, byteCount int64) (hasWaited bool) {
		for ; m.lastUsage.Load() != nil; hasWaited = true {
			if space, err := fileSystem.GetSpace(filepath.Dir(path)); err != nil || space.AvailableBytes >= byteCount+minAvailableBytes {
				break
			}
			select {
			case <-m.stopped:
				return false
			case <-time.After(capacityCheckInterval):
			}
		}
		return hasWaited
	})
}

type limitedStore struct {
	storage.Store
	monitor *capacityMonitor
}

func (s limitedStore) Apply(updates []storage.Update) error {
	s.monitor.reserveCommitSpace(updates)
	defer s.monitor.reserveCommitSpace(nil)
	var valueBytes int64
	for index := range updates {
		for writeIndex := range updates[index].Writes {
			valueBytes += int64(len(updates[index].Writes[writeIndex].Value))
		}
	}
	s.monitor.applyingBytes.Add(valueBytes)
	isOnlyClearing := len(updates) > 0 && !slices.ContainsFunc(updates, func(update storage.Update) bool { return !update.Clear || len(update.Writes) > 0 })
	isInterrupted := !isOnlyClearing && s.monitor.waitForCapacity(s.monitor.interruptions)
	s.monitor.applyingBytes.Add(-valueBytes)
	if isInterrupted {
		return storage.ErrInterrupted
	}
	return s.Store.Apply(updates)
}

// limitedLog keeps the ledger current. It never waits for capacity: the engine has taken only the entries that fit.
type limitedLog struct {
	storage.Log
	monitor    *capacityMonitor
	measuredAt time.Time
}

func (l *limitedLog) Append(updates []storage.LogUpdate) error {
	byteCount := 0
	for index := range updates {
		for _, entry := range updates[index].Entries {
			byteCount += len(entry.Data)
		}
	}
	startedAt := time.Now()
	err := l.Log.Append(updates)
	l.monitor.logAppendLatency.Record(time.Since(startedAt), 1)
	if l.monitor.ledger.RecordWrite(int64(byteCount)); time.Since(l.measuredAt) > measurementLifetime {
		l.monitor.measureUsage()
		l.measuredAt = time.Now()
	}
	return err
}

// startCapacityChecks follows openShards, so that its closer ends the waits before the engine stops.
func (s *server) startCapacityChecks() (func() error, error) {
	m := &s.capacity
	var previous capacity.Rating
	var reserveWarning sync.Once
	checkCapacity := func() {
		m.peerConnectionCount.Store(int64(s.transport.GetConnectionCount()))
		usage := m.measureUsage()
		m.lastUsage.Store(&usage)
		if err := m.reserve.SetSize(m.limits.GetMargin(usage).GetPreallocatedBytes()); err != nil {
			reserveWarning.Do(func() { s.logger.Warn("cannot reserve disk space against other programs", "error", err) })
		}
		rating := m.limits.RateUsage(usage)
		diskShareBytes := usage.AvailableDiskBytes / int64(s.getEngines().CountServingEngines())
		s.callShards(func(engine *replica.Engine) {
			engine.SetCapacity(rating.GetExhaustedResource(), diskShareBytes)
			engine.SetStoragePaused(rating.Level == capacity.Critical)
		})
		if rating.Level > previous.Level {
			s.logger.Warn("capacity shortage", "detail", describeShortage(rating).Detail)
		} else if rating.Level < previous.Level && rating.Level < capacity.Exhausted {
			s.logger.Info("the node has capacity for more data", "resource", previous.Resource.String())
		}
		previous = rating
	}
	checkCapacity()
	var checker sync.WaitGroup
	checker.Go(func() {
		for ticks := time.Tick(capacityCheckInterval); ; checkCapacity() {
			select {
			case <-m.stopped:
				return
			case <-ticks:
			}
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	checker.Go(func() {
		for ticks := time.Tick(deletionCheckInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if rating := m.limits.RateUsage(m.measureUsage()); rating.Level == capacity.Critical && rating.Resource == capacity.Disk {
				s.deleteRedundantCorruptStore(ctx, s.directory.GetPath(datadir.StoreName))
			}
			if m.isPaused() {
				s.refetchAfterDeletes(ctx)
			}
		}
	})
	return func() error { cancel(); close(m.stopped); checker.Wait(); return nil }, nil
}

func describeShortage(rating capacity.Rating) status.Problem {
	kind, format := status.CapacityLow, "over 80%% of the %v for data is used: %s"
	switch rating.Level {
	case capacity.Exhausted:
		kind, format = status.CapacityExhausted, "out of %v for more data: %s"
	case capacity.Critical:
		kind, format = status.StoragePaused, "out of %v, and stores no writes: %s"
	default:
	}
	remedy := rating.Resource.GetRemedy()
	if rating.MissingSnapshotBytes > 0 {
		remedy = fmt.Sprintf("a snapshot from recover needs %d MiB more; free or enlarge the disk", (rating.MissingSnapshotBytes-1)>>20+1)
	}
	return status.Problem{Kind: kind, Detail: fmt.Sprintf(format, rating.Resource, remedy)}
}

func (m *capacityMonitor) addToStatus(result *status.Node) {
	usage := m.lastUsage.Load()
	rating := m.limits.RateUsage(*usage)
	result.Storage = status.Storage{
		DiskUsageRatio: rating.DiskRatio, IndexUsageRatio: rating.IndexRatio, FileUsageRatio: rating.FileRatio, MemoryLimitBytes: m.limits.MemoryBytes,
		IndexBytes: usage.IndexBytes, StoreBytes: usage.StoreBytes, DiskAvailableBytes: usage.AvailableDiskBytes,
		CacheBytes: usage.CacheBytes, CacheMissCount: usage.CacheMissCount, LogAppendLatency: m.logAppendLatency.GetHistogram(),
	}
	if rating.Level > capacity.Sufficient {
		result.Shortage = new(describeShortage(rating))
	}
}
