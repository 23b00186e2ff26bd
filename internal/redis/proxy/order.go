package proxy

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

// A session's unanswered requests for one slot are either one readBatch, which any node may answer as a whole, or
// ordered requests on one link, whose node keeps their order. A request that fits neither waits until the slot has none.

// noSlot is the slot of the commands without keys, which have no order.
const noSlot = routing.KeylessSlot

func hasKeys(slot routing.Slot) bool { return slot.GetHashSlot() < topology.SlotCount }

// requestOverhead approximates the bytes of bookkeeping for one request.
const requestOverhead = 512

// request is the part of a call that concerns one slot.
type request struct {
	call  *call
	index int // In call.replies.
	slot  routing.Slot
	// payload has the encoded commands. The reply to the last answers the request, and skippedCount precede it.
	payload      []byte
	skippedCount int
	isWrite      bool
	origin       writerule.Origin
	// isDryRun makes the first error among the skipped replies answer the request. Its payload starts with CLIENT ORIGIN,
	// whose reply is ignored.
	isDryRun bool
	// timeout counts from startedAt.
	startedAt      time.Time
	timeout        time.Duration
	clientDeadline time.Duration // That of clientState when the command was read.
	bulkEntry      bulkEntry
	windowTicket   resp.WindowTicket
}

type slotState struct {
	batch *readBatch
	// link has orderedCount unanswered requests for the slot.
	link         *link
	orderedCount int
}

type ordering struct {
	slots map[routing.Slot]slotState
	// peakSlotCount is the largest size of slots so far, since a map never shrinks.
	peakSlotCount int
	// links has the session's links that accept further requests.
	links map[*routing.Node]*link
	// openBatches collect reads until the input is exhausted.
	openBatches []*readBatch
	// deferred is in the order of the calls. resumedCount counts the unanswered batches that have left it.
	deferred     []deferredReads
	resumedCount int
	// uncertainCalls has the last call of each slot that got UNCERTAIN, from the proxy or from a node.
	uncertainCalls map[routing.Slot]uncertainCall
	// mayHaveBacklog is set if the next input may have been waiting in the socket.
	mayHaveBacklog bool
	abandonment    resp.AbandonmentDetector
	// receivedAt is when the current input was read, or when the session last resumed after backpressure or an earlier read.
	receivedAt time.Time
	arrivals   *resp.ArrivalTracker
	bulkWindow resp.BulkWindow
	// workKind is that of the current command, in bulk mode.
	workKind   resp.WorkKind
	bulkQueues bulkQueues
	// keyspaceVersion is that under which all unanswered requests were located.
	keyspaceVersion  routing.KeyspaceVersion
	hasAwaitedRoutes bool
}

type uncertainCall struct {
	*call
	// inputWait is the time that the session has waited for input since the reply was sent.
	inputWait time.Duration
}

// recordUncertainCall keeps a later call of the slot, whose deadline may not have passed.
func (s *session) recordUncertainCall(r request) {
	if recorded := s.uncertainCalls[r.slot]; recorded.call == nil || recorded.sequence < r.call.sequence {
		s.uncertainCalls[r.slot] = uncertainCall{call: r.call}
	}
}

// maxBacklogWait exceeds the time spent in the reads that empty a socket's buffer, none of which blocks.
const maxBacklogWait = 500 * time.Millisecond

// startInput follows a read that took inputWait. It forgets the uncertain calls whose replies were sent before the input arrived.
func (s *session) startInput(inputWait time.Duration, isBufferFull bool) {
	for slot, uncertain := range s.uncertainCalls {
		switch uncertain.inputWait += inputWait; {
		case !uncertain.isDelivered:
		case s.mayHaveBacklog && uncertain.inputWait < maxBacklogWait:
			s.uncertainCalls[slot] = uncertain
		default:
			if delete(s.uncertainCalls, slot); len(s.uncertainCalls) == 0 {
				s.uncertainCalls = make(map[routing.Slot]uncertainCall)
			}
		}
	}
	// A read with TLS returns one record, however many have arrived.
	s.mayHaveBacklog, s.receivedAt = isBufferFull || s.proxy.options.ListenerTLSConfig != nil, time.Now()
}

// releaseIdleMemory follows the reply to the last unanswered call.
func (s *session) releaseIdleMemory() {
	if s.deferred = nil; s.peakSlotCount > maxRetainedCount {
		s.slots, s.peakSlotCount = make(map[routing.Slot]slotState), 0
	}
}

func (s *session) getLink(target *routing.Node) *link {
	// A link whose requests have timed out can outlast a change of identity.
	if l := s.links[target]; l == nil || l.identity != s.identity {
		s.links[target] = s.acquireLink(target)
	}
	return s.links[target]
}

// detachLink keeps requests for further slots off l.
func (s *session) detachLink(l *link) {
	if s.links[l.node] == l {
		delete(s.links, l.node)
	}
}

func (s *session) selectOrderedNode(slot routing.Slot, tried []*routing.Node) *routing.Node {
	return s.proxy.router.SelectOrderedNode(slot, tried)
}

