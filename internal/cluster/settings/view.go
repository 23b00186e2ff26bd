package settings

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

const (
	leasePeriodKey  = "lease_period"
	standbyDelayKey = "standby_delay"
	urgentKeysKey   = "visibility.urgent_keys"
	// LeaderSitesKey names the leader sites in Values.
	LeaderSitesKey = "leader_sites"
	// UsersKey names the users in status.Settings.SettingDigests.
	UsersKey = "users"
)

// Defaults has what one node uses until a setting is first changed online.
type Defaults struct {
	LeasePeriod  time.Duration
	StandbyDelay time.Duration
	LeaderSites  []string
	Visibility   config.Visibility
	Users        []security.UserEntry // Those in force, or nil without TLS.
}

// Values has each key that Change.Assignments can name, with a value of the type that cluster.toml has.
type Values map[string]any

// View is what is in force at one node. It has no password hash.
type View struct {
	Values Values `json:"values"`
	// MaxLeasePeriod is LeasePeriods.Max.
	MaxLeasePeriod string                 `json:"max_lease_period"`
	Users          []security.UserSummary `json:"users,omitempty"`
}

// BuildView returns the answer to GET Path.
func (s *Settings) BuildView(defaults Defaults) View {
	values := s.GetValues(defaults)
	values[urgentKeysKey] = append([]string{}, s.getVisibility(defaults).UrgentKeys...)
	values[standbyDelayKey] = s.GetStandbyDelay(defaults.StandbyDelay).String()
	values[LeaderSitesKey] = append([]string{}, s.GetLeaderSites(defaults.LeaderSites)...)
	return View{values, s.GetLeasePeriods(defaults.LeasePeriod).Max.String(), security.SummarizeUsers(defaults.Users)}
}

// GetValues returns the settings that are in force at a node.
func (s *Settings) GetValues(defaults Defaults) Values {
	visibility := s.getVisibility(defaults)
	values := Values{
		leasePeriodKey: s.GetLeasePeriods(defaults.LeasePeriod).Current.String(), "visibility.mode": string(visibility.Mode),
		"visibility.unscheduled_keys": append([]string{}, visibility.UnscheduledKeys...), "visibility.lead_covers_expiry": visibility.LeadCoversExpiry,
	}
	if len(visibility.UrgentKeys) > 0 { // Otherwise the digest of the values equals that of release b1d367f.
		values[urgentKeysKey] = visibility.UrgentKeys
	}
	if sites := s.GetLeaderSites(defaults.LeaderSites); len(sites) > 0 {
		values[LeaderSitesKey] = sites
	}
	if delay := s.GetStandbyDelay(defaults.StandbyDelay); delay != config.DefaultStandbyDelay {
		values[standbyDelayKey] = delay.String()
	}
	return values
}

func (s *Settings) getVisibility(defaults Defaults) config.Visibility {
	if s.Visibility == nil {
		return defaults.Visibility
	}
	return *s.Visibility
}

// FormatLeaderSitesAssignment returns the element of Change.Assignments that sets leader_sites.
func FormatLeaderSitesAssignment(sites []string) string {
	return LeaderSitesKey + "=" + FormatValue(append([]string{}, sites...))
}

// FormatValue returns an element of Values in the form that an assignment takes.
func FormatValue(value any) string {
	if _, isText := value.(string); isText {
		return fmt.Sprint(value)
	}
	encoded, _ := json.Marshal(value) // Every value is encodable.
	return string(encoded)
}
