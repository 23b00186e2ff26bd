package settings

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// Path is the admin route that reads the Values (GET) and takes a Change (POST).
	Path = "/settings"
	// UpgradePath is the admin route that makes a node's data directory refuse the previous release.
	UpgradePath = "/upgrade"

	maxRequestIDCount = 16
	// maxEncodedBytes leaves capacity for the membership in the value that holds both.
	maxEncodedBytes = 512 << 10
	// MaxDecodedBytes bounds received settings, which a merge can make larger than a change can.
	MaxDecodedBytes = 4 * maxEncodedBytes
)

// ErrOtherUsersFile refuses a Change that another node can make.
var ErrOtherUsersFile = errors.New("this node's users.toml differs from the most common one")

// exampleValues has each key that Change.Assignments can name.
var exampleValues = map[string]string{
	leasePeriodKey: "3s", "visibility.mode": "recent", "visibility.unscheduled_keys": `["*:freeze"]`, "visibility.lead_covers_expiry": "true",
	urgentKeysKey: `["*:freeze"]`, standbyDelayKey: "10m", LeaderSitesKey: `["london","singapore"]`,
}

// Change is a request to change the settings.
type Change struct {
	RequestID string `json:"request_id"`
	// Assignments have the form KEY=VALUE.
	Assignments []string             `json:"assignments,omitempty"`
	User        *security.UserChange `json:"user,omitempty"`
	// ClusterVersion, unless it is zero, finishes an upgrade.
	ClusterVersion topology.ClusterVersion `json:"cluster_version,omitempty"`
	// SeenTimestamp, unless it is zero, is the newest Settings.Timestamp at the start of the command.
	SeenTimestamp uint64 `json:"seen_timestamp,omitempty"`
	// UsersDigest, unless it is empty, names the users from which the first change of a User starts.
	UsersDigest string `json:"users_digest,omitempty"`
	// SkipsQuorum omits the compare-and-set, so it can undo a concurrent change.
	SkipsQuorum bool `json:"skips_quorum,omitempty"`
}

// Result is the answer to a Change that has been stored.
type Result struct {
	// UnreachedNodes have not confirmed the change. They adopt it when they next reach a voter.
	UnreachedNodes []string `json:"unreached_nodes"`
	// UnreachedRangeCount is the number of ranges in which UnreachedNodes are a majority of the voters. If it is not zero,
	// those nodes may confirm each other's previous users.
	UnreachedRangeCount int `json:"unreached_range_count,omitempty"`
	// Users is set if the Change had a User.
	Users []security.UserEntry `json:"users,omitempty"`
}

// Describe returns the command that makes the change. It has no password hash.
func (c Change) Describe() string {
	var commands []string
	if c.ClusterVersion != 0 {
		commands = append(commands, "upgrade finish")
	}
	if len(c.Assignments) > 0 {
		commands = append(commands, "config set "+strings.Join(c.Assignments, " "))
	}
	if c.User != nil {
		commands = append(commands, c.User.Describe())
	}
	if c.SkipsQuorum {
		return strings.Join(commands, "; ") + " --without-quorum"
	}
	return strings.Join(commands, "; ")
}

// newSuccessor returns a copy of s that is newer than s, and than every version made before now.
func (s *Settings) newSuccessor(now time.Time) *Settings {
	next := *s
	next.Timestamp = topology.NewTimestamp(s.Timestamp+1, now)
	return &next
}

// ConfirmLeasePeriod returns the successor of s once every member has stored settings with the Max maxPeriod (rule R11).
func (s *Settings) ConfirmLeasePeriod(maxPeriod time.Duration, now time.Time) *Settings {
	next := s.newSuccessor(now)
	next.LeasePeriods.Confirmed = max(next.LeasePeriods.Confirmed, maxPeriod)
	return next
}

