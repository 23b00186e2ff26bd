package status

// WaitTimes are sums over the node's commands. Divided by a count of commands, they say where the mean one waited.
type WaitTimes struct {
	// A read's whole wait counts for the last thing that it waited for.
	ReadClockWaitUs uint64 `json:"read_clock_wait_us"` // For the clock to pass the visible_at of a write.
	ReadWriteWaitUs uint64 `json:"read_write_wait_us"` // For a write of its key to arrive, or to be released.
	ReadPeerWaitUs  uint64 `json:"read_peer_wait_us"`  // For a lease, or for another node's answer.
	ReadQueueWaitUs uint64 `json:"read_queue_wait_us"` // For the engine or the store.

	// CommittedProposalCount counts the proposals of this node that have the four consecutive phases below.
	CommittedProposalCount uint64 `json:"committed_proposal_count"`
	WriteQueueWaitUs       uint64 `json:"write_queue_wait_us"`   // Until it was sent to the leader.
	WriteCommitWaitUs      uint64 `json:"write_commit_wait_us"`  // Until this node had the committed entry.
	WriteClockWaitUs       uint64 `json:"write_clock_wait_us"`   // Until its visible_at.
	WriteReleaseWaitUs     uint64 `json:"write_release_wait_us"` // Until every holder knew of it, and it was answered.
}
