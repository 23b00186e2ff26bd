// Package diskfault emulates failures of a disk.
package diskfault

import (
	"fmt"
	"slices"
)

// Fault is an emulated failure of a disk.
type Fault string

const (
	// None is a working disk.
	None Fault = ""
	// Slow delays every sync.
	Slow Fault = "slow"
	// Stalled blocks every sync until the fault changes.
	Stalled Fault = "stalled"
	// Hung is Stalled for writes too, as when the kernel has reached its limit of dirty pages.
	Hung Fault = "hung"
	// Full stores the first half of every write, and fails it with ENOSPC.
	Full Fault = "full"
	// SyncError fails one sync with EIO. As on Linux, a retry then succeeds, which proves nothing.
	SyncError Fault = "sync-error"
)

// Validate returns an error if f is none of the constants.
func (f Fault) Validate() error {
	if faults := []Fault{Slow, Stalled, Hung, Full, SyncError}; f != None && !slices.Contains(faults, f) {
		return fmt.Errorf("disk fault is %q, expected one of %q", f, faults)
	}
	return nil
}
