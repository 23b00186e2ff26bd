package status

// Settings describes the cluster-wide settings at one node.
type Settings struct {
	// ClusterVersion is below MaxWireVersion until leasekv upgrade finish.
	ClusterVersion int `json:"cluster_version"`
	// StoredSettingsTimestamp identifies the version that is durable at the node, which uses that or a later one.
	StoredSettingsTimestamp int64 `json:"stored_settings_timestamp"`
	// IsLeasePeriodUnconfirmed is set while a raised lease_period does not lengthen leases yet (rule R11).
	IsLeasePeriodUnconfirmed bool `json:"is_lease_period_unconfirmed"`
	// SettingDigests has, by name, the value or a hash of each setting that should be equal at all nodes.
	SettingDigests map[string]string `json:"setting_digests,omitempty"`
}

// AdminCounts counts the audit events of the admin port.
type AdminCounts struct {
	AdminActionCount        uint64 `json:"admin_action_count"`
	FailedAdminLoginCount   uint64 `json:"failed_admin_login_count"`
	DeniedAdminRequestCount uint64 `json:"denied_admin_request_count"`
}

func (n *Node) diagnoseSettings() (problems []Problem) {
	// A node that is not ready may not have the settings yet.
	if n.IsReady && n.ClusterVersion != 0 && n.ClusterVersion < n.MaxWireVersion {
		problems = append(problems, Problem{Kind: UpgradeUnfinished})
	}
	if n.IsLeasePeriodUnconfirmed {
		problems = append(problems, Problem{Kind: LeasePeriodUnconfirmed})
	}
	return problems
}
