package sim

import (
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/storage"
)

// appliedWrite is one version of a key, as the first store that applied it had it.
type appliedWrite struct {
	version   uint64
	exists    bool
	value     int64
	expiresAt int64
	appliedAt time.Duration
}

// keyHistory is what the stores and the local reads of all nodes have shown of one key.
type keyHistory struct {
	name   []byte
	names  [][]byte // Only name.
	writes map[uint64]appliedWrite
	// existingVersion and absentVersion are the highest log indexes at which the key was shown to exist and not to.
	existingVersion, absentVersion uint64
	latestValue                    int64
}

func (s *simulation) parseValue(record storage.Record) int64 {
	if !record.Exists {
		return 0
	}
	value, err := strconv.ParseInt(string(record.Value), 10, 64)
	s.requireNoError(err)
	return value
}

// recordAppliedWrite checks that all stores agree on the write. A stored write is visible, so no read may miss it.
func (s *simulation) recordAppliedWrite(p *process, write storage.Write) {
	key := s.keysByName[string(write.Key)]
	if key == nil || s.isHistoryIgnored {
		return
	}
	value := s.parseValue(write.Record)
	if known, isKnown := key.writes[write.Version]; !isKnown {
		s.tracef("node %d stores %s = %d at index %d", p.node.id, key.name, value, write.Version)
		key.writes[write.Version] = appliedWrite{write.Version, write.Exists, value, write.ExpiresAt, s.now}
		s.recordShownVersion(p, key, write.Record)
	} else if known.value != value {
		s.failf("divergence", "node %d stores %s = %d at index %d, expected %d", p.node.id, key.name, value, write.Version, known.value)
	}
}

// recordShownVersion probes every node when p is the first to show a change of the key.
func (s *simulation) recordShownVersion(p *process, key *keyHistory, record storage.Record) {
	isChanged := record.Version > key.existingVersion && (record.Exists || key.absentVersion < key.existingVersion)
	if !record.Exists && (key.existingVersion != 0 || !s.hasLostWrites) { // A lost history has other indexes.
		key.absentVersion = max(key.absentVersion, record.Version)
	} else if isChanged {
		key.existingVersion = record.Version
	}
	if isChanged {
		key.latestValue = s.parseValue(record)
		s.tracef("node %d shows %s = %d at index %d", p.node.id, key.name, key.latestValue, record.Version)
		for _, other := range s.listProcesses() {
			s.probeReads(other)
		}
	}
}

// probeReads reads every key at p, paused or not. That finds a stale read that is possible for an instant only,
// which a client would rarely hit.
func (s *simulation) probeReads(p *process) {
	if s.isHistoryIgnored || p.isProbeDisabled {
		return
	}
	canPreempt := s.canPreempt
	s.canPreempt = false
	for _, target := range s.slots {
		for keyIndex := range target.keys {
			s.probeKey(p, target, keyIndex)
		}
	}
	s.canPreempt = canPreempt
}

// probeKey reports whether p reads the key locally, and fails if the result is older than one already shown.
func (s *simulation) probeKey(p *process, target *slot, keyIndex int) (isLocal bool) {
	key := &target.keys[keyIndex]
	s.probeBuffer = s.probeBuffer[:0]
	now, isLocal := p.engine.ReadLocal(target.id, key.names, s.probeRecords[:], &s.probeBuffer)
	if keyIndex == 0 {
		s.checkExpiryTime(p, target, now)
		// A local read widens the quorum estimate, and so can miss a dispute that the engine sees.
		s.checkExpiryTime(p, target, p.engine.GetEngine(p.engine.routingCluster.LocateHashedKeys(target.id, key.names)).ReadWallTime())
	}
	if !isLocal || s.isHistoryIgnored {
		return isLocal
	}
	record := s.probeRecords[0]
	if record.Version < key.existingVersion || record.Exists && record.Version <= key.absentVersion ||
		!record.Exists && record.Version == key.existingVersion {
		s.failf("stale-read", "node %d reads %s = %d at index %d, after it was shown to exist at index %d and to be absent at index %d",
			p.node.id, key.name, s.parseValue(record), record.Version, key.existingVersion, key.absentVersion)
	}
	if !record.Exists && record.ExpiresAt != 0 {
		s.result.Counts["local read of an expired key"]++
	}
	s.recordShownVersion(p, key, record)
	return true
}

// canReadLocally probes the counter. A read of a key past its deadline is an entry (rule R5), and a leader without
// a correct clock never deletes that key, so an unused key of the slot then stands in for it.
func (s *simulation) canReadLocally(p *process, target *slot) bool {
	counter := &target.keys[counterKey]
	record, _, err := p.node.disk.store.Get(target.rangeID, counter.name, nil)
	if s.requireNoError(err); record.ExpiresAt == 0 || !s.hasWrongClocks && !s.hasWrongSources {
		return s.probeKey(p, target, counterKey)
	}
	_, isLocal := p.engine.ReadLocal(target.id, [][]byte{[]byte(string(counter.name) + "-unused")}, s.probeRecords[:], new([]byte))
	return isLocal
}
