// Package eventloop runs the input handlers of many TCP connections on few threads, without the Go scheduler's thread
// wake-ups for each request. journal/event-loops.md has the measurements.
//
// A loop is a role of a goroutine. A handler that is about to block, or to compute for long, calls Socket.LeaveLoop and
// continues on the same stack, while another goroutine takes the role. All loops of a Poller share one queue of ready
// sockets, and their number follows its length. At most one waits for events, in the way that waitPolicy chooses
// (journal/read-tail.md).
//
// Only Linux has loops. Elsewhere each handler runs on its connection's goroutine, in the runtime's poller.
package eventloop

// Handler processes all available input of a non-blocking descriptor, which is valid only during the call. It may be
// called without input. hasEvent is false only after Socket.YieldLoop, if nothing has been reported since the previous call.
// The calls for one socket never overlap.
type Handler func(descriptor int, hasEvent bool) (isFinished bool)
