// Package resp serves the Redis protocol, versions 2 and 3.
package resp

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// Backend executes requests. Its methods are safe for concurrent use.
type Backend interface {
	// ReadLocal fills records[i] with the record of keys[i], linearizably and atomically, if that needs no waiting.
	// The keys belong to slot. Values are appended to *buffer or alias immutable memory. An expired record does not exist,
	// but keeps its ExpiresAt.
	ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed bool)
	// ReadCached is ReadLocal, but also declines a read that would wait for the disk, and then reports needsDisk.
	ReadCached(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed, needsDisk bool)
	// GetClockWait returns the time after which ReadLocal will probably serve keys that it has just declined. It reports
	// false if they wait for more than the clock. It does not block.
	GetClockWait(slot topology.Slot, keys [][]byte) (delay time.Duration, isBrief bool)
	// Submit executes request, which it retains, and calls done exactly once, within 4 s and its ExtraTimeout, with the encoded reply,
	// which may be an error. done must not block or call the Backend. Writes to one slot that one goroutine submits
	// take effect in that order. See command.SequencePosition for those after a refused one. isLocal reports that a read was answered inside this site.
	Submit(request *command.Request, done func(reply []byte, isLocal bool))
	// ReadElapsedTime returns a lower bound of the clock of Request.Deadline. It does not block, so done may call it.
	ReadElapsedTime() clock.Instant
	// SampleClock reads that clock exactly.
	SampleClock() clock.Sample
	// GetCluster returns the current configuration, which is immutable.
	GetCluster() *topology.Cluster
	// GetSlotMap returns the nodes of this site to which clients should send each range's commands. It does not block.
	GetSlotMap() *SlotMap
	// IsReady reports whether the node has joined the cluster and finished loading.
	IsReady() bool
}
