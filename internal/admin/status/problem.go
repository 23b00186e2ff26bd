package status

// ProblemKind identifies a condition. It is a label of the metric leasekv_problem, and a heading of docs/runbook.md.
type ProblemKind string

// The conditions of connections.
const (
	PeerRefused        ProblemKind = "peer_refused"
	DuplicateNode      ProblemKind = "duplicate_node"
	HalfOpenConnection ProblemKind = "half_open_connection"
	UDPBlocked         ProblemKind = "udp_blocked"
	TCPBlocked         ProblemKind = "tcp_blocked"
	MTUBlackHole       ProblemKind = "mtu_black_hole"
	LookupFailed       ProblemKind = "lookup_failed"
)

// Problem is a condition that one node observes.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// Peer is the other node that the condition concerns, if any.
	Peer   string `json:"peer,omitempty"`
	Detail string `json:"detail"`
}
