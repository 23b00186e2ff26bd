package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Rule R5: the sole voter of a regional keyspace commits without any other site of the keyspace, and its engine sends nothing to
// the sites outside it. All engines of a node share one clock, so the first global engine's pause check holds for it too.

// pauseCheckResult is the state of an engine's pause check at one tick.
type pauseCheckResult struct {
	checkedUntil, possibleResumeAt clock.Instant
	hasResponsivePeer              bool
}

func (e *Engine) publishPauseCheck() {
	check := &e.clock.pause.check
	e.clock.pause.publishedCheck.Store(&pauseCheckResult{check.checkedUntil, e.getPossibleResumeTime(), check.hasResponsivePeer})
}

// followGlobalPauseCheck is called while no peer of this engine can check the time since checkedUntil.
func (e *Engine) followGlobalPauseCheck() {
	if e.clock.pause.globalCheck == nil || !e.mayHaveSoleVoter() {
		return
	}
	check, global := &e.clock.pause.check, e.clock.pause.globalCheck.Load()
	if global == nil {
		return
	}
	check.isFollowingGlobalCheck, check.hasResponsivePeer = global.hasResponsivePeer, check.hasResponsivePeer || global.hasResponsivePeer
	if global.possibleResumeAt > check.checkedUntil {
		e.suspectPause()
	} else if global.checkedUntil > check.checkedUntil {
		e.advancePauseCheck(global.checkedUntil)
	}
}

// mayHaveSoleVoter includes a range whose further voters are configured, but not added yet.
func (e *Engine) mayHaveSoleVoter() bool {
	return len(e.cluster.GetVoters(e.options.Shard.StartRange)) == 1 ||
		slices.ContainsFunc(e.replicaList, func(r *replica) bool { return len(r.getVoters()) == 1 })
}
