package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// The costs in this file are multiples of the step limit of one request's scripts, which takes a few milliseconds.
const (
	// scriptBurstCost bounds the scripts that run in a row, and so the delay of a lease renewal. It accumulates during one
	// step of the visibility grid, which gives scripts about a quarter of an engine.
	scriptBurstCost = 4
	// maxScriptDelay bounds a script's wait, during which later writes of its origin to its range wait too.
	maxScriptDelay      = 250 * time.Millisecond
	maxKnownScriptCount = 4096
)

// scriptClass is the predicted cost of a request's scripts. Its value is the credit that they must leave to lower classes.
type scriptClass uint8

const (
	shortScript scriptClass = iota
	unknownScript
	longScript
	scriptClassCount
)

// ScriptBudget limits the time that a leader's engine spends on scripts. Those whose last run was short go first, so a flood
// of long ones does not displace them. The zero value is ready.
type ScriptBudget struct {
	bucket  tokenBucket
	classes map[uint64]scriptClass
	// shedsUntil is the time until which a class does not wait, because waiting absorbs only bursts.
	shedsUntil [scriptClassCount]clock.Instant
}

func (b *ScriptBudget) getClass(scriptHash uint64) scriptClass {
	if class, isKnown := b.classes[scriptHash]; isKnown {
		return class
	}
	return unknownScript
}

// HasCapacity reports whether the scripts that scriptHash identifies may run now.
func (b *ScriptBudget) HasCapacity(now clock.Instant, scriptHash uint64) bool {
	return b.bucket.addCredit(now, scriptBurstCost/MaxVisibilityGrid.Seconds(), MaxVisibilityGrid) > Cost(b.getClass(scriptHash))
}

// DecideRefusal reports whether scripts that have lacked capacity for delay are refused. Otherwise they keep waiting.
func (b *ScriptBudget) DecideRefusal(now clock.Instant, scriptHash uint64, delay time.Duration) bool {
	shedsUntil := &b.shedsUntil[b.getClass(scriptHash)]
	if delay <= maxScriptDelay && now >= *shedsUntil {
		return false
	}
	*shedsUntil = now.Add(maxScriptDelay)
	return true
}

// RecordRun charges cost, which includes a compilation. isShort is about the run alone.
func (b *ScriptBudget) RecordRun(scriptHash uint64, cost Cost, isShort bool) {
	if b.bucket.credit -= cost; b.classes == nil || len(b.classes) >= maxKnownScriptCount {
		b.classes = map[uint64]scriptClass{}
	}
	if b.classes[scriptHash] = longScript; isShort {
		b.classes[scriptHash] = shortScript
	}
}
