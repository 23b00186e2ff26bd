package resp

import (
	"bytes"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The values of resendGuard.unexecutedInput.
const (
	noInput int32 = iota
	// lastCommandInput is the command that is being executed, until addReply tells whether it writes.
	lastCommandInput
	furtherInput
)

// resendGuard decides which refusals a client library may resend. A library resends a refused command after its
// successors have run, or repeats the whole pipeline with its applied writes. So once a connection has pipelined a
// write, its refusals get protocol.PipelinedSuffix. That state is permanent, because a successor may be in the network.
type resendGuard struct {
	hasPipelinedWrite bool
	unsentCount       int // Of replies with isGuarded.
	// soleWrite is the unsent reply to a write that no input has followed.
	soleWrite *pendingReply
	// isInputUnchecked delays that reply until the connection has read its available input.
	isInputUnchecked bool
	// unexecutedInput may hold a write, so a refusal that is sent meanwhile gets the suffix too. Only the connection's goroutine changes it.
	unexecutedInput atomic.Int32
}

func (g *resendGuard) addReply(pending *pendingReply, isWrite bool) {
	if g.hasPipelinedWrite = g.hasPipelinedWrite || isWrite && g.unsentCount > 0; isWrite && !g.hasPipelinedWrite {
		g.soleWrite, g.isInputUnchecked = pending, true
	}
	pending.isGuarded = true
	g.unsentCount++
	g.unexecutedInput.CompareAndSwap(lastCommandInput, noInput)
}

func (g *resendGuard) isDelaying(pending *pendingReply) bool {
	return g.isInputUnchecked && pending == g.soleWrite
}

// removeReply precedes the sending of pending.
func (g *resendGuard) removeReply(pending *pendingReply) {
	if pending.isGuarded {
		pending.forbidsResend = g.hasPipelinedWrite || g.unexecutedInput.Load() != noInput
		g.unsentCount--
	}
	if pending == g.soleWrite {
		g.soleWrite = nil
	}
}

func (p *pipeline) hasPipelinedWrite() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.resends.hasPipelinedWrite
}

// mayResend reports whether the client is a library. The proxy and the tools order their own resends.
func (c *connection) mayResend() bool { return c.clientKind == ClusterClient || c.libraryName != "" }

// reportInput tells the resendGuard whether input follows the commands that have been executed.
func (c *connection) reportInput(hasInput bool) {
	if !c.isLastCommandWrite {
		return
	}
	c.isLastCommandWrite = !hasInput
	c.pipeline.applyChange(func() {
		g := &c.pipeline.resends
		g.hasPipelinedWrite, g.isInputUnchecked = g.hasPipelinedWrite || hasInput && g.soleWrite != nil, false
	})
}

// recordUnexecutedInput precedes each command, and follows the last one of an input.
func (c *connection) recordUnexecutedInput(hasCommand, hasFurtherInput bool) {
	state := noInput
	switch {
	case !c.mayResend():
	case hasFurtherInput:
		state = furtherInput
	case hasCommand && c.pipeline.isBusy.Load():
		state = lastCommandInput
	}
	if current := &c.pipeline.resends.unexecutedInput; current.Load() != state {
		current.Store(state)
	}
}

// guardImmediateReply moves the reply of the current command from output to the resendGuard if a library would resend the command.
func (c *connection) guardImmediateReply(commandName []byte) {
	reply := c.output[c.replyOffset:]
	if len(reply) == 0 || !c.mayResend() || !protocol.ClassifyReply(reply).IsTransient() {
		return
	}
	c.output = c.output[:c.replyOffset]
	spec := command.FindSpec(commandName)
	c.enqueueRefusal(bytes.Clone(reply), spec != nil && (spec.FirstKey != 0 && spec.Flags&command.FlagWrite != 0 || spec.Name == "exec"))
}

// enqueueRefusal answers a command that is refused before it becomes a request.
func (c *connection) enqueueRefusal(reply []byte, isWrite bool) {
	c.sendOutput()
	c.isLastCommandWrite = isWrite
	p, pending := &c.pipeline, &pendingReply{parts: []part{{reply: reply}}}
	p.applyChange(func() {
		p.resends.addReply(pending, isWrite)
		p.appendPending(pending)
		p.chargeMemory(pending, len(reply))
	})
}
