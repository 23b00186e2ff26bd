package command

// Priority decides which writes wait, or are refused, when the cluster cannot take all. The two highest share the ordinary
// class, and the others the bulk class. A write may overtake those of lower priorities, but never one of its connection and slot.
// The values are part of the wire format.
type Priority uint8

const (
	// PipelinedPriority is for a write whose connection has other requests in progress.
	PipelinedPriority Priority = iota
	// UnpipelinedPriority is for a write that is alone on its connection, and so follows no other.
	UnpipelinedPriority
	// BulkPriority is inferred for a connection that sends batches. It changes only how soon a write runs.
	BulkPriority
	// LowPriority is for a connection in bulk mode. Only it gives up the protection of renewals.
	LowPriority
	// PriorityCount is the number of priorities.
	PriorityCount
)

// PriorityOrder lists the priorities from the highest.
var PriorityOrder = [PriorityCount]Priority{UnpipelinedPriority, PipelinedPriority, BulkPriority, LowPriority}

// IsBulk reports whether the write's connection gets backpressure instead of refusals.
func (p Priority) IsBulk() bool { return p == BulkPriority || p == LowPriority }
