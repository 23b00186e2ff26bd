package sim

import (
	"fmt"
	"maps"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// suspendChecks ends the checks of reads and writes, because acknowledged writes may be lost.
func (s *simulation) suspendChecks() {
	s.tracef("the checks are suspended")
	s.isHistoryIgnored, s.hasLostWrites, s.isOperatorOnCall = true, true, true
}

// restartChecks continues suspended checks on new keys.
func (s *simulation) restartChecks() {
	if s.isHistoryIgnored {
		s.tracef("the checks restart")
		s.retiredSlots, s.isHistoryIgnored = append(s.retiredSlots, s.slots...), false
		s.createSlots(1000 * len(s.retiredSlots))
	}
}

// checkConvergence requires that all copies of each range become equal after a loss of writes. It then starts
// the clients and the checks again, on new keys.
func (s *simulation) checkConvergence() {
	s.tracef("the convergence phase starts")
	s.waitUntilServing()
	s.checkWrites()
	s.waitUntil("not-converged", s.getConvergenceTimeout(), s.findDifferentCopies)
	for _, target := range s.slots {
		for len(target.inFlight) > 0 {
			s.runFor(s.leasePeriod / 10)
		}
		var sum int64
		for _, op := range target.operations {
			if op.outcome == succeeded && op.hasKind(incrementStep) {
				sum += op.getLastCommand().Increment
			}
		}
		if s.readStoredCounter(target) < sum {
			s.result.Counts["slot with lost writes"]++
		}
	}
	s.restartChecks()
	s.areClientsStopped = false
	s.startClients()
	s.runFor(s.leasePeriod)
}

func (s *simulation) readStoredCounter(target *slot) int64 {
	rangeID := target.rangeID
	record, _, err := s.getNode(s.cluster.GetVoters(rangeID)[0]).disk.store.Get(rangeID, target.keys[counterKey].name, nil)
	s.requireNoError(err)
	return s.parseValue(record)
}

func (s *simulation) findDifferentCopies() string {
	for rangeID := range topology.RangeID(s.cluster.CountAllRanges()) {
		var expected map[string]string
		for _, site := range s.cluster.Sites {
			for _, id := range s.cluster.GetHolders(site.Name, rangeID) {
				if s.getNode(id).isRetired {
					continue
				}
				actual := s.listStoredKeys(s.getNode(id).disk.store, rangeID)
				if expected != nil && !maps.Equal(actual, expected) {
					return fmt.Sprintf("node %d has %v in range %d, expected %v", id, actual, rangeID, expected)
				}
				expected = actual
			}
		}
	}
	return ""
}

// listStoredKeys maps each existing key to its value, encoding and version.
func (s *simulation) listStoredKeys(store storage.Store, rangeID topology.RangeID) map[string]string {
	cursor, err := store.OpenCursor(rangeID, 0)
	s.requireNoError(err)
	defer cursor.Close()
	keys := map[string]string{}
	for {
		write, isValid, err := cursor.Next()
		if s.requireNoError(err); !isValid {
			return keys
		}
		if write.Exists {
			keys[string(write.Key)] = fmt.Sprintf("%q with encoding %d at index %d", write.Value, write.Encoding, write.Version)
		}
	}
}
