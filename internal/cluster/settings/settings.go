// Package settings defines the cluster-wide settings that change while the cluster runs.
//
// A compare-and-set of the membership record orders the changes. The result spreads along the lease streams and is
// stored by every node, so a node that can serve has it within a round trip, and a node that starts needs no quorum.
package settings

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Settings is immutable. A zero field has never been changed online, so each node takes it from its own files.
type Settings struct {
	// Timestamp orders the versions. It is a hybrid logical time in Unix microseconds.
	Timestamp      uint64                  `json:"timestamp"`
	ClusterVersion topology.ClusterVersion `json:"cluster_version,omitempty"`
	LeasePeriods   LeasePeriods            `json:"lease_periods,omitzero"`
	StandbyDelay   time.Duration           `json:"standby_delay,omitempty"`
	Visibility     *config.Visibility      `json:"visibility,omitempty"`
	LeaderSites    *[]string               `json:"leader_sites,omitempty"`
	Users          []security.UserEntry    `json:"users,omitempty"`
	// RequestIDs identifies the latest changes, so that a request whose outcome is unknown can be repeated.
	RequestIDs []string `json:"request_ids,omitempty"`
	// ChangedAt has the Timestamp of the last change of each user and setting, from cluster version 8.
	ChangedAt map[string]uint64 `json:"changed_at,omitempty"`
}

// LeasePeriods is the state of rule R11. Max and Confirmed never decrease.
type LeasePeriods struct {
	Current time.Duration `json:"current"`
	// Max is the longest period that the cluster has had. The waits of rules R6, R8 and R9 derive from it.
	Max time.Duration `json:"max"`
	// Confirmed is a Max that every member has stored. It limits everything that those waits must outlast.
	Confirmed time.Duration `json:"confirmed"`
}

// IsConfirmed reports whether the current period applies without a limit.
func (p LeasePeriods) IsConfirmed() bool { return p.Current <= p.Confirmed }

// GetLeasePeriods takes the lease_period of the node's file.
func (s *Settings) GetLeasePeriods(filePeriod time.Duration) LeasePeriods {
	return cmp.Or(s.LeasePeriods, LeasePeriods{filePeriod, filePeriod, filePeriod})
}

// GetStandbyDelay takes the standby_delay of the node's file, or zero.
func (s *Settings) GetStandbyDelay(fileDelay time.Duration) time.Duration {
	return cmp.Or(s.StandbyDelay, fileDelay, config.DefaultStandbyDelay)
}

// GetLeaderSites takes the leader_sites of the node's file.
func (s *Settings) GetLeaderSites(fileSites []string) []string {
	if s.LeaderSites == nil {
		return fileSites
	}
	return *s.LeaderSites
}

// Merge returns s itself unless received is newer. A rollback or a change without a quorum can make a newer version
// that lacks something of s. The result then keeps what must not decrease or was changed later, and is newer than both.
func (s *Settings) Merge(received *Settings) *Settings {
	if received.Timestamp <= s.Timestamp {
		return s
	}
	merged := *received
	merged.ClusterVersion = max(received.ClusterVersion, s.ClusterVersion)
	merged.LeasePeriods = cmp.Or(received.LeasePeriods, s.LeasePeriods)
	merged.LeasePeriods.Max = max(merged.LeasePeriods.Max, s.LeasePeriods.Max)
	merged.Visibility = cmp.Or(received.Visibility, s.Visibility)
	merged.StandbyDelay = cmp.Or(received.StandbyDelay, s.StandbyDelay)
	merged.LeaderSites = cmp.Or(received.LeaderSites, s.LeaderSites)
	if received.Users == nil {
		merged.Users = s.Users
	}
	if !merged.keepLaterChanges(s) && merged.ClusterVersion == received.ClusterVersion && merged.LeasePeriods == received.LeasePeriods &&
		merged.Visibility == received.Visibility && merged.StandbyDelay == received.StandbyDelay && merged.LeaderSites == received.LeaderSites &&
		len(merged.Users) == len(received.Users) {
		return received
	}
	merged.Timestamp += 1 + uint64(merged.LeasePeriods.Max.Milliseconds()) // Of two such results, the higher Max wins.
	return &merged
}

// Encode returns the stored form, which has the password hashes.
func (s *Settings) Encode() []byte {
	document, _ := json.Marshal(s) // Every field is encodable.
	return document
}

// Decode parses and validates the output of Encode. Empty data gives the zero Settings.
func Decode(data []byte) (*Settings, error) {
	decoded := new(Settings)
	if len(data) == 0 {
		return decoded, nil
	}
	if err := json.Unmarshal(data, decoded); err != nil {
		return nil, fmt.Errorf("decode the cluster's settings: %w", err)
	}
	return decoded, decoded.validate()
}

func (s *Settings) validate() error {
	if p := s.LeasePeriods; p != (LeasePeriods{}) &&
		(min(p.Current, p.Confirmed) < config.MinLeasePeriod || max(p.Current, p.Confirmed) > p.Max || p.Max > config.MaxLeasePeriod) {
		return fmt.Errorf("the lease periods %+v are inconsistent", p)
	}
	if s.StandbyDelay != 0 && s.StandbyDelay < config.MinStandbyDelay {
		return fmt.Errorf("%s is %v, expected at least %v", standbyDelayKey, s.StandbyDelay, config.MinStandbyDelay)
	}
	if s.Users != nil {
		return security.ValidateUsers(s.Users)
	}
	return nil
}
