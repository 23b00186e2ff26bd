package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// setExpiringKey returns the deadline that it gives to key 0.
func (s *simulation) setExpiringKey() time.Duration {
	s.runTemplate(4, "SET key id PX long-milliseconds")
	s.runFor(s.leasePeriod / 10)
	writes := s.slots[0].keys[0].listWrites()
	return getDeadline(writes[len(writes)-1])
}

// runUntilSealed returns when node 1 has a seal in its Raft log, which is not committed yet.
func (s *simulation) runUntilSealed() {
	s.runUntil(func() bool {
		return slices.ContainsFunc(s.getStoredLog(1).Entries, func(logged storage.LogEntry) bool {
			return len(logged.Data) > 0 && rangelog.EntryKind(logged.Data[0]) == rangelog.SealEntry
		})
	})
}

func (s *simulation) startTemplate(id topology.NodeID, template string) *operation {
	return s.startCommand(s.getNode(id).process, s.slots[0], step{kind: findStepKind(template)})
}

// requireFastReads reads key 0 at node 5 until end, and fails if a read takes longer than maxLatency.
func (s *simulation) requireFastReads(end, maxLatency time.Duration) {
	for ; s.now < end; s.runFor(time.Millisecond) {
		if op := s.runTemplate(5, "GET key"); op.returnedAt-op.calledAt > maxLatency {
			s.failf("slow-read", "%v takes over %v", op, maxLatency)
		}
	}
}

// requireReply waits for the reply of op.
func (s *simulation) requireReply(op *operation, expected string) {
	if s.runUntil(func() bool { return op.outcome != pending }); op.reply != expected {
		s.failf("wrong-reply", "%v, expected %q", op, expected)
	}
}

func usePostponedWrites(chosen *settings) {
	useScheduledWrites(chosen)
}

