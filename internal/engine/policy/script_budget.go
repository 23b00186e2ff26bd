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

// scriptClass ranks a request's scripts by their predicted cost and by how their client sends them.
type scriptClass uint8

const (
	shortScript scriptClass = iota
	unknownScript
	// batchScript is a short script of a connection that sends batches.
	batchScript
	longScript
	// bulkScript is any script of a connection in bulk mode.
	bulkScript
	scriptClassCount
)

// reservedScriptCredit is the credit that each class must leave to those before it.
var reservedScriptCredit = [scriptClassCount]Cost{unknownScript: 1, batchScript: 1.5, longScript: 2, bulkScript: 2.5}

// ScriptRequest describes the scripts of a request.
type ScriptRequest struct {
	// Hash identifies the scripts, whose last run predicts their cost.
	Hash uint64
	// IsBatch and IsBulkMode describe the connection. With either, the origin resubmits a refused request.
	IsBatch, IsBulkMode bool
}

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

func (b *ScriptBudget) getClass(request ScriptRequest) scriptClass {
	switch class, isKnown := b.classes[request.Hash]; {
	case request.IsBulkMode:
		return bulkScript
	case !isKnown:
		return unknownScript
	case request.IsBatch && class == shortScript:
		return batchScript
	default:
		return class
	}
}

// HasCapacity reports whether the scripts of request may run now.
func (b *ScriptBudget) HasCapacity(now clock.Instant, request ScriptRequest) bool {
	class, unitRate := b.getClass(request), 1/MaxVisibilityGrid.Seconds()
	credit, shortCredit := b.bucket.addCredit(now, scriptBurstCost*unitRate, MaxVisibilityGrid), b.shortBucket.addCredit(now, unitRate, MaxVisibilityGrid)
	return credit > reservedScriptCredit[class] || class == shortScript && shortCredit > 0
}

// DecideRefusal reports whether scripts that have lacked capacity for delay are refused. Otherwise they keep waiting.
func (b *ScriptBudget) DecideRefusal(now clock.Instant, request ScriptRequest, delay time.Duration) bool {
	shedsUntil := &b.shedsUntil[b.getClass(request)]
	if delay <= maxScriptDelay && now >= *shedsUntil {
		return false
	}
	*shedsUntil = now.Add(maxScriptDelay)
	return true
}

// RecordRun charges cost, which includes a compilation. isShort is about the run alone.
func (b *ScriptBudget) RecordRun(request ScriptRequest, cost Cost, isShort bool) {
	scriptHash := request.Hash
	if b.getClass(request) == shortScript && b.shortBucket.credit > 0 {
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
