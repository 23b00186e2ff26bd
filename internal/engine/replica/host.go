package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/callqueue"
)

// Queue selects where a Host runs work that may block.
type Queue uint8

const (
	// LogQueue appends to the Raft log. It is serial.
	LogQueue Queue = iota
	// StateQueue changes the store. It is serial.
	StateQueue
	// SyncQueue makes the store durable. It is serial.
	SyncQueue
	// ScanQueue reads whole ranges. It is serial.
	ScanQueue
	// ReadQueue reads single keys, with any concurrency.
	ReadQueue
	// LargeReadQueue reads the keys of commands that have several large values. It is serial.
	LargeReadQueue
	// RepairQueue reads the keys of commands that wait for another node's copy of a damaged record. It is serial.
	RepairQueue
	// CompressionQueue compresses values. Its concurrency leaves processors to the reads.
	CompressionQueue
	// QueueCount is the number of queues.
	QueueCount
)

// GetPriority returns the priority of the queue's completions. Reads are clients' work. A compression's completion is short,
// and its few workers must not wait for it.
func (q Queue) GetPriority() callqueue.Priority {
	if q == ReadQueue || q == LargeReadQueue || q == RepairQueue {
		return callqueue.ClientPriority
	}
	return callqueue.LeasePriority
}

// Host runs the engine's blocking work.
type Host interface {
	// Run calls work outside the engine, and then done as a call into the engine. It returns at once.
	Run(queue Queue, work, done func())
	// SaveCluster is told of each newer configuration that the engine adopts.
	SaveCluster(cluster *topology.Cluster)
	// SaveSettings is told of each newer version of the cluster-wide settings, before the engine uses it.
	SaveSettings(next *settings.Settings)
	// GetCPUTime returns the CPU time that the process has used.
	GetCPUTime() time.Duration
	// Fail reports an error after which the node must stop. It is safe for concurrent use.
	Fail(err error)
}
