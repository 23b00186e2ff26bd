package node

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

func (s *server) loadSettings() (func() error, error) {
	encoded, err := s.directory.LoadSettings()
	if err != nil {
		return nil, err
	}
	stored, err := settings.DecodeStored(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: settings in %s: %w", storage.ErrCorrupt, s.options.DataDirectory, err)
	}
	s.settings = &settingsManager{
		node: s, nodeName: s.self.Name, config: s.options.Config, credentials: s.credentials, directory: s.directory,
		work: &s.work, logger: s.logger, confirmationPoller: make(chan struct{}, 1),
	}
	s.adminRoutes = append(s.adminRoutes, s.settings.listRoutes()...)
	return nil, s.settings.publishStoredSettings(stored)
}

// SaveSettings implements replica.Host.
func (s *server) SaveSettings(next *settings.Settings) { s.settings.saveSettings(next) }

func (s *server) raiseClusterVersion(version topology.ClusterVersion) {
	s.cluster.Store(s.GetCluster().RaiseClusterVersion(version))
}

func (s *server) applyPublishedSettings() {
	s.applyLeasePeriods()
	s.transport.SetCluster(s.GetCluster())
}

// applyLeasePeriods gives the clock and the transport the lease periods that the engine will use.
func (s *server) applyLeasePeriods() {
	current := s.settings.getSettings()
	s.clock.SetMaxLeaseDuration(policy.Timing{Period: current.GetLeasePeriods(s.options.Config.LeasePeriod).Max}.GetMaxGrantDuration())
	s.transport.SetLeasePeriod(current.LeasePeriods.Current)
}
