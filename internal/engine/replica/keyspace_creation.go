package replica

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/residency"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R13: a keyspace that is added to a running cluster takes its prefix from the global keyspace.

var replyKeyspaceChanged = command.AppendError(nil, residency.ErrKeyspaceInCreation)

// engineTemplate is what AddKeyspaces needs of NewEngineSet.
type engineTemplate struct {
	options    Options
	shardCount int
	// stored has the ranges of keyspaces that the initial configuration lacks, because a crash has lost the later one.
	stored storedRanges
}

func newEngineTemplate(options Options, shardCount int, stored storedRanges) *engineTemplate {
	end := topology.RangeID(options.Cluster.CountAllRanges())
	later := storedRanges{maps.Clone(stored.states), maps.Clone(stored.logs)}
	maps.DeleteFunc(later.states, func(id topology.RangeID, _ storage.RangeState) bool { return id < end })
	maps.DeleteFunc(later.logs, func(id topology.RangeID, _ *storage.RangeLog) bool { return id < end })
	return &engineTemplate{options, shardCount, later}
}

// KeyspaceAddition is the state of the node at a call of AddKeyspaces.
type KeyspaceAddition struct {
	Cluster  *topology.Cluster
	Settings *settings.Settings
	// ProcessID is as in topology.Keyspace.Founders.
	ProcessID string
	Random    *rand.Rand
}

// AddKeyspaces returns s with an engine for each keyspace that it lacks. The Host calls it in SaveCluster, one call at a time.
func (s EngineSet) AddKeyspaces(addition KeyspaceAddition, connectShard func(*Options)) (EngineSet, error) {
	template := s[0].template
	options := template.options
	options.Cluster, options.Settings, options.AreSettingsUnverified, options.Random = addition.Cluster, addition.Settings, true, addition.Random
	extended, err := s.appendEngines(options, template.shardCount, template.stored, connectShard)
	if err != nil {
		return nil, err
	}
	for _, e := range extended[len(s):] {
		if addition.Cluster.GetKeyspace(e.GetKeyspace()).HasFounder(addition.ProcessID) {
			e.Bootstrap(func() {}) // The process is older than the keyspace, so it has forgotten no vote.
		}
	}
	return extended, nil
}

// loadFounderLog restores the voter of a founder that stopped before it stored the range's initial log. Its disk is then equivalent to one
// with that log and no vote. It may be a snapshot, so the log is unproven, and rule R6 replaces it by the highest one before it is stored.
func (e *Engine) loadFounderLog(rangeID topology.RangeID) {
	if !e.cluster.GetKeyspace(e.GetKeyspace()).HasFounder(e.options.EarlierProcessIDs...) || !slices.Contains(e.cluster.GetVoters(rangeID), e.self.id) {
		return
	}
	r := e.getReplica(rangeID)
	if hadLog := r.voterMetadata.isLogLost || r.voterMetadata.removedAt.Index != 0; r.voter != nil || hadLog || r.state.Epoch != 0 || r.voterMetadata.minEpoch != 0 {
		return
	}
	r.createInitialVoter(e.cluster.GetVoters(rangeID), recovery.Unproven)
}

// hasForeignKey reports whether a key belongs to another keyspace or is reserved, which the sender's configuration may not show.
func (e *Engine) hasForeignKey(request *command.Request) bool {
	return e.cluster.HasKeyspaceRules() && slices.ContainsFunc(request.Keys, func(key []byte) bool {
		return e.cluster.LocateKeyspace(key) != e.GetKeyspace() || e.cluster.Reservation.HasKey(key)
	})
}

// refuseForeignKeys replaces the outcome at the leader, so that no such write follows an entry that was proposed after the reservation.
// The deletion of expired keys creates none, and also has the range's other keys, so it proceeds.
func (e *Engine) refuseForeignKeys(request *command.Request, outcome *command.Outcome, when *rangelog.Schedule) {
	keyspace := e.cluster.GetKeyspace(e.GetKeyspace())
	// The index of a restore that began before the creation of a keyspace is of the global one, also if it does not say so.
	needsNamedIndex := keyspace != nil && e.cluster.SupportsKeyspaceFence()
	if e.hasForeignKey(request) && !request.IsExpiry() {
		*outcome, *when = command.Outcome{Reply: replyKeyspaceChanged}, rangelog.Schedule{}
	} else if err := request.CheckFenceKeyspace(keyspace.GetName(), needsNamedIndex); err != nil {
		*outcome, *when = command.Outcome{Reply: command.AppendError(nil, err)}, rangelog.Schedule{}
	} else if refusal := request.CheckCallKeyspace(e.GetKeyspace()); refusal != nil {
		*outcome, *when = command.Outcome{Reply: refusal}, rangelog.Schedule{}
	}
}

// isHolderOutdated reports whether the holder may lack a keyspace, and so would read its keys from the global one. It gets only the configuration.
func (e *Engine) isHolderOutdated(s *voterStream) bool {
	return s.ranks.receivedRank < e.cluster.MinServingRank
}

// reportReservation tells the voters of this node's rank before they require it.
func (e *Engine) reportReservation() {
	for _, p := range e.peerList {
		if e.cluster.Reservation != nil && p.holderStream != nil {
			p.holderStream.needsRenewal = true
		}
	}
}
