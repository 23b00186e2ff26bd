package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// findStepKind returns the form that has template.
func findStepKind(template string) stepKind {
	return stepKind(slices.IndexFunc(commandForms, func(form commandForm) bool { return form.template == template }))
}

// startSealedKey sets a deadline, and keeps the random clients away from the slot until shortly before it. They would
// otherwise overwrite the key before the leader seals it (rule R10).
func (s *simulation) startSealedKey(p *process, target *slot, key int) {
	op := s.startCommand(p, target, step{findStepKind("SET key id PX long-milliseconds"), key})
	target.idleUntil = s.now + op.getLastCommand().timeToLive - s.drawLogDuration(time.Millisecond, rangelog.SealLimit)
}
