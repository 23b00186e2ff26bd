package node

import (
	"leasekv/internal/config"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wan"
)

func (s *server) openTransport() (_ func() error, err error) {
	if s.options.Emulation != nil {
		if s.emulator, err = wan.NewEmulator(s.options.Emulation, s.self.Site); err != nil {
			return nil, err
		}
		if err := s.emulator.SetFaults(s.options.Faults); err != nil {
			return nil, err
		}
		// Not before the log and the store are open: a stall would keep the admin port, and so the repair, unreachable.
		s.diskFaults.SetFault(s.options.Faults.Disks[s.self.Name])
	}
	var datagramChannels []transport.Channel
	if s.options.Config.LeaseTransport != config.LeaseTransportTCP {
		// A read waits for the slowest of these channels, so all of them need parity (journal/transport.md).
		datagramChannels = []transport.Channel{transport.LeaseChannel, transport.RaftChannel, transport.FeedChannel, transport.RequestChannel}
	}
	s.transport, err = transport.Listen(transport.Options{
		NodeID: s.self.ID, ListenAddress: s.options.Config.GetListenAddresses(s.self.Name).Peer,
		DeploymentID: s.options.Config.DeploymentID, GetClusterID: s.directory.GetClusterID, AdoptClusterID: s.directory.SetClusterID,
		SharedSettings: map[string]string{"lease_period": s.options.Config.LeasePeriod.String()}, Emulator: s.emulator, Logger: s.logger,
		Credentials: s.credentials, DatagramChannels: datagramChannels,
		ReportUnknownNode: func(id topology.NodeID) { s.callEngine(func() { s.engine.ObserveUnknownNode(id) }) },
	})
	if err != nil {
		return nil, err
	}
	s.transport.SetCluster(s.GetCluster())
	return s.transport.Close, nil
}
