package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	errNodeOverloaded  command.Error = "TRYAGAIN this node is overloaded"
	errRangeOverloaded command.Error = "TRYAGAIN the writes of the key's range exceed the capacity"
)

// earlyRefusalState is shared with the goroutines of the clients' connections.
type earlyRefusalState struct {
	saturation   policy.SaturationDetector
	refusedCount atomic.Uint64
}

func getWriteKind(request *command.Request) policy.WriteKind {
	isLarge := request.GetExpandedSize() >= minLargeWriteSize
	return policy.WriteKind{IsPipelined: isLarge || request.Priority == command.PipelinedPriority, IsLarge: isLarge, CanRenewKey: request.CanRenewKey()}
}

// isOrdinaryWrite is false for bulk writes, which get backpressure instead of refusals.
func (e *Engine) isOrdinaryWrite(request *command.Request) bool {
	return !request.IsReadOnly && !request.Priority.IsBulk() && !e.isUrgentWrite(request)
}

// CheckAdmission returns the refusal of a client's write that is part of an overload, or nil. The write has waited inputDelay
// in its socket. It is safe for concurrent use, and takes no lock.
func (e *Engine) CheckAdmission(request *command.Request, inputDelay time.Duration) error {
	err := e.findOverload(request, e.options.Clock.ReadFast().Elapsed, inputDelay)
	if err != nil {
		e.earlyRefusal.refusedCount.Add(1)
	}
	return err
}

func (e *Engine) findOverload(request *command.Request, now clock.Instant, delay time.Duration) (err error) {
	// A connection that waits for each reply limits itself, and is rarely the cause.
	if e.earlyRefusal.saturation.ShouldRefuseWrite(delay) && getWriteKind(request).IsPipelined {
		err = errNodeOverloaded
	} else if r := e.replicas[e.locateRequest(request)].Load(); r != nil && r.refusals.ShouldRefuseWrite(now, getWriteKind(request), request.Slot) {
		err = errRangeOverloaded
	}
	if err == nil || !e.isOrdinaryWrite(request) {
		return nil
	}
	return err
}

// refuseIfOverloaded is CheckAdmission for a write that has waited for the engine since then.
func (op *operation) refuseIfOverloaded() (isRefused bool) {
	e := op.replica.engine
	if op.hop != message.FromClient {
		return false
	}
	switch err := e.findOverload(op.request, e.clock.now, op.queueDelay); {
	case err == nil:
		return false
	case errors.Is(err, errNodeOverloaded):
		op.refuseExcessWrite(command.AppendError(nil, err))
	default:
		op.finish(command.AppendError(nil, err), message.Refused)
	}
	return true
}

// isBehindOverloadedSlot keeps the queue of a hot slot short in a lasting overload.
func (w *writeWindow) isBehindOverloadedSlot(op *operation) bool {
	r, request := op.replica, op.request
	return op.hop == message.FromClient && r.refusals.HasRecentRefusal(r.engine.clock.now, getWriteKind(request), request.Slot) &&
		w.queue.GetFlowDelay(r.engine.clock.now, getFlow(request)) > policy.MaxOverloadDelay && r.engine.isOrdinaryWrite(request)
}

// refuseExcessWrite also makes CheckAdmission refuse the like writes that follow.
func (op *operation) refuseExcessWrite(reply []byte) {
	if r := op.replica; op.hop == message.FromClient && r.engine.isOrdinaryWrite(op.request) {
		r.refusals.RecordRefusal(r.engine.clock.now, getWriteKind(op.request), op.request.Slot)
	}
	op.finish(reply, message.Refused)
}

func (e *Engine) updateSaturation() {
	isSaturated := e.slowNode.steal.GetUtilization() > policy.SaturatedUtilization && !e.slowNode.steal.ExplainsCongestion()
	e.earlyRefusal.saturation.AddSample(e.clock.now, isSaturated && e.congestionMonitor.load.IsSaturated())
}
