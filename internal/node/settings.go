package node

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// settingsState holds the node's copy of the cluster-wide settings.
type settingsState struct {
	// mutex serializes the changes of current and of server.cluster.
	mutex           sync.Mutex
	current         atomic.Pointer[settings.Settings]
	storedTimestamp atomic.Uint64
	isUnverified    bool // As in settings.Stored. Guarded by mutex.
}

func (s *server) getSettings() *settings.Settings { return s.settings.current.Load() }

func (s *server) getClusterVersion() topology.ClusterVersion {
	return max(s.GetCluster().ClusterVersion, topology.MinClusterVersion)
}

func (s *server) loadSettings() (func() error, error) {
	encoded, err := s.directory.LoadSettings()
	if err != nil {
		return nil, err
	}
	stored, err := settings.DecodeStored(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: settings in %s: %w", storage.ErrCorrupt, s.options.DataDirectory, err)
	}
	s.settings.storedTimestamp.Store(stored.Timestamp)
	s.settings.isUnverified = stored.IsUnverified
	return nil, s.publishSettings(stored.Settings)
}

func (s *server) publishSettings(next *settings.Settings) error {
	s.cluster.Store(s.GetCluster().RaiseClusterVersion(next.ClusterVersion))
	s.settings.current.Store(next)
	if s.credentials == nil || next.Users == nil {
		return nil
	}
	return s.credentials.SetReplicatedUsers(next.Users)
}

// applyLeasePeriods gives the clock and the transport the lease periods that the engine will use.
func (s *server) applyLeasePeriods() {
	current := s.getSettings()
	s.clock.SetMaxLeaseDuration(policy.Timing{Period: current.GetLeasePeriods(s.options.Config.LeasePeriod).Max}.GetMaxGrantDuration())
	s.transport.SetLeasePeriod(current.LeasePeriods.Current)
}

// SaveSettings implements replica.Host.
func (s *server) SaveSettings(next *settings.Settings) {
	s.settings.mutex.Lock()
	defer s.settings.mutex.Unlock()
	if next = s.getSettings().Merge(next); next == s.getSettings() {
		return
	}
	s.logger.Info("adopted the cluster's settings", "timestamp", next.Timestamp)
	s.notifyShards(func(engine *replica.Engine) { engine.SetSettings(next) })
	if err := s.publishSettings(next); err != nil {
		s.Fail(err)
	}
	s.applyLeasePeriods()
	s.transport.SetCluster(s.GetCluster())
	stored := settings.Stored{Settings: next, IsUnverified: s.settings.isUnverified}
	s.work.queueSync(func() error { return s.storeSettings(stored) })
}

func (s *server) markSettingsVerified() {
	s.settings.mutex.Lock()
	defer s.settings.mutex.Unlock()
	if current := s.getSettings(); s.settings.isUnverified && current.Timestamp != 0 {
		s.work.queueSync(func() error { return s.storeSettings(settings.Stored{Settings: current}) })
	}
	s.settings.isUnverified = false
}

func (s *server) storeSettings(next settings.Stored) error {
	if err := s.directory.ForbidDowngrade(next.ClusterVersion); err != nil {
		return err
	}
	if err := s.directory.SaveSettings(next.Encode()); err != nil {
		return err
	}
	s.settings.storedTimestamp.Store(next.Timestamp)
	return nil
}

func (s *server) adoptSettings(next *settings.Settings) {
	s.callShards(func(engine *replica.Engine) { engine.SetSettings(next) })
}

func (s *server) getDefaultSettings() settings.Defaults {
	defaults := settings.Defaults{LeasePeriod: s.options.Config.LeasePeriod, Visibility: s.options.Config.Visibility}
	if s.credentials != nil {
		defaults.Users = s.credentials.GetUsers().GetEntries()
	}
	return defaults
}

func (s *server) describeSettings() status.Settings {
	current, defaults := s.getSettings(), s.getDefaultSettings()
	result := status.Settings{
		ClusterVersion: int(s.getClusterVersion()), StoredSettingsTimestamp: int64(s.settings.storedTimestamp.Load()),
		IsLeasePeriodUnconfirmed: !current.LeasePeriods.IsConfirmed(), SettingDigests: map[string]string{},
	}
	for key, value := range current.GetValues(defaults) {
		result.SettingDigests[key] = settings.FormatValue(value)
	}
	if defaults.Users != nil {
		result.SettingDigests[settings.UsersKey] = security.GetUsersDigest(defaults.Users)
	}
	return result
}
