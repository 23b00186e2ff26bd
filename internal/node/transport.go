package node

import (
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// sendConfiguration is for a peer that has this node's old address. The engine offers its configuration only after an exchange, which then fails.
func (s *server) sendConfiguration(id topology.NodeID) {
	s.transport.GetShardNetwork(topology.Shard{Count: s.directory.GetShardCount()}).Send(id, transport.SnapshotChannel, message.AppendConfiguration(nil, s.GetCluster()))
}

func (s *server) openTransport() (_ func() error, err error) {
	options := transport.Options{
		NodeID: s.self.ID, ListenAddress: s.listenAddresses.Peer, LeasePeriod: s.options.Config.LeasePeriod, Resolver: s.resolver,
		DeploymentID: s.options.Config.DeploymentID, GetClusterID: s.directory.GetClusterID, GetShardCount: s.directory.GetShardCount, JoinCluster: s.joinCluster,
		SharedSettings: map[string]string{
			transport.LeasePeriodSetting: s.options.Config.LeasePeriod.String(), "list of initial keyspaces": s.GetCluster().DescribeInitialKeyspaces(),
		},
		Logger:               s.logger,
		MaxPendingHandshakes: s.getMaxUntrustedConnections(),
		ReportRemoval:        s.stopAfterRemoval,
		MemoryBytes:          s.capacity.limits.GetBaseMemoryBytes() / 4,
		ReportOutdatedPeer:   s.sendConfiguration,
		ReportReplacement: func(id topology.NodeID, channel transport.Channel) {
			if channel == transport.RequestChannel {
				s.callShards(func(engine *replica.Engine) { engine.ObserveReplacement(id) })
			}
		},
		TryHandler:        s.tryReceiveMessage,
		ReportUnknownNode: func(id topology.NodeID) { s.callShards(func(engine *replica.Engine) { engine.ObserveUnknownNode(id) }) },
	}
	if s.options.Emulation != nil {
		s.emulator, err = wan.NewEmulator(s.options.Emulation, s.self.Site)
		if err != nil {
			return nil, err
		}
		if err := s.emulator.SetFaults(s.options.Faults); err != nil {
			return nil, err
		}
		options.WrapNetwork = s.emulator.WrapNetwork
		// Not before the log and the store are open: a stall would keep the admin port, and so the repair, unreachable.
		s.diskFaults.SetFault(s.options.Faults.Disks[s.self.Name])
	}
	if s.options.Config.LeaseTransport != config.LeaseTransportTCP {
		// A read waits for the slowest of these channels, so all of them need parity (journal/transport.md).
		options.DatagramChannels = []transport.Channel{transport.LeaseChannel, transport.RaftChannel, transport.FeedChannel, transport.RequestChannel}
	}
	if s.credentials != nil {
		options.TLS = &transport.TLSOptions{
			GetServerConfig: s.credentials.GetPeerServerConfig, GetClientConfig: s.credentials.GetPeerClientConfig, GetPeerName: security.GetPeerName,
			CheckRevocation: s.credentials.CheckRevocation,
		}
	}
	s.transport, err = transport.Listen(options)
	if err != nil {
		return nil, err
	}
	s.transport.SetCluster(s.GetCluster())
	return s.transport.Close, nil
}
