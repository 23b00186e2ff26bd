package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// settingsVerification keeps a node with an empty or restored disk from confirming settings. It may have lost a change
// that it had stored, so a majority of it and of voters that missed that change would confirm a removed user.
type settingsVerification struct {
	isLogChecked, hasStartedIntact bool
	// isComplete is set permanently once this node has every change that a majority with it had stored.
	isComplete bool
}

func (e *Engine) appendVerification(payload []byte) []byte {
	if e.confirmation.verification.isComplete {
		return payload
	}
	return message.UnverifiedSettings{HasStartedIntact: e.confirmation.verification.hasStartedIntact}.AppendTo(payload)
}

func (e *Engine) hasVerifiedSettingsFile() bool {
	return e.options.Settings != nil && e.options.Settings.Timestamp != 0 && !e.options.AreSettingsUnverified
}

func (e *Engine) verifySettings() {
	if e.confirmation.verification.isComplete {
		return
	}
	if !e.confirmation.verification.isLogChecked {
		e.confirmation.verification.isLogChecked, e.confirmation.verification.hasStartedIntact = true, slices.ContainsFunc(e.replicaList, func(r *replica) bool {
			return r.voter != nil && r.voter.recovery != nil && r.voter.recovery.GetLogState() == recovery.Intact
		})
	}
	e.confirmation.verification.isComplete = e.confirmation.verification.hasStartedIntact && e.hasVerifiedSettingsFile() ||
		e.confirmation.tracker.GetConfirmedAt() > e.startedAt || slices.ContainsFunc(e.replicaList, (*replica).hasSettingsOfVoters)
	if e.confirmation.verification.isComplete && e.options.ReportSettingsVerified != nil {
		e.options.ReportSettingsVerified()
	}
}

// hasSettingsOfVoters covers a restart of most voters, after which no majority can confirm this node's settings.
func (r *replica) hasSettingsOfVoters() bool {
	if !r.isVoting() {
		return false
	}
	e, voters := r.engine, r.getVoters()
	hasAnswered := func(p *peer) bool {
		return p != nil && p.holderStream != nil && p.holderStream.settingsReplies.GetConfirmedAt() != 0
	}
	if e.confirmation.verification.hasStartedIntact { // Either the cluster has no settings yet, or this node has lost only those.
		answerCount := e.countVoters(voters, hasAnswered)
		return answerCount == len(voters) || answerCount >= rangelog.GetMajority(len(voters)) && e.settings.Timestamp == 0
	}
	// Rule R6 has heard every voter that this node needs, or an operator has given up the others.
	return len(voters) == e.countVoters(voters, func(p *peer) bool {
		return hasAnswered(p) || p != nil && p.holderStream != nil && e.hasFailed(p)
	})
}