// ApplyChange returns the successor of s, or s itself if it already has the change.
func (s *Settings) ApplyChange(change Change, defaults Defaults, now time.Time) (*Settings, error) {
	if change.RequestID != "" && slices.Contains(s.RequestIDs, change.RequestID) {
		return s, nil
	}
	next := s.newSuccessor(now)
	next.RequestIDs = append([]string{change.RequestID}, s.RequestIDs[:min(len(s.RequestIDs), maxRequestIDCount-1)]...)
	next.ClusterVersion = max(s.ClusterVersion, change.ClusterVersion, topology.MinClusterVersion)
	for _, assignment := range change.Assignments {
		if err := next.applyAssignment(assignment, change, defaults); err != nil {
			return nil, err
		}
	}
	if change.User != nil {
		if err := next.applyUserChange(change, defaults); err != nil {
			return nil, err
		}
	}
	if size := len(next.Encode()); size > maxEncodedBytes {
		return nil, fmt.Errorf("the settings and users would take %d bytes, expected at most %d", size, maxEncodedBytes)
	}
	return next, nil
}

func (s *Settings) applyUserChange(change Change, defaults Defaults) (err error) {
	if s.Users == nil {
		if change.UsersDigest != "" && change.UsersDigest != security.GetUsersDigest(defaults.Users) {
			return ErrOtherUsersFile
		}
		s.Users = defaults.Users
	}
	if s.Users, err = change.User.ApplyTo(s.Users, s.ClusterVersion); err != nil {
		return err
	}
	return s.recordChange(userKeyPrefix+change.User.Name, change)
}

func (s *Settings) applyAssignment(assignment string, change Change, defaults Defaults) error {
	key, _, _ := strings.Cut(assignment, "=")
	keys := slices.Sorted(maps.Keys(exampleValues))
	if key = strings.TrimSpace(key); !slices.Contains(keys, key) {
		return fmt.Errorf("%.80q is not a cluster-wide setting, expected one of %s; for any other, edit cluster.toml and restart the node", key, strings.Join(keys, ", "))
	}
	if key == standbyDelayKey {
		return s.applyStandbyDelay(assignment, change)
	}
	if key == LeaderSitesKey {
		return s.applyLeaderSites(assignment, change)
	}
	periods := s.GetLeasePeriods(defaults.LeasePeriod)
	period, visibility, err := config.ApplySharedSetting(assignment, periods.Current, s.getVisibility(defaults))
	if err != nil {
		return fmt.Errorf("%w\nan example is '%s=%s'", err, key, exampleValues[key])
	}
	if key != leasePeriodKey && len(visibility.UrgentKeys) > 0 && !s.ClusterVersion.SupportsUrgentKeys() {
		return s.newVersionError(urgentKeysKey)
	}
	if key == leasePeriodKey {
		s.LeasePeriods = LeasePeriods{Current: period, Max: max(periods.Max, period), Confirmed: periods.Confirmed}
	} else {
		s.Visibility, key = &visibility, visibilityKey
	}
	return s.recordChange(key, change)
}

func (s *Settings) applyStandbyDelay(assignment string, change Change) (err error) {
	if !s.ClusterVersion.SupportsStandbys() {
		return s.newVersionError(standbyDelayKey)
	}
	if s.StandbyDelay, err = config.ParseStandbyDelayAssignment(assignment); err != nil {
		return err
	}
	return s.recordChange(standbyDelayKey, change)
}

func (s *Settings) applyLeaderSites(assignment string, change Change) error {
	if !s.ClusterVersion.SupportsLeaderSites() {
		return s.newVersionError(LeaderSitesKey)
	}
	sites, err := config.ParseLeaderSitesAssignment(assignment)
	if err != nil {
		return fmt.Errorf("%w\nan example is '%s=%s'", err, LeaderSitesKey, exampleValues[LeaderSitesKey])
	}
	s.LeaderSites = &sites
	return s.recordChange(LeaderSitesKey, change)
}

func (s *Settings) newVersionError(key string) error {
	return fmt.Errorf("%s needs cluster version %d, and the cluster has %d; run leasekv upgrade finish", key, topology.ClusterVersion9, s.ClusterVersion)
}
