package proxy

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// maxSerialWriteCount bounds the write latencies for which a request in bulk mode waits behind others of its slot.
const maxSerialWriteCount = 4

// bulkQueues models the slots' queues at the nodes. In bulk mode, a request that repeats a key waits there while its
// deadline runs. One write takes up to command.MaxKeyCount keys of plain commands from a queue, but only one transaction, script or ONCE.
type bulkQueues struct {
	// keyCounts has the number of unanswered uses of each key hash, and costs the sum of bulkEntry.cost in each slot.
	keyCounts counterMap[uint64]
	costs     counterMap[routing.Slot]
	// lastSlot is that of the last request that has repeated a key.
	lastSlot routing.Slot
}

// bulkEntry is the part of one request in bulkQueues.
type bulkEntry struct {
	keyHashes []uint64
	// cost is command.MaxKeyCount for a whole write latency.
	cost int
}

func (q *bulkQueues) hasCapacity() bool {
	return q.costs[q.lastSlot] < maxSerialWriteCount*command.MaxKeyCount
}

// addRequest takes a request whose slot has unanswered ordered requests. Omitting the others saves most loads the parsing.
func (q *bulkQueues) addRequest(r request) (entry bulkEntry) {
	isCombinable := r.skippedCount == 0
	for arguments := range iterateCommands(r.payload) {
		for len(arguments) > 0 {
			spec, _ := command.Resolve(arguments) // The proxy has resolved these commands before.
			for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
				entry.keyHashes = append(entry.keyHashes, xxh3.Hash(arguments[index]))
			}
			arguments = spec.GetNestedCommand(arguments)
			isCombinable = isCombinable && arguments == nil && spec.Flags&command.FlagScript == 0
		}
	}
	if slices.ContainsFunc(entry.keyHashes, func(hash uint64) bool { return q.keyCounts[hash] > 0 }) {
		if q.lastSlot, entry.cost = r.slot, command.MaxKeyCount; isCombinable {
			entry.cost = min(len(entry.keyHashes), command.MaxKeyCount)
		}
	}
	q.addCounts(r.slot, entry, 1)
	return entry
}

func (q *bulkQueues) removeRequest(r request) { q.addCounts(r.slot, r.bulkEntry, -1) }

func (q *bulkQueues) addCounts(slot routing.Slot, entry bulkEntry, sign int) {
	for _, hash := range entry.keyHashes {
		q.keyCounts.addCount(hash, sign)
	}
	if entry.cost > 0 {
		q.costs.addCount(slot, sign*entry.cost)
	}
}

// counterMap has no count of zero. It is nil when it is empty, since a map never shrinks.
type counterMap[Key comparable] map[Key]int

func (m *counterMap[Key]) addCount(key Key, delta int) {
	if *m == nil {
		*m = make(counterMap[Key])
	}
	if (*m)[key] += delta; (*m)[key] == 0 {
		if delete(*m, key); len(*m) == 0 {
			*m = nil
		}
	}
}
