package server

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// Leases has the methods of replica.EngineSet that prove a cut complete, and decode its values. They are safe for concurrent use.
type Leases interface {
	CreateStoreBarrier(topology.RangeID) replica.StoreBarrier
	// ReadWallTime has one result for all ranges of a keyspace.
	ReadWallTime(topology.RangeID) clock.Interval
	DecompressRecord(_ topology.RangeID, _ *storage.Record, buffer []byte) ([]byte, error)
}

// Proof shows that a range is complete up to a time, at no cost to other nodes. A holder with a lease knows of every entry
// that any node has shown (rule R3), so an entry beyond the barrier becomes visible after the barrier's creation.
type Proof struct {
	replica.StoreBarrier
	// completeTime is a result of readCompleteTime from before the barrier's creation.
	completeTime changestream.Time
}

// CreateProof returns a proof for the present, which holds once its barrier is stored.
func CreateProof(leases Leases, rangeID topology.RangeID) Proof {
	completeTime := readCompleteTime(leases, rangeID)
	return Proof{leases.CreateStoreBarrier(rangeID), completeTime}
}

// readCompleteTime returns the last millisecond that has certainly ended.
func readCompleteTime(leases Leases, rangeID topology.RangeID) changestream.Time {
	return convertTime(leases.ReadWallTime(rangeID).Earliest) - 1
}

// readLatestTime returns a millisecond that is not before the present, or zero without an upper bound.
func readLatestTime(leases Leases, rangeID topology.RangeID) changestream.Time {
	if now := leases.ReadWallTime(rangeID); now.IsBounded() {
		return convertTime(now.Latest)
	}
	return 0
}

func convertTime(nanoseconds int64) changestream.Time {
	return changestream.Time(nanoseconds / int64(time.Millisecond))
}
