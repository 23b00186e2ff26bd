package status

// Clients describes the client ports.
type Clients struct {
	ClientConnections    int `json:"client_connections"`
	MaxClientConnections int `json:"max_client_connections"`
	// WaitingClientConnections counts the connections that have an unanswered command or an unsent reply.
	WaitingClientConnections int    `json:"waiting_client_connections"`
	ClientMemoryBytes        int64  `json:"client_memory_bytes"`
	AcceptedConnectionCount  uint64 `json:"accepted_connection_count"`
	RejectedConnectionCount  uint64 `json:"rejected_connection_count"` // At the connection limit.
	LoginCount               uint64 `json:"login_count"`
	FailedLoginCount         uint64 `json:"failed_login_count"`
	ClientCommandCount       uint64 `json:"client_command_count"`
	DeniedCommandCount       uint64 `json:"denied_command_count"` // Answered with NOAUTH or NOPERM.
}
