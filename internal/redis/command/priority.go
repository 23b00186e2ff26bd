package command

// Priority decides which writes wait, or are refused, when the cluster cannot take all. The two highest share the ordinary
// class, and the others the bulk class. A write may overtake those of lower priorities,
// so the priority of a connection must not rise while it has a write to the same slot in progress.
// The values are part of the wire format.
type Priority uint8

const (
	// PipelinedPriority is for a write whose connection has other requests in progress.
	PipelinedPriority Priority = iota
	// UnpipelinedPriority is for a write that is alone on its connection.
	UnpipelinedPriority
	// BulkPriority is for a connection that sends without waiting for replies.
	BulkPriority
	// LowPriority is for a connection in bulk mode.
	LowPriority
	// PriorityCount is the number of priorities.
	PriorityCount
)

// PriorityOrder lists the priorities from the highest.
var PriorityOrder = [PriorityCount]Priority{UnpipelinedPriority, PipelinedPriority, BulkPriority, LowPriority}

// IsBulk reports whether the write's connection gets backpressure instead of refusals.
func (p Priority) IsBulk() bool { return p == BulkPriority || p == LowPriority }
