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
	// maxShortScriptCost includes the compilation, which the engine does itself for a small source.
	maxShortScriptCost = 0.25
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
	bucket tokenBucket
	// shortBucket is charged only for short scripts, so that they still run after a compilation has overdrawn bucket.
	shortBucket tokenBucket
	classes     map[uint64]scriptClass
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
	class, unitRate := b.getClass(scriptHash), 1/MaxVisibilityGrid.Seconds()
	credit, shortCredit := b.bucket.addCredit(now, scriptBurstCost*unitRate, MaxVisibilityGrid), b.shortBucket.addCredit(now, unitRate, MaxVisibilityGrid)
	return credit > Cost(class) || class == shortScript && shortCredit > 0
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
	if b.getClass(scriptHash) == shortScript && b.shortBucket.credit > 0 {
		b.shortBucket.credit -= cost
	}
	if b.bucket.credit -= cost; b.classes == nil || len(b.classes) >= maxKnownScriptCount {
		b.classes = map[uint64]scriptClass{}
	}
	switch {
	case !isShort:
		b.classes[scriptHash] = longScript
	case cost > maxShortScriptCost:
		delete(b.classes, scriptHash)
	default:
		b.classes[scriptHash] = shortScript
	}
}
