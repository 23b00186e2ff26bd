package routing

import (
	"slices"

	"github.com/leasekv/leasekv/internal/redis/glob"
)

// HasUrgentKey reports whether one of keys matches visibility.urgent_keys, as a node has last reported it. The result only
// selects a link: the node decides whether a write is urgent.
func (r *Router) HasUrgentKey(keys []string) bool {
	patterns := r.urgentKeyPatterns.Load()
	return patterns != nil && slices.ContainsFunc(*patterns, func(pattern string) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return glob.Match([]byte(pattern), []byte(key)) })
	})
}
