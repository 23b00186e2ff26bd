package transport

import "errors"

// maxReasonSize bounds a reason, which may quote the request.
const maxReasonSize = 512

// refusalCode tells a dialler why the acceptor refused it. An unknown code means the same as incompatibleCode.
type refusalCode uint64

const (
	incompatibleCode refusalCode = iota + 1
	// notMemberCode says that the configuration with the reply's rank lacks the dialler.
	notMemberCode
	// deliveringCode says that the connection that the request would replace still works.
	deliveringCode
	// duplicateCode says that another process runs at the dialler's address.
	duplicateCode
)

// refusal is an error that an acceptor sends to the dialler.
type refusal struct {
	code   refusalCode
	reason string
}

func (r refusal) Error() string { return r.reason }

// isRefusal reports whether a handshake has failed for a reason that may need an operator.
func isRefusal(err error) bool {
	specific, _ := errors.AsType[refusal](err)
	return err != nil && specific.code != deliveringCode && !errors.Is(err, errNotReady) && !isDisconnection(err)
}

// Removal is the proof that this node is not in the newest configuration.
type Removal struct {
	// PeerName is the node that has the configuration, whose rank is Rank.
	PeerName string `json:"peer"`
	Rank     uint64 `json:"rank"`
}

// newRefusal returns the reply to a request that failed with cause.
func (t *Transport) newRefusal(request handshake, cause error) handshake {
	reply, members, reason := t.newHandshake(request.Sender, request.Channel), t.membership.Load(), cause.Error()
	// The rank and the code must describe the same configuration.
	reply.rank, reply.refusal = members.rank, refusal{incompatibleCode, reason[:min(len(reason), maxReasonSize)]}
	if specific, hasCode := errors.AsType[refusal](cause); hasCode {
		reply.refusal.code = specific.code
	} else if !members.hasNode(request.Sender) {
		reply.refusal.code = notMemberCode
	}
	return reply
}

// detectRemoval calls ReportRemoval if reply is from an authenticated member of this cluster, whose configuration lacks
// this node and replaces every one of this node's that has it (rule R7). A new node's configuration has the higher rank.
func (t *Transport) detectRemoval(reply handshake, socket *stream, route *route) {
	members, self := t.membership.Load(), t.options.NodeID
	isRemoved := reply.refusal.code == notMemberCode && reply.Receiver == self &&
		(reply.rank > members.rank || reply.rank == members.rank && !members.hasNode(self))
	if isRemoved && t.options.ReportRemoval != nil && reply.ClusterID != 0 && reply.ClusterID == t.options.GetClusterID() &&
		socket.checkCertificate(t.options.TLS, route) == nil {
		t.options.ReportRemoval(Removal{PeerName: route.name, Rank: reply.rank})
	}
}
