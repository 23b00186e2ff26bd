package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/runner"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

// settingsNode is what a settingsManager uses of its server.
type settingsNode interface {
	GetCluster() *topology.Cluster
	IsReady() bool
	Fail(err error)
	raiseClusterVersion(version topology.ClusterVersion)
	applyPublishedSettings()

	getEngines() replica.EngineSet
	callShards(call func(*replica.Engine)) bool
	notifyShards(call func(*replica.Engine))

	getConnector() admin.Connector
	isFirstReadyVoter(ctx context.Context) bool
	readMembership(ctx context.Context) (_ *membership.Record, encoded []byte, err error)
	replaceMembership(ctx context.Context, previous []byte, next *membership.Record) error
}

// settingsManager owns the node's copy of the cluster-wide settings. This file stores and publishes it,
// settings_change.go changes it for an operator, and user_confirmation.go reports whether it is current.
type settingsManager struct {
	node        settingsNode
	nodeName    string
	config      *config.Config
	credentials *security.Credentials // nil without TLS.
	directory   *datadir.Directory
	work        *runner.WorkQueues
	logger      *slog.Logger

	// mutex serializes the changes of current and of server.cluster.
	mutex           sync.Mutex
	current         atomic.Pointer[settings.Settings]
	storedTimestamp atomic.Uint64
	isUnverified    bool // As in settings.Stored. Guarded by mutex.
	// confirmationPoller is a semaphore, so that one of the connections in awaitConfirmation polls for all.
	confirmationPoller chan struct{}
}

func (m *settingsManager) publishStoredSettings(stored settings.Stored) error {
	m.storedTimestamp.Store(stored.Timestamp)
	m.isUnverified = stored.IsUnverified
	return m.publishSettings(stored.Settings)
}

func (m *settingsManager) getSettings() *settings.Settings { return m.current.Load() }

func (m *settingsManager) getClusterVersion() topology.ClusterVersion {
	return max(m.node.GetCluster().ClusterVersion, topology.MinClusterVersion)
}

func (m *settingsManager) publishSettings(next *settings.Settings) error {
	m.node.raiseClusterVersion(next.ClusterVersion)
	m.current.Store(next)
	if m.credentials == nil || next.Users == nil {
		return nil
	}
	return m.credentials.SetReplicatedUsers(next.Users)
}

// saveSettings passes the settings that one engine has adopted to the other engines, the rest of the node and the disk.
func (m *settingsManager) saveSettings(next *settings.Settings) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if next = m.getSettings().Merge(next); next == m.getSettings() {
		return
	}
	m.logger.Info("adopted the cluster's settings", "timestamp", next.Timestamp)
	m.node.notifyShards(func(engine *replica.Engine) { engine.SetSettings(next) })
	if err := m.publishSettings(next); err != nil {
		m.node.Fail(err)
	}
	m.node.applyPublishedSettings()
	stored := settings.Stored{Settings: next, IsUnverified: m.isUnverified}
	m.work.QueueSync(func() error { return m.storeSettings(stored) })
}

func (m *settingsManager) markSettingsVerified() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if current := m.getSettings(); m.isUnverified && current.Timestamp != 0 {
		m.work.QueueSync(func() error { return m.storeSettings(settings.Stored{Settings: current}) })
	}
	m.isUnverified = false
}

func (m *settingsManager) storeSettings(next settings.Stored) error {
	if err := m.directory.ForbidDowngrade(next.ClusterVersion); err != nil {
		return err
	}
	if err := m.directory.SaveSettings(next.Encode()); err != nil {
		return err
	}
	m.storedTimestamp.Store(next.Timestamp)
	return nil
}

func (m *settingsManager) adoptSettings(next *settings.Settings) {
	m.node.callShards(func(engine *replica.Engine) { engine.SetSettings(next) })
}

func (m *settingsManager) getDefaultSettings() settings.Defaults {
	defaults := settings.Defaults{LeasePeriod: m.config.LeasePeriod, StandbyDelay: m.config.StandbyDelay, Visibility: m.config.Visibility, LeaderSites: m.config.LeaderSites}
	if m.credentials != nil {
		defaults.Users = m.credentials.GetUsers().GetEntries()
	}
	return defaults
}

func (m *settingsManager) describeSettings() status.Settings {
	current, defaults := m.getSettings(), m.getDefaultSettings()
	result := status.Settings{
		ClusterVersion: int(m.getClusterVersion()), StoredSettingsTimestamp: int64(m.storedTimestamp.Load()),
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
