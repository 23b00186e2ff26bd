package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/readsample"
)

// An unscheduled write stops the reads of the old value as soon as its intent arrives, about twice as early as a scheduled
// one. Reads of its keys then wait until it is visible, so a leader omits the schedule only for urgent writes of cold keys.
// It knows the writes from its log, and the reads from the samples that each holder sends with its renewals.

// keyTracker is the node-level state of that decision.
type keyTracker struct {
	// The holder role.
	sampler readsample.Sampler[keySample]
	scratch []keySample

	// The leader role.
	activity policy.KeyActivity
	// lastUntrackedAt is the last tick at which the settings made the holders send no samples.
	lastUntrackedAt clock.Instant
}

type keySample struct {
	replica *replica
	message.KeySample
}

// tracksKeys reports whether a write can be both urgent at its leader and otherwise scheduled.
func (e *Engine) tracksKeys() bool {
	visibility := e.visibility.Load()
	return visibility.ExemptsColdUrgentWrites && visibility.Mode == ScheduleAll && e.cluster.SupportsUrgentWrites() && len(e.cluster.Nodes) > 1
}

// sampleRead follows each read that this copy answers. It is safe for concurrent use.
func (r *replica) sampleRead(now clock.Instant, keys [][]byte) {
	sampler := &r.engine.keys.sampler
	for index := range keys {
		if weight := sampler.GetWeight(now, index); weight != 0 {
			sampler.AddSample(keySample{r, message.KeySample{Weight: weight, Key: rangelog.HashKey(keys[index])}})
		}
	}
}

// sendKeySamples adds the samples to the renewals of this tick.
func (e *Engine) sendKeySamples() {
	e.keys.scratch = e.keys.sampler.TakeSamples(e.keys.scratch[:0])
	if !e.tracksKeys() {
		e.keys.lastUntrackedAt = e.clock.now
		return
	}
	for _, sample := range e.keys.scratch {
		if leader := sample.replica.leaderHint; leader != nil && leader.isLive && leader.holderStream != nil {
			leader.holderStream.state.Records = sample.AppendTo(leader.holderStream.state.Records)
		}
	}
}

func (e *Engine) receiveKeySample(d *message.Decoder) {
	if sample := d.ReadKeySample(); d.IsValid() {
		e.keys.activity.RecordReads(e.clock.now, uint32(sample.Key), sample.Weight)
		e.scheduler.visibility.RecordReads(sample.Weight, e.keys.activity.GetHotWriteAge(e.clock.now, uint32(sample.Key), policy.MaxHotGrid))
	}
}

// recordProposedEntry omits the keys that the entry's command only read, such as the freeze flag in a purchase.
func (e *Engine) recordProposedEntry(p *proposal, proposed *rangelog.Entry) {
	if p.isColdUrgentWrite && len(proposed.Writes) > 0 {
		e.counters.ColdUrgentWriteCount++
	}
	if e.tracksKeys() {
		for index := range proposed.Writes {
			e.keys.activity.RecordWrite(e.clock.now, uint32(rangelog.HashKey(proposed.Writes[index].Key)))
		}
	}
}

// recordRecentKeys notes a write of keys, and reports whether one of them was written recently.
func (e *Engine) recordRecentKeys(keys [][]byte) (isRecent bool) {
	for _, key := range keys {
		hash := uint32(rangelog.HashKey(key))
		isRecent = isRecent || e.keys.activity.IsWrittenRecently(e.clock.now, hash)
		e.keys.activity.RecordWrite(e.clock.now, hash)
	}
	return isRecent
}

// isColdUrgentWrite reports whether an accepted proposal is exempt from scheduling. A large batch is a mass freeze, which is not.
func (v *voter) isColdUrgentWrite(p *proposal) bool {
	e := v.replica.engine
	if !p.isUrgent || p.request.Priority.IsBulk() || !e.tracksKeys() {
		return false
	}
	areKeysKnown := e.clock.now.Sub(max(v.leader.electedAt, e.keys.lastUntrackedAt)) >= policy.KeyLearningTime
	return e.options.ColdKeyOverride.ApplyToChoice(areKeysKnown && !slices.ContainsFunc(p.request.Keys, func(key []byte) bool {
		return !e.keys.activity.IsCold(e.clock.now, p.startedAt, uint32(rangelog.HashKey(key)))
	}))
}