// submitRequest may wait for the earlier requests of the slot. If required is not nil, the request must use that link.
func (s *session) submitRequest(r request, required *link) {
	if r.isWrite {
		r.origin = s.getOrigin()
	}
	s.peakSlotCount = max(s.peakSlotCount, len(s.slots))
	r.call.memorySize += len(r.payload) + requestOverhead
	s.addMemoryUsage(len(r.payload) + requestOverhead)
	s.resends.recordRequest(r)
	isRead, followsRead := !r.isWrite && required == nil, s.slots[r.slot].batch != nil
	hasWaited := s.waitUntil(func() bool {
		switch state := s.slots[r.slot]; {
		case state.batch != nil:
			return isRead && state.batch.canAddRequest()
		case state.link != nil && required == nil: // A busy slot must not stay on a node that it has left.
			return state.link.node == s.selectOrderedNode(r.slot, nil)
		default:
			return state.link == nil || state.link == required
		}
	})
	if hasWaited && followsRead {
		s.receivedAt = time.Now()
	}
	if s.setTimeout(&r, required != nil); r.isWrite && s.isBulkMode() {
		r.windowTicket = s.bulkWindow.AddWrite(time.Now(), s.workKind, len(r.payload))
	} else if r.isLateWrite() {
		s.arrivals.RecordExpiry()
	}
	if s.isBulkMode() && s.slots[r.slot].link != nil {
		r.bulkEntry = s.bulkQueues.addRequest(r)
	}
	if isRead && s.slots[r.slot].link == nil {
		s.addToBatch(r)
	} else {
		s.sendOrdered(&attempt{request: r, isLinkRequired: required != nil, link: required}, required)
	}
}

// sendOrdered sends the only request of a, of which no byte has been sent. If l is nil, it chooses the link.
func (s *session) sendOrdered(a *attempt, l *link) {
	r := a.request
	state := s.slots[r.slot]
	if r.isWrite && s.uncertainCalls[r.slot].call != nil {
		s.refuseOrdered(a, "the write could overtake an earlier one of this pipeline, whose outcome is unknown")
		return
	}
	if refusal := s.checkTimeToStart(r); refusal != nil {
		s.answerOrdered(a, refusal)
		return
	}
	l, err := s.selectPermittedLink(a, cmp.Or(l, state.link))
	if err != nil {
		s.answerOrdered(a, command.AppendError(nil, err))
		return
	}
	if l == nil || l.hasFailed {
		s.refuseOrdered(a, "the proxy cannot connect to a node")
		return
	}
	s.slots[r.slot] = slotState{link: l, orderedCount: state.orderedCount + 1}
	if a.link = l; a.timer == nil {
		a.writeDeadline = s.getWriteDeadline(r)
		a.timer = time.AfterFunc(time.Until(r.getAnswerDeadline()), func() { s.expireOrdered(a) })
	}
	l.sendAttempt(a)
}

func (s *session) removeOrdered(slot routing.Slot) {
	if state := s.slots[slot]; state.orderedCount == 1 {
		delete(s.slots, slot)
	} else {
		s.slots[slot] = slotState{link: state.link, orderedCount: state.orderedCount - 1}
	}
}

// failOrdered handles an ordered request that removeOrdered has removed from its failed link. A read goes to the next
// node only if it needs no order with the writes that the link has sent.
func (s *session) failOrdered(a *attempt, writtenArguments map[string]bool, cause error) {
	r, l := a.request, a.link
	reason := fmt.Sprintf("the proxy's connection to %s failed (%v)", l.node.GetAddress(), cause)
	switch {
	case errors.Is(cause, errSuperseded):
		s.sendOrdered(a, nil)
	case l.removalReply != nil:
		s.answerOrdered(a, l.removalReply)
	case a.isSent && r.isWrite && l.nodeClock.HasSample():
		a.failure = reason
		s.recordUncertainCall(r)
	case a.isSent && r.isWrite:
		s.answerOrdered(a, command.EncodeUncertain(reason))
	case a.isLinkRequired || slices.ContainsFunc(listArguments(r.payload), func(argument string) bool { return writtenArguments[argument] }):
		s.refuseOrdered(a, reason)
	default:
		a.unreachableNodes, a.skippedCount, a.firstError = append(a.unreachableNodes, l.node), 0, nil
		s.sendOrdered(a, nil)
	}
}

// collectWrittenArguments returns a superset of the keys of the writes that were sent.
func collectWrittenArguments(attempts []*attempt) map[string]bool {
	written := make(map[string]bool)
	for _, a := range attempts {
		if a.isSent && a.request.isWrite {
			for _, argument := range listArguments(a.request.payload) {
				written[argument] = true
			}
		}
	}
	return written
}

// listArguments returns the arguments of encoded commands, without the commands' names.
func listArguments(payload []byte) (listed []string) {
	for arguments := range iterateCommands(payload) {
		for _, argument := range arguments[1:] {
			listed = append(listed, string(argument))
		}
	}
	return listed
}

// iterateCommands yields the arguments of each command that the proxy has encoded. They are valid for one iteration.
func iterateCommands(payload []byte) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		var parser protocol.Parser
		for unparsed := payload; len(unparsed) > 0; {
			size, _ := parser.ParseCommand(unparsed) // The proxy has parsed these commands before.
			if size == 0 || !yield(parser.Arguments) {
				return
			}
			unparsed = unparsed[size:]
		}
	}
}
