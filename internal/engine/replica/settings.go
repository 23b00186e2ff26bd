package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/glob"
)

// SetSettings adopts cluster-wide settings if they are newer. They then spread along the lease streams.
func (e *Engine) SetSettings(received *settings.Settings) {
	merged := e.settings.Merge(received)
	if merged == e.settings {
		return
	}
	e.options.Host.SaveSettings(merged)
	e.readClock()
	e.applySettings(merged)
	e.applyLeaderSites()
	e.grants.grantor.RaiseMaxAge(e.clock.now, e.maxTiming.Period)
	for _, r := range e.replicaList {
		r.promiser.RaiseStartHorizon(e.startedAt, lease.GetHorizon(e.maxTiming.Period), &e.clock.reading, e.clock.wall)
	}
}

func (e *Engine) applySettings(next *settings.Settings) {
	periods := next.GetLeasePeriods(e.options.LeasePeriod)
	e.settings, e.cluster = next, e.cluster.RaiseClusterVersion(next.ClusterVersion)
	e.timing, e.maxTiming = policy.Timing{Period: periods.Current, ConfirmedPeriod: periods.Confirmed}, policy.Timing{Period: periods.Max}
	if next.Visibility == nil {
		e.visibility.Store(&e.options.Visibility)
	} else {
		e.visibility.Store(new(NewVisibilityPolicy(*next.Visibility)))
	}
}

// getLongestCandidacy returns zero unless the node knows of a change, so that an edited file does not count as that knowledge.
func (e *Engine) getLongestCandidacy() time.Duration {
	return policy.Timing{Period: e.settings.LeasePeriods.Max}.GetMaxCandidacy()
}

// NewVisibilityPolicy returns the policy that a [visibility] table describes.
func NewVisibilityPolicy(table config.Visibility) VisibilityPolicy {
	return VisibilityPolicy{
		IsUnscheduledKey: newKeyMatcher(table.UnscheduledKeys), IsUrgentKey: newKeyMatcher(table.UrgentKeys),
		LeadCoversExpiry: table.LeadCoversExpiry, ExemptsColdUrgentWrites: true,
		Mode: map[config.VisibilityMode]VisibilityMode{
			config.VisibilityAll: ScheduleAll, config.VisibilityRecent: ScheduleRecent, config.VisibilityNone: ScheduleNone,
		}[table.Mode],
	}
}

// newKeyMatcher returns nil if there are no glob patterns.
func newKeyMatcher(patterns []string) func(key []byte) bool {
	if len(patterns) == 0 {
		return nil
	}
	return func(key []byte) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool { return glob.Match([]byte(pattern), key) })
	}
}

func (e *Engine) offerSettings(s *voterStream) {
	if s.settings.StartOffer(e.settings, e.clock.now) {
		e.sendSettings(s.peer)
	}
}

func (e *Engine) receiveSettingsChunk(x *settingssync.Exchange, d *message.Decoder) {
	if encoded, isComplete := x.ReceiveChunk(d); isComplete {
		e.adoptEncodedSettings(encoded, d)
	}
}

func (e *Engine) sendSettings(p *peer) {
	if p != e.self {
		e.options.Network.Send(p.id, transport.SnapshotChannel, message.Settings(e.settings.Encode()).AppendTo(nil))
	}
}

// receiveSettings answers older settings with this node's own.
func (e *Engine) receiveSettings(from *peer, d *message.Decoder) {
	if received := e.adoptEncodedSettings(d.ReadSettings(), d); received != nil && received.Timestamp < e.settings.Timestamp {
		e.sendSettings(from)
	}
}

// adoptEncodedSettings returns the decoded settings, or rejects the current record and returns nil.
func (e *Engine) adoptEncodedSettings(encoded []byte, d *message.Decoder) *settings.Settings {
	received, err := settings.Decode(encoded)
	if err != nil || !d.IsValid() {
		d.RejectRecord()
		return nil
	}
	e.SetSettings(received)
	return received
}
