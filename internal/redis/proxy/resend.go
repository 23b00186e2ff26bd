package proxy

import "github.com/leasekv/leasekv/internal/redis/protocol"

// resendGuard decides which refusals a client library may resend. A library repeats a refused command after its
// successors have run, or the whole pipeline with its applied writes.
type resendGuard struct {
	// hasPipelinedWrite is permanent, because a successor may be in the network.
	hasPipelinedWrite bool
	lastRequest       request // Until its reply is sent.
	// followedSequence is the last call that precedes input which is not executed yet, and so may hold a write.
	followedSequence uint64
}

// recordInput notes that input follows the calls up to sequence.
func (g *resendGuard) recordInput(sequence uint64) {
	g.followedSequence, g.hasPipelinedWrite = sequence, g.hasPipelinedWrite || g.lastRequest.isWrite
}

// recordRequest follows the recordInput of its command.
func (g *resendGuard) recordRequest(r request) {
	isWrite := r.isWrite && hasKeys(r.slot)
	if last := g.lastRequest; last.call != nil && last.call != r.call && isWrite {
		g.hasPipelinedWrite = true
	}
	g.lastRequest = request{call: r.call, isWrite: isWrite}
}

// guardReply precedes the sending of reply.
func (g *resendGuard) guardReply(answered *call, reply []byte, isLibrary bool) []byte {
	if g.lastRequest.call == answered {
		g.lastRequest = request{}
	}
	if isLibrary && (g.hasPipelinedWrite || answered.sequence <= g.followedSequence) {
		return protocol.ForbidResend(reply)
	}
	return reply
}
