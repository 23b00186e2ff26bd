package replica

import (
	"math"

	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// maxLongScriptReadCount bounds the wait of a long read-only script to about two seconds.
const maxLongScriptReadCount = 128

var replyTooManyLongScripts = command.AppendError(nil, command.ErrTooManyLongScripts)

// scriptState keeps scripts from delaying the leases and the reads of a node.
type scriptState struct {
	// cache has the scripts of requests from other nodes, and budget paces those that this node evaluates as a leader.
	cache  script.Cache
	budget policy.ScriptBudget
	// compiling is the proposal whose scripts a worker compiles. There is one at a time, which bounds the CPU of a flood.
	compiling *proposal
	// longReads have exceeded command.MaxShortScriptStepCount. Only the first is running.
	longReads []*readLoad
}

func describeScripts(request *command.Request) policy.ScriptRequest {
	return policy.ScriptRequest{Hash: request.HashScripts(), IsBatch: request.Priority == command.BulkPriority, IsBulkMode: request.Priority == command.LowPriority}
}

// hasCapacityForScripts reports whether p may be evaluated now. Otherwise it may mark p as refused.
func (v *voter) hasCapacityForScripts(p *proposal) bool {
	if !p.request.HasScript {
		return !p.request.HasPatternMatch || v.checkScriptBudget(p)
	}
	return v.checkScriptBudget(p)
}

func (v *voter) checkScriptBudget(p *proposal) (hasCapacity bool) {
	e, scripts := v.replica.engine, describeScripts(p.request)
	if e.scripts.budget.HasCapacity(e.clock.now, scripts) && e.pinScripts(p) {
		return true
	}
	if e.scripts.compiling == p {
		return false
	}
	p.isRefused = e.scripts.budget.DecideRefusal(e.clock.now, scripts, e.clock.now.Sub(max(p.receivedAt, v.leader.electedAt)))
	return false
}

// pinScripts reports whether the evaluation of p needs no slow compilation. Otherwise it starts one, if the worker is idle.
func (e *Engine) pinScripts(p *proposal) (isPinned bool) {
	if p.hasUncachedScript && e.scripts.compiling != nil { // Each lookup hashes the source.
		return false
	}
	if pinned := p.request.PinScripts(false); pinned != nil {
		p.request, p.hasUncachedScript = pinned, false
		return true
	}
	p.hasUncachedScript = true
	if request := p.request; e.scripts.compiling == nil {
		e.scripts.compiling = p
		e.run(ReadQueue, func() error {
			request = request.PinScripts(true)
			return nil
		}, func() { p.request, p.hasUncachedScript, e.scripts.compiling = request, false, nil })
	}
	return false
}

func (s *scriptState) recordEvaluation(request *command.Request, cost command.ScriptCost) {
	if request.HasScript || request.HasPatternMatch {
		stepCount := cost.RunStepCount + cost.CompileStepCount + cost.MatchStepCount
		s.budget.RecordRun(describeScripts(request), policy.Cost(stepCount)/script.MaxStepCount, cost.IsShort())
	}
}

// queueLongRead repeats a read with the whole step limit. One runs at a time, so that they leave the other CPUs to checks.
func (e *Engine) queueLongRead(load *readLoad) {
	if len(e.scripts.longReads) == maxLongScriptReadCount {
		load.op.finish(replyTooManyLongScripts, message.Refused)
		return
	}
	load.needsLongRun, load.isLongRun = false, true
	e.origin.timeouts.addOperation(load.op)
	if e.scripts.longReads = append(e.scripts.longReads, load); len(e.scripts.longReads) == 1 {
		e.startLongRead()
	}
}

func (e *Engine) startLongRead() {
	load := e.scripts.longReads[0]
	isAwaited := load.op.done != nil
	e.run(ReadQueue, func() error {
		if isAwaited {
			load.readStore(math.MaxInt, nil) // At a damaged record, another node answers.
		}
		return nil
	}, func() {
		if e.scripts.longReads[0], e.scripts.longReads = nil, e.scripts.longReads[1:]; len(e.scripts.longReads) > 0 {
			e.startLongRead()
		}
		load.finishLoad()
	})
}
