package proxy

import "github.com/leasekv/leasekv/internal/redis/protocol"

// resendGuard decides which refusals a client library may resend. A library repeats a refused command after its
// successors have run, or the whole pipeline with its applied writes.
type resendGuard struct {
	// hasPipelinedWrite is permanent, because a successor may be in the network.
	hasPipelinedWrite bool
	lastKeyRequest    request // Until its reply is sent.
	// followedSequence is the last call that precedes input which is not executed yet, and so may hold a write.
	followedSequence uint64
}

// recordInput notes that input follows the calls up to sequence.
func (g *resendGuard) recordInput(sequence uint64) {
	g.followedSequence, g.hasPipelinedWrite = sequence, g.hasPipelinedWrite || g.lastKeyRequest.isWrite
}

// recordKeyRequest follows the recordInput of its command.
func (g *resendGuard) recordKeyRequest(r request) {
	if last := g.lastKeyRequest; last.call != nil && last.call != r.call && r.isWrite {
		g.hasPipelinedWrite = true
	}
	g.lastKeyRequest = request{call: r.call, isWrite: r.isWrite}
}

// guardReply precedes the sending of reply.
func (g *resendGuard) guardReply(answered *call, reply []byte, isLibrary bool) []byte {
	if g.lastKeyRequest.call == answered {
		g.lastKeyRequest = request{}
	}
	if isLibrary && (g.hasPipelinedWrite || answered.sequence <= g.followedSequence) {
		return protocol.ForbidResend(reply)
	}
	return reply
}
