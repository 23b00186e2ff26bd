// Package command parses the data commands of the Redis protocol, and evaluates them deterministically.
package command

import "leasekv/internal/topology"

// Request is a command, or a transaction, on keys of one slot. It is immutable once submitted.
type Request struct {
	Slot topology.Slot
	// Keys lists the keys that the request reads or writes.
	Keys [][]byte
	// IsReadOnly is set if the request can be answered from a local read.
	IsReadOnly bool
	// IsBlind is set if the outcome does not depend on the current records, so Evaluate accepts zero records.
	IsBlind bool
}
