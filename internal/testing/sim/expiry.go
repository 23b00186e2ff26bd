package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/testing/model"
)

// findStepKind returns the form that has template.
func findStepKind(template string) stepKind {
	return stepKind(slices.IndexFunc(commandForms, func(form commandForm) bool { return form.Template == template }))
}

// startSealedKey sets a deadline, and keeps the random clients away from the slot until shortly before it. They would
// otherwise overwrite the key before the leader seals it (rule R10).
func (s *simulation) startSealedKey(p *process, target *slot, key int) {
	op := s.startCommand(p, target, step{findStepKind("SET key id PX long-milliseconds"), key})
	target.idleUntil = s.now + op.getLastCommand().timeToLive - s.drawLogDuration(time.Millisecond, rangelog.SealLimit)
}

// checkRenewals requires that a write which found a key with a deadline began before that deadline, and so did every earlier
// write of the slot. A cut at the deadline includes them all (rule R10).
func (s *simulation) checkRenewals(target *slot, effects map[int64]appliedWrite) {
	writes := slices.DeleteFunc(s.mergeAttempts(target), func(op *operation) bool { return effects[op.id].version == 0 })
	slices.SortFunc(writes, func(a, b *operation) int { return cmp.Compare(effects[a.id].version, effects[b.id].version) })
	var lastStartedAt time.Duration
	for _, op := range writes {
		last, effect := op.getLastCommand(), effects[op.id]
		lastStartedAt = max(lastStartedAt, op.calledAt)
		previous := target.keys[last.Keys[0]].findWrite(effect.version - 1)
		isRenewal := (last.Condition == model.IfPresent || last.Condition == model.IfEqual) && previous.expiresAt != 0
		if isRenewal && !s.hasWrongClocks && lastStartedAt-s.clockUncertainties.getMaximum(op.calledAt, effect.appliedAt) > getDeadline(previous) {
			s.failf("inconsistent-cut", "%v renews the deadline %v, but the log has a write that began at %v", op, getDeadline(previous), lastStartedAt)
		}
	}
}
