package node

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin/history"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	healthInterval = time.Second
	// loggedProblemAge is the number of consecutive checks after which a problem is logged.
	loggedProblemAge = 3
	// baselineDriftMsPerHour lets a permanently longer route become the baseline.
	baselineDriftMsPerHour = 10

	diskProbeFileName = "probe"
	diskProbeInterval = 5 * time.Second
	// stalledSyncTime is the duration at which a single sync counts. Shorter ones must repeat.
	stalledSyncTime = time.Second
)

// healthMonitor holds the measurements that only the diagnosis needs.
type healthMonitor struct {
	servingError      atomic.Pointer[error] // The result of CheckServing for the latest status.
	servesAnyKeyspace atomic.Bool
	history           history.Recorder
	quota             quotaMeter

	mutex             sync.Mutex
	baselinesMs       map[string]float64 // By peer name.
	baselinesUpdateAt time.Time
	probeStartedAt    time.Time // Zero unless a probe of the disk is in progress.
	probeDurations    [2]time.Duration
}

// checkServing returns an error reply. It does not enter the engine, so its result can be healthInterval old.
func (s *server) checkServing() error {
	if !s.IsReady() {
		return command.Error("LOADING this node has not joined a cluster")
	}
	if s.health.servesAnyKeyspace.Load() {
		return nil
	}
	if err := s.health.servingError.Load(); err != nil && *err != nil {
		return fmt.Errorf("CLUSTERDOWN %w", *err)
	}
	return confirmationErrors[s.settings.getConfirmation()]
}

// addHealthToStatus completes a status that has the engine's state.
func (s *server) addHealthToStatus(result *status.Node) {
	result.ConnectionProblems, result.ClockSource = s.transport.ListProblems(), string(s.options.Config.Clock.Source)
	if own := s.clock.Read().GetOwnTime(); own.IsBounded() {
		result.ClockTimeSeconds = time.Duration(own.Earliest).Seconds()
	}
	result.PauseDetection = string(s.clock.GetPauseDetection())
	result.IsReady = result.IsReady && !result.IsRemoved
	h, now := &s.health, time.Now()
	h.servingError.Store(new(result.CheckServing()))
	h.servesAnyKeyspace.Store(servesAnyKeyspace(result))
	result.IsUnconfirmed, result.IsDraining = s.settings.getConfirmation() != settingssync.Confirmed, result.IsDraining || s.slotMonitor.IsStopping()
	result.IsReady = result.IsReady && !result.IsUnconfirmed

	h.mutex.Lock()
	defer h.mutex.Unlock()
	syncTime := slices.Min(h.probeDurations[:])
	if !h.probeStartedAt.IsZero() && now.Sub(h.probeStartedAt) > stalledSyncTime {
		syncTime = now.Sub(h.probeStartedAt)
	}
	result.DiskProbeMs = syncTime.Seconds() * 1000

	baselinesMs, driftMs := make(map[string]float64, len(result.Peers)), now.Sub(h.baselinesUpdateAt).Hours()*baselineDriftMsPerHour
	for index := range result.Peers {
		peer := &result.Peers[index]
		peer.BaselineRoundTripMs = peer.RoundTripMs
		if previous := h.baselinesMs[peer.Name]; previous > 0 {
			peer.BaselineRoundTripMs = min(peer.RoundTripMs, previous+driftMs)
		}
		baselinesMs[peer.Name] = peer.BaselineRoundTripMs
	}
	h.baselinesMs, h.baselinesUpdateAt = baselinesMs, now
}

func (s *server) startHealthChecks() (func() error, error) {
	ctx, cancel := context.WithCancel(context.Background())
	ages := map[status.ProblemKind]int{}
	var group sync.WaitGroup
	group.Go(func() { runPeriodically(ctx, healthInterval, func() { s.checkHealth(ages) }) })
	group.Go(func() { runPeriodically(ctx, healthInterval, func() { s.reapplyAddressChange(ctx) }) })
	go runPeriodically(ctx, diskProbeInterval, func() { // The stop does not wait for a disk that hangs.
		for s.probeDisk() > status.SlowSyncMs*time.Millisecond && ctx.Err() == nil {
			time.Sleep(healthInterval)
		}
	})
	return func() error { cancel(); group.Wait(); return nil }, nil
}

// runPeriodically calls action after each interval, until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, action func()) {
	for ticks := time.Tick(interval); ; action() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// getProtocolForDiagnosis visits the ranges, which occupies the engine for milliseconds, only if one may be blocked,
// unavailable or at risk.
func (s *server) getProtocolForDiagnosis(engine *replica.Engine) status.Protocol {
	result, failedVoterCount := engine.GetStatusWithoutRanges(), 0
	for _, peer := range result.Peers {
		if peer.IsVoter && !peer.IsLive {
			failedVoterCount++
		}
	}
	cluster := s.GetCluster()
	firstRange, _ := cluster.GetKeyspaceRanges(engine.GetKeyspace())
	toleratedCount := (len(cluster.GetVoters(firstRange)) - 1) / 2
	if failedVoterCount >= max(toleratedCount, 1) || s.slotMonitor.GetHealth() >= slotmap.Unleased || !s.GetSlotMap().CanServeKeyspace(engine.GetKeyspace()) {
		return engine.GetStatus()
	}
	return result
}

func (s *server) checkHealth(ages map[status.ProblemKind]int) {
	state := s.buildStatus(s.getProtocolForDiagnosis)
	s.health.history.RecordStatus(time.Now(), s.GetCluster(), &state)
	s.logProblems(&state, ages)
}

// logProblems logs the start and the end of each kind of problem that lasts. The transport logs its own.
func (s *server) logProblems(state *status.Node, ages map[status.ProblemKind]int) {
	isPresent := map[status.ProblemKind]bool{}
	state.ConnectionProblems = nil
	for _, problem := range state.Diagnose() {
		if isPresent[problem.Kind] {
			continue
		}
		isPresent[problem.Kind] = true
		if ages[problem.Kind]++; ages[problem.Kind] == loggedProblemAge {
			s.logger.Warn("problem detected", "kind", problem.Kind, "detail", problem.Describe(), "remedy", status.Descriptions[problem.Kind].Remedy)
		}
	}
	maps.DeleteFunc(ages, func(kind status.ProblemKind, age int) bool {
		if !isPresent[kind] && age >= loggedProblemAge {
			s.logger.Info("problem ended", "kind", kind)
		}
		return !isPresent[kind]
	})
}

// probeDisk times a small durable write, because an idle node or a non-voter makes none. The log and the store report errors.
func (s *server) probeDisk() time.Duration {
	if s.diskFaults != nil && s.diskFaults.GetFault() == diskfault.SyncError {
		return 0 // The single failure is meant for the log or the store.
	}
	h, startedAt := &s.health, time.Now()
	h.mutex.Lock()
	h.probeStartedAt = startedAt
	h.mutex.Unlock()
	if file, err := s.getFileSystem().OpenFile(s.directory.GetPath(diskProbeFileName), os.O_CREATE); err == nil {
		if _, err := file.WriteAt([]byte{0}, 0); err == nil {
			_ = file.SyncData()
		}
		_ = file.Close()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.probeStartedAt, h.probeDurations = time.Time{}, [2]time.Duration{time.Since(startedAt), h.probeDurations[0]}
	return h.probeDurations[0]
}
