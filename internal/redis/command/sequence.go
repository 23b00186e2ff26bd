package command

import "github.com/leasekv/leasekv/internal/redis/protocol"

// SequencePosition identifies a write within a sequence: the writes of one connection and slot that the server submits again if
// they are refused. A node that refuses one also refuses those with a higher Index, because they would otherwise overtake it.
// The zero value belongs to no sequence.
type SequencePosition struct {
	// ID is random. Two sequences with the same ID would only cause refusals.
	ID    uint64
	Index uint64
}

// IsResubmittable reports whether reply refuses a write that may succeed if it is submitted again.
func IsResubmittable(reply []byte) bool {
	return protocol.ClassifyReply(reply) == protocol.Overloaded && string(reply) != protocol.ReplyLateRenewal
}

// IsSequenceInterruptedBy reports whether the server may submit the request again after reply, whole or in parts.
// OOM does not count: the rest of a large load would then get one reply for each write latency.
func (r *Request) IsSequenceInterruptedBy(reply []byte) bool {
	return r.Position.ID != 0 && (IsResubmittable(reply) || len(r.operations) > 1 && protocol.ClassifyReply(reply) == protocol.Rejected)
}