// expiryScenarios have three voters, the origin 4 and the reader 5 (rule R10).
var expiryScenarios = []scenario{
	{"sealed-key-expires-locally", 3, 2, usePostponedWrites, func(s *simulation) {
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now - 20*time.Millisecond)
		s.requireFastReads(deadline+100*time.Millisecond, s.minLatency/2)
	}},
	{"sealed-key-without-clock-sources", 3, 2, usePostponedWrites, func(s *simulation) {
		for _, n := range s.nodes {
			n.unboundedUntil = never
		}
		s.runFor(2 * s.leasePeriod)
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now)
		// A node without a source waits for any pending write of a key, so the leader's scan must not delete it yet.
		s.getNode(1).diskStalledUntil[replica.ReadQueue] = deadline + s.leasePeriod/10
		s.runFor(2 * s.maxLatency) // The voters' time is a round trip wide.
		s.requireFastReads(s.now+5*time.Millisecond, time.Millisecond)
	}},
	{"write-behind-uncommitted-seal", 3, 2, usePostponedWrites, func(s *simulation) {
		s.setExpiringKey()
		s.runUntilSealed()
		s.requireReply(s.startTemplate(1, "PERSIST key"), formatInteger(0))
	}},
	{"write-just-before-sealed-deadline", 3, 2, usePostponedWrites, func(s *simulation) {
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now - 40*time.Millisecond)
		write := s.startTemplate(1, "PERSIST key")
		s.runFor(60 * time.Millisecond)
		s.runTemplate(5, "GET key")
		s.runUntil(func() bool { return write.outcome != pending })
	}},
	{"postponed-write-precedes-seal", 3, 3, usePostponedWrites, func(s *simulation) {
		// Node 5 has the committed seal, and skips the write that removes the deadline.
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now - 420*time.Millisecond)
		write := s.startTemplate(1, "PERSIST key")
		s.stallMessages(500*time.Millisecond, nodeIDs{6}, allNodes, transport.LeaseChannel)
		s.runFor(deadline - s.now + 20*time.Millisecond)
		if write.outcome != pending {
			s.failf("precondition", "the write was not postponed")
		}
		s.runTemplate(5, "GET key")
		s.requireReply(write, formatInteger(1))
	}},
	{"read-waits-for-late-seal", 3, 2, usePostponedWrites, func(s *simulation) {
		deadline := s.setExpiringKey()
		s.runUntilSealed()
		s.stallMessages(deadline-s.now+30*time.Millisecond, allNodes, nodeIDs{5}, transport.FeedChannel)
		s.dropMessages(nodeIDs{5}, allNodes, transport.RequestChannel)
		s.runFor(deadline - s.now + 20*time.Millisecond)
		s.requireFastReads(s.now+1, 2*s.maxLatency)
	}},
	{"new-leader-seals-the-past", 3, 2, usePostponedWrites, func(s *simulation) {
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now - time.Second)
		s.crashNode(s.getNode(1))
		s.runFor(deadline - s.now + time.Second)
		states, err := s.getNode(5).disk.store.LoadRanges()
		s.requireNoError(err)
		stored, err := rangelog.DecodeMetadata(states[0].Metadata)
		if s.requireNoError(err); len(stored.Membership.Seals) != 1 {
			s.failf("lost-seal", "node 5 has stored the seals %v, expected one", stored.Membership.Seals)
		}
	}},
	{"watch-of-sealed-key", 3, 2, usePostponedWrites, func(s *simulation) {
		s.areClientsStopped = true
		s.runFor(s.setExpiringKey() - s.now + 20*time.Millisecond)
		if s.runWatchedTransaction(s.getNode(5).process, func() { s.runFor(2 * time.Second) }) {
			s.failf("wrong-reply", "the deletion of a key that expired before WATCH aborts the transaction")
		}
	}},
	{"unscheduled-key-ignores-seal", 3, 2, useUnscheduledKeys, func(s *simulation) {
		s.runFor(s.setExpiringKey() - s.now + 20*time.Millisecond)
		if op := s.startTemplate(5, "GET key"); op.outcome != pending {
			s.failf("clock-dependent-read", "%v is answered by the clock", op)
		}
	}},
	{"write-of-sealed-unscheduled-key", 3, 2, useUnscheduledKeys, func(s *simulation) {
		// A read that skipped the write until the deadline would be stale if its clock were slow.
		deadline := s.setExpiringKey()
		s.runUntilSealed()
		write := s.startTemplate(1, "SET key id GET")
		s.runFor(deadline - s.now - 10*time.Millisecond)
		if read := s.startTemplate(5, "GET key"); read.outcome != pending {
			s.failf("clock-dependent-read", "%v is answered by the clock", read)
		}
		if s.requireReply(write, nullReply); s.now < deadline {
			s.failf("early-expiry", "%v is visible before the deadline %v", write, deadline)
		}
	}},
	{"postponed-write-keeps-its-ttl", 3, 3, usePostponedWrites, func(s *simulation) {
		s.requireFullTimeToLive(500 * time.Millisecond)
	}},
	{"key-expires-locally-beside-id-keys", 3, 2, usePostponedWrites, func(s *simulation) { s.requireLocalExpiryBeside("once1:") }},
	{"key-expires-locally-beside-shared-deadline", 3, 2, usePostponedWrites, func(s *simulation) { s.requireLocalExpiryBeside("1") }},
	{"scan-uses-only-stored-seals", 3, 2, usePostponedWrites, func(s *simulation) {
		// The store may lack a renewal that precedes a seal which it lacks.
		deadline, reader := s.setExpiringKey(), s.getNode(5)
		barrier := reader.process.engine.CreateStoreBarrier(0)
		s.runUntilSealed()
		reader.diskStalledUntil[replica.StateQueue] = deadline + 50*time.Millisecond
		if s.runFor(deadline - s.now + 10*time.Millisecond); barrier.GetPassedSeal().Index != 0 {
			s.failf("early-expiry", "a scan applies the unstored seal %+v to the store", barrier.GetPassedSeal())
		}
		s.runUntil(func() bool { return barrier.GetPassedSeal().Index != 0 })
	}},
}

// requireFullTimeToLive delays the acknowledgements of node 6 by releaseDelay.
func (s *simulation) requireFullTimeToLive(releaseDelay time.Duration) {
	s.runTemplate(1, "DEL key")
	write := s.startTemplate(1, "SET key id EX seconds")
	s.stallMessages(releaseDelay, nodeIDs{6}, allNodes, transport.LeaseChannel)
	s.requireTimeToLiveFromLastMiss(write)
}

