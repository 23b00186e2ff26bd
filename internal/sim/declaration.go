package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"leasekv/internal/storage"
	"leasekv/internal/storage/memory"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

// injectDeclaration cuts the power of some nodes, keeps target down, and then declares the other disks intact.
func (s *simulation) injectDeclaration(target *node, downtime time.Duration) {
	if !s.drawChance(0.3) && !s.hasFalseDeclarations {
		return
	}
	affected := s.drawNodeSet(target)
	// A declared disk must not predate an earlier epoch, whose number would then be used twice.
	var restored []*memory.Store
	if s.reviewRecoveries(); s.hasFalseDeclarations && len(s.selectNodes(mayBeRecovering)) == 0 {
		restored = s.loseAcknowledgedWrites(target, affected)
	}
	s.cutPower(target, 2*s.leasePeriod+downtime)
	for _, n := range s.selectNodes(func(n *node) bool { return affected[n] && n != target }) {
		s.cutPower(n, s.drawDuration(0, s.leasePeriod/4))
	}
	s.schedule(s.drawDuration(s.leasePeriod/4, s.leasePeriod), func() {
		for _, n := range s.selectNodes(func(n *node) bool { return !n.hasLostData || slices.Contains(restored, n.disk.store) }) {
			s.declareIntact(n)
		}
	})
}

// mayBeRecovering also counts a new voter, which recovers without any fault.
func mayBeRecovering(n *node) bool {
	if n.isRecovering || n.process == nil {
		return n.isRecovering
	}
	status := n.process.engine.GetStatus()
	return status.RecoveringRangeCount+status.MovingRangeCount > 0
}

// hasDifferentEpochs reports whether two voters of a range are in different epochs. Every voter must be running.
func (s *simulation) hasDifferentEpochs() bool {
	for rangeID := range s.rangeCount {
		epochs := map[uint64]bool{}
		for _, id := range s.cluster.GetVoters(topology.RangeID(rangeID)) {
			pointer := reflect.ValueOf(s.getNode(id).process.engine).Elem().FieldByName("replicas").Index(rangeID)
			replica := reflect.NewAt(pointer.Type(), pointer.Addr().UnsafePointer()).MethodByName("Load").Call(nil)[0]
			epochs[replica.Elem().FieldByName("epoch").Uint()] = true
		}
		if len(epochs) > 1 {
			return true
		}
	}
	return false
}

func (s *simulation) declareIntact(n *node) {
	if p := n.process; p != nil {
		p.callEngine(localSource, func() {
			rangeCount := p.engine.DeclareIntact()
			s.tracef("node %d declares %d ranges intact", n.id, rangeCount)
			s.result.Counts["declared range"] += rangeCount
			s.isEpochPending = s.isEpochPending || rangeCount > 0
		})
	}
}

// loseAcknowledgedWrites lets a bare majority of the voters commit for a while, and then rolls back the disks of
// all of them but survivor. It adds every voter site to affected, and returns the stores of the backups.
func (s *simulation) loseAcknowledgedWrites(survivor *node, affected map[*node]bool) (restored []*memory.Store) {
	sites := slices.DeleteFunc(slices.Clone(s.cluster.VoterIntervals[0].Sites), func(site string) bool { return site == survivor.site })
	s.random.Shuffle(len(sites), func(first, second int) { sites[first], sites[second] = sites[second], sites[first] })
	lostSites, laggingSites := sites[:len(sites)/2], sites[len(sites)/2:]
	lost := s.selectNodes(func(n *node) bool { return slices.Contains(lostSites, n.site) })
	var backups []disk
	for _, n := range lost {
		backup := n.disk.cloneDisk()
		backups, restored = append(backups, backup), append(restored, backup.store)
	}
	duration := s.drawDuration(s.leasePeriod/4, 2*s.leasePeriod)
	s.addLinkFault(duration, linkFault{lossChance: 1, isAffected: func(_, to *node, _ transport.Channel) bool {
		return slices.Contains(laggingSites, to.site)
	}})
	s.runFor(duration)
	for index, n := range lost {
		s.replaceDisk(n, backups[index], s.drawDuration(0, s.leasePeriod/4))
	}
	for _, n := range s.nodes {
		affected[n] = affected[n] || slices.Contains(sites, n.site)
	}
	return restored
}

// checkConvergence requires that all copies of each range become equal after false declarations. It then starts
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
				sum += op.getLastCommand().increment
			}
		}
		if s.readStoredCounter(target) < sum {
			s.result.Counts["slot with lost writes"]++
		}
	}
	s.createSlots(1000)
	s.isHistoryIgnored, s.areClientsStopped = false, false
	s.startClients()
	s.runFor(s.leasePeriod)
}

func (s *simulation) readStoredCounter(target *slot) int64 {
	rangeID := target.id.GetRange(s.rangeCount)
	record, _, err := s.getNode(s.cluster.GetVoters(rangeID)[0]).disk.store.Get(rangeID, target.keys[counterKey].name, nil)
	s.requireNoError(err)
	return s.parseValue(record)
}

func (s *simulation) findDifferentCopies() string {
	for rangeID := range topology.RangeID(s.rangeCount) {
		var expected map[string]string
		for _, site := range s.cluster.Sites {
			for _, id := range s.cluster.GetHolders(site.Name, rangeID) {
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

// listStoredKeys maps each existing key to its value and version.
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
			keys[string(write.Key)] = fmt.Sprintf("%s at index %d", write.Value, write.Version)
		}
	}
}
