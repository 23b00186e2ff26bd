package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/runner"
)

// GetStatus implements admin.Node.
func (s *server) GetStatus() status.Node { return s.buildStatus((*replica.Engine).GetStatus) }

// buildStatus calls getProtocol in each engine.
func (s *server) buildStatus(getProtocol func(*replica.Engine) status.Protocol) status.Node {
	traffic, cluster := s.transport.GetStatistics(), s.GetCluster()
	result := status.Node{
		Name: s.self.Name, Site: s.self.Site, Version: s.options.Version, Build: s.options.Build, ConfigVersion: cluster.Version, ConfigurationID: cluster.GetID(),
		ClusterID: topology.FormatID(s.directory.GetClusterID()), ProcessID: s.processID, ShardCount: s.directory.GetShardCount(), CPUCount: runtime.GOMAXPROCS(0),
		ClockStepCount: s.clock.GetStepCount(), ReadLatency: s.latencies.reads.GetHistogram(), WriteLatency: s.latencies.writes.GetHistogram(),
		MinWireVersion: int(traffic.SupportedVersions.Min), MaxWireVersion: int(traffic.SupportedVersions.Max),
		LowestPeerWireVersion: int(traffic.LowestVersionInUse), IsFaultInjectionEnabled: s.emulator != nil, IsRemoved: s.isRemoved.Load(),
		Resources: status.Resources{
			WANSentBytes: traffic.WANSentBytes, WANReceivedBytes: traffic.WANReceivedBytes,
			SiteSentBytes: traffic.SiteSentBytes, SiteReceivedBytes: traffic.SiteReceivedBytes, PeerConnections: traffic.PeerConnections,
			DatagramStreams: traffic.DatagramStreams, TransportSwitchCount: traffic.SwitchCount,
			DatagramSentCount: traffic.Datagrams.SentCount, DatagramLostCount: traffic.Datagrams.LostCount, DatagramDropCount: traffic.DatagramDropCount,
		},
	}
	if s.credentials != nil {
		result.CertificateExpirySeconds = s.credentials.GetExpiry().Unix()
		result.ClientPortCertificateExpirySeconds = s.credentials.GetClientPortExpirySeconds()
		result.AuthorityDigest = s.credentials.GetAuthorityDigest()
	}
	result.Settings, result.AdminCounts = s.settings.describeSettings(), s.auditor.GetCounts()
	// These calls follow notifyShards, so every engine uses the configuration and the settings that result reports.
	s.addEnginesToStatus(&result, cluster, getProtocol)
	result.Standbys = s.describeStandbys(cluster)
	s.addHealthToStatus(&result)
	// The client server counts every read that this site answered.
	submittedCount := result.WaitedReadCount + result.SiteReadCount
	result.LocalReadCount = max(s.clients.GetLocalReadCount(), submittedCount) - submittedCount
	result.Clients = s.clients.GetStatistics()
	result.DroppedLogLineCount = s.options.GetDroppedLogLineCount()
	s.capacity.addToStatus(&result)
	s.addMemoryShortage(&result.Storage)
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		result.StoredKeyCount += s.store.CountKeys(rangeID)
	}
	result.CPUSeconds = runner.GetCPUTime().Seconds()
	result.Utilization = max(result.Utilization, s.health.quota.measureUsage(time.Now(), result.CPUSeconds))
	result.MachineTimes = status.ReadMachineTimes()
	result.ResidentBytes = uint64(getResidentSize())
	return result
}

// getResidentSize returns zero on a system without /proc.
func getResidentSize() int {
	if process, err := procfs.NewProc(os.Getpid()); err == nil {
		if stat, err := process.Stat(); err == nil {
			return stat.ResidentMemory()
		}
	}
	return 0
}

// GetConfigDigest implements admin.Node.
func (s *server) GetConfigDigest() string { return s.options.Config.GetDigest() }

// checkNoOtherMembers returns an error if the deployment may have members that this node's configuration omits.
func (s *server) checkNoOtherMembers() error {
	return errors.Join(s.transport.CheckNoClusterExists(), s.options.Config.CheckNoChangeMarker(s.options.RuntimeDirectory))
}

// Bootstrap implements admin.Node.
func (s *server) Bootstrap(request admin.BootstrapRequest) error {
	if s.processID != request.ProcessID {
		return fmt.Errorf("node %s has restarted: its process ID is %s, not %s", s.self.Name, s.processID, request.ProcessID)
	}
	if s.hadClusterID {
		return admin.ErrAlreadyBootstrapped
	}
	if err := s.checkNoOtherMembers(); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrAlreadyBootstrapped, err)
	}
	if request.ClusterVersion < topology.MinClusterVersion || request.ClusterVersion > topology.LatestClusterVersion {
		return fmt.Errorf("cluster_version is %d, expected %d to %d", request.ClusterVersion, topology.MinClusterVersion, topology.LatestClusterVersion)
	}
	if err := s.joinCluster(request.ClusterID, max(request.ShardCount, 1)); err != nil {
		return err
	}
	s.settings.adoptSettings(&settings.Settings{Timestamp: 1, ClusterVersion: request.ClusterVersion})
	ctx, cancel := context.WithTimeoutCause(context.Background(), time.Minute, errors.New("timeout while writing the initial ranges"))
	defer cancel()
	return s.awaitShards(ctx, (*replica.Engine).Bootstrap)
}

// SetFaults implements admin.Node.
func (s *server) SetFaults(faults wan.Faults) error {
	if s.emulator == nil {
		return admin.ErrNoEmulation
	}
	if err := s.emulator.SetFaults(faults); err != nil {
		return err
	}
	s.diskFaults.SetFault(faults.Disks[s.self.Name])
	s.clock.SetOffset(s.getClockOffset(faults))
	return nil
}