// requireTimeToLiveFromLastMiss reads at node 5 until it finds the key of write.
func (s *simulation) requireTimeToLiveFromLastMiss(write *operation) {
	var missedAt time.Duration
	for read := s.runTemplate(5, "GET key"); read.reply == nullReply; read = s.runTemplate(5, "GET key") {
		missedAt = read.calledAt
		s.runFor(5 * time.Millisecond)
	}
	s.runFor(s.leasePeriod / 10)
	writes := s.slots[0].keys[0].listWrites()
	if lifetime := getDeadline(writes[len(writes)-1]) - missedAt; lifetime < time.Second {
		s.failf("early-expiry", "%v expires %v after a read that missed it", write, lifetime)
	}
}

// requireLocalExpiryBeside lets a token expire in the same second as 150 keys with otherValue, and before them.
func (s *simulation) requireLocalExpiryBeside(otherValue string) {
	p, deadline := s.getNode(5).process, (s.now+5*time.Second).Truncate(time.Second)+100*time.Millisecond
	buildSet := func(key, value string, expiresAt time.Duration) [][]byte {
		return bytes.Fields(fmt.Appendf(nil, "SET %s %s PXAT %d", key, value, (time.Duration(wallEpoch) + expiresAt).Milliseconds()))
	}
	var commands [][][]byte
	for index := range 150 {
		commands = append(commands, buildSet(fmt.Sprint("{card}", index), otherValue, deadline+800*time.Millisecond))
	}
	request, err := command.ParseTransaction(2, nil, append(commands, buildSet("{card}token", "1", deadline)))
	s.requireNoError(err)
	p.callEngine(localSource, func() { p.engine.Submit(request, func([]byte, bool) {}) })
	s.runFor(deadline - s.now + 10*time.Millisecond)
	records := make([]storage.Record, 1)
	if _, isLocal := p.engine.ReadLocal(request.Slot, [][]byte{[]byte("{card}token")}, records, new([]byte)); !isLocal || records[0].Exists || records[0].ExpiresAt == 0 {
		s.failf("slow-read", "the token is %+v, expected a local read of an expired record", records[0])
	}
}

func useUnscheduledKeys(chosen *settings) {
	usePostponedWrites(chosen)
	chosen.visibility.IsUnscheduledKey = func([]byte) bool { return true }
}

// TestMassExpiry gives the keys of many ranges one deadline, which is not on the visibility grid.
func TestMassExpiry(t *testing.T) {
	const slotCount, keysPerSlot = 128, 50
	chosen := getScenarioSettings(3, 2)
	usePostponedWrites(&chosen)
	chosen.rangeCount = 16
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		reader, deadline := s.getNode(5), (s.now+6*time.Second).Truncate(time.Second)+777*time.Millisecond
		var keys [][]byte
		for tag := range slotCount {
			var commands [][][]byte
			for number := range keysPerSlot {
				keys = append(keys, fmt.Appendf(nil, "{limit%d}%d", tag, number))
				expiresAt := strconv.AppendInt(nil, (time.Duration(wallEpoch) + deadline).Milliseconds(), 10)
				commands = append(commands, [][]byte{[]byte("SET"), keys[len(keys)-1], []byte("1"), []byte("PXAT"), expiresAt})
			}
			request, err := command.ParseTransaction(2, nil, commands)
			s.requireNoError(err)
			reader.process.callEngine(localSource, func() { reader.process.engine.Submit(request, func([]byte, bool) {}) })
		}
		requireLocalReads := func(shouldExist bool) {
			for _, key := range keys {
				records := make([]storage.Record, 1)
				_, isLocal := reader.process.engine.ReadLocal(topology.HashSlot(key), [][]byte{key}, records, new([]byte))
				require.True(t, isLocal && records[0].Exists == shouldExist, "%s is %+v at %v after the deadline", key, records[0], s.now-deadline)
			}
		}
		s.runFor(deadline - s.now - time.Second)
		entryCount := reader.process.engine.GetStatus().AppliedEntryCount
		s.runFor(time.Second - 10*time.Millisecond)
		requireLocalReads(true)
		s.runFor(20 * time.Millisecond)
		requireLocalReads(false)
		s.runFor(3 * time.Second)
		for rangeID := range topology.RangeID(s.rangeCount) {
			require.Zero(t, reader.disk.store.CountKeys(rangeID))
		}
		require.Less(t, int(reader.process.engine.GetStatus().AppliedEntryCount-entryCount), 5*s.rangeCount)
	})
	require.Nil(t, result.Violation)
}
