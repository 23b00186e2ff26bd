package node

import (
	"slices"

	"leasekv/internal/config"
	"leasekv/internal/glob"
	"leasekv/internal/replica"
)

func buildVisibilityPolicy(settings config.Visibility) replica.VisibilityPolicy {
	policy := replica.VisibilityPolicy{
		IsPostponed:      settings.Postpone,
		LeadCoversExpiry: settings.LeadCoversExpiry,
		Mode: map[config.VisibilityMode]replica.VisibilityMode{
			config.VisibilityAll: replica.ScheduleAll, config.VisibilityRecent: replica.ScheduleRecent, config.VisibilityNone: replica.ScheduleNone,
		}[settings.Mode],
	}
	if len(settings.UnscheduledKeys) > 0 {
		policy.IsUnscheduledKey = func(key []byte) bool {
			return slices.ContainsFunc(settings.UnscheduledKeys, func(pattern string) bool { return glob.Match([]byte(pattern), key) })
		}
	}
	return policy
}
