package sim

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

func useDocuments(chosen *settings) { chosen.hasDocuments = true }

func useDocumentsAndDigests(chosen *settings) {
	chosen.hasDocuments, chosen.digestInterval = true, 500*time.Millisecond
}

// setDocuments writes every document through a node, and runs for a round trip and more.
func (s *simulation) setDocuments(origin topology.NodeID) {
	for index := range documentCount {
		s.setDocument(s.getNode(origin).process, s.getDocument(index))
	}
	s.runFor(50 * time.Millisecond)
}

// setDocumentsUntilAdoption returns when leader has appended a dictionary. It has not sent the entry yet.
func (s *simulation) setDocumentsUntilAdoption(leader topology.NodeID) {
	p := s.getNode(leader).process
	for initialCount, index := p.engine.GetStatus().AddedDictionaryCount, 0; p.engine.GetStatus().AddedDictionaryCount == initialCount; index++ {
		if index == 3000 {
			s.failf("precondition", "node %d has added no dictionary in %d writes", leader, index)
		}
		s.setDocument(p, s.getDocument(index%documentCount))
		s.runFor(time.Millisecond)
	}
}

// checkDocuments reads every document at every running node.
func (s *simulation) checkDocuments() {
	s.waitUntilServing()
	expectedCount := s.result.Counts["document read"] + len(s.documents)*len(s.listProcesses())
	for _, p := range s.listProcesses() {
		for _, target := range s.documents {
			s.readDocument(p, target, false)
		}
	}
	if s.runFor(s.leasePeriod); s.result.Counts["document read"] < expectedCount {
		s.failf("unavailable", "%d reads of documents have succeeded, expected %d", s.result.Counts["document read"], expectedCount)
	}
}

func (s *simulation) waitForDictionaryCount(expectedCount int) {
	s.waitUntil("dictionary-count", 10*s.leasePeriod, func() string {
		for _, n := range s.nodes {
			if set, _ := s.readStoredDictionaries(n, 0); len(set) != expectedCount {
				return fmt.Sprintf("node %d stores %d dictionaries, expected %d", n.id, len(set), expectedCount)
			}
		}
		return ""
	})
}

func (s *simulation) restartAllNodes() {
	for _, n := range s.nodes {
		s.restartNode(n, time.Millisecond)
	}
	s.runFor(10 * time.Millisecond)
}

var compressionScenarios = []scenario{
	{"dictionary-in-replaced-suffix", 3, 1, useDocuments, func(s *simulation) {
		// Node 1 adds and uses a dictionary in entries that no other voter gets, and later leads again.
		s.dropMessages(nodeIDs{1}, nodeIDs{2, 3}, transport.RaftChannel)
		s.setDocumentsUntilAdoption(1)
		s.setDocuments(1)
		s.isolateNode(1)
		s.runFor(3 * s.leasePeriod)
		s.healLinks()
		s.waitUntil("precondition", s.getConvergenceTimeout(), func() string {
			return chooseValue(isLeader(s.getNode(1)) && !isLeader(s.getNode(2)) && !isLeader(s.getNode(3)), "", "node 1 does not lead")
		})
		for range 4 {
			s.setDocuments(1)
		}
		s.waitForDictionaryCount(1)
		s.restartAllNodes()
		s.checkDocuments()
	}},
	{"leader-inherits-invisible-dictionary", 3, 1, func(chosen *settings) { useLongGrants(chosen); useDocuments(chosen) }, func(s *simulation) {
		s.isolateNode(4) // No entry is released until its lease ends.
		s.setDocumentsUntilAdoption(1)
		s.setDocuments(1)
		s.getNode(1).process.engine.Drain()
		s.runUntil(func() bool { return isLeader(s.getNode(2)) || isLeader(s.getNode(3)) })
		for _, target := range s.documents {
			s.readDocument(s.getNode(2).process, target, true)
		}
		s.runFor(2 * time.Second)
		s.healLinks()
		s.restartNode(s.getNode(1), 0)
		s.runFor(time.Second)
		s.checkDocuments()
	}},
	{"dictionary-is-deleted-after-its-last-record", 3, 1, useDocumentsAndDigests, func(s *simulation) {
		s.setDocumentsUntilAdoption(1)
		s.setDocuments(1)
		lastUser := s.getDocument(documentCount)
		s.setDocument(s.getNode(1).process, lastUser)
		s.documentSchema++
		s.setDocumentsUntilAdoption(1)
		s.setDocuments(1)
		s.runFor(4 * s.leasePeriod)
		s.waitForDictionaryCount(2)
		s.deleteDocument(s.getNode(1).process, lastUser)
		s.waitForDictionaryCount(1)
		s.checkDocuments()
		for _, target := range s.documents {
			s.deleteDocument(s.getNode(1).process, target)
		}
		s.waitForDictionaryCount(0)
	}},
	{"dictionary-is-used-during-scan", 3, 1, useDocumentsAndDigests, func(s *simulation) {
		s.setDocumentsUntilAdoption(1)
		leader := s.getNode(1)
		leader.diskStalledUntil[replica.ScanQueue] = s.now + 3*s.leasePeriod
		for _, target := range s.documents {
			s.deleteDocument(leader.process, target)
		}
		// Every waiting scan finds no compressed record.
		s.runFor(2 * s.leasePeriod)
		s.setDocuments(1)
		s.runFor(2 * s.leasePeriod)
		s.checkDocuments()
	}},
	{"no-dictionary-before-upgrade", 3, 1, func(chosen *settings) { chosen.hasDocuments, chosen.startsAtVersion8 = true, true }, func(s *simulation) {
		for range 6 {
			s.setDocuments(1)
		}
		s.runFor(s.leasePeriod)
		s.waitForDictionaryCount(0)
		s.finishUpgrade(s.getNode(1))
		s.runFor(s.leasePeriod)
		s.setDocumentsUntilAdoption(1)
		s.setDocuments(1)
		s.checkDocuments()
	}},
}

// Each minority of five voters loses its disks, at each stage of the replication of a dictionary.
func TestDictionarySurvivesLossOfAnyMinority(t *testing.T) {
	t.Parallel()
	chosen := getScenarioSettings(5, 1)
	chosen.hasDocuments = true
	var seed uint64
	for first := topology.NodeID(1); first <= 5; first++ {
		for second := first; second <= 5; second++ {
			// The followers differ only by their latency, so the cases with the leader get every delay.
			for _, delay := range chooseValue(first == 1, []time.Duration{0, 4, 12}, []time.Duration{4}) {
				seed++
				result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
					s.waitUntilServing()
					s.runUntil(func() bool { return isLeader(s.getNode(1)) })
					s.setDocumentsUntilAdoption(1)
					s.startDocumentClients(time.Millisecond)
					s.runFor(delay * time.Millisecond)
					for _, id := range slices.Compact(nodeIDs{first, second}) {
						s.replaceDisk(s.getNode(id), s.leasePeriod, func() disk { return newDisk(s.cluster) })
					}
					s.runFor(50 * time.Millisecond)
					s.areClientsStopped = true
					s.runFor(2 * s.leasePeriod)
					s.checkDocuments()
				})
				require.Nil(t, result.Violation, "loss of nodes %d and %d after %d ms", first, second, delay)
			}
		}
	}
}

func TestLeadersThatTrainTogetherSettleOnOneDictionary(t *testing.T) {
	t.Parallel()
	chosen := getScenarioSettings(3, 1)
	chosen.hasDocuments, chosen.rangeCount = true, 8
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		for range 12 {
			for index := range 8 * documentCount {
				s.setDocument(s.getNode(4).process, s.getDocument(index))
			}
			s.runFor(100 * time.Millisecond)
		}
		storedIDs, currentIDs := map[compression.DictionaryID]bool{}, map[compression.DictionaryID]bool{}
		for rangeID := range topology.RangeID(chosen.rangeCount) {
			set, _ := s.readStoredDictionaries(s.getNode(4), rangeID)
			for _, member := range set {
				storedIDs[member.ID] = true
			}
			currentIDs[set.GetCurrent().ID] = true
		}
		require.Greater(t, len(storedIDs), 1, "several leaders have trained a dictionary")
		require.Len(t, currentIDs, 1)
		s.checkDocuments()
	})
	require.Nil(t, result.Violation)
}

const defaultDocumentRunCount = 5

var documentRunCount = flag.Uint64("document-run-count", defaultDocumentRunCount, "number of seeds of TestSeedsWithDocuments")

// TestSeedsWithDocuments repeats random runs, also those of forced recovery, with compressed values of changing schemas.
func TestSeedsWithDocuments(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runSeeds(t, *documentRunCount, func(seed uint64) {
		chosen, script := drawSettings(seed), (*simulation).runRandomFaults
		if isDisasterSeed(seed) {
			chosen, script = drawDisasterSettings(seed), (*simulation).runRandomDisasters
		}
		chosen.hasDocuments, chosen.hasPaddedSnapshots = true, chosen.hasPaddedSnapshots && seed%4 == 0
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			s.startDocumentClients(s.leasePeriod / 150)
			for index := range time.Duration(3) {
				s.schedule(s.faultPhase*(index+1)/4, func() { s.documentSchema++ })
			}
			script(s)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range result.Counts {
			counts[name] += count
		}
	})
	for _, name := range []string{"document read", "streamed document", "checked compressed record"} {
		if t.Logf("%s: %d", name, counts[name]); *documentRunCount >= defaultDocumentRunCount {
			require.Positive(t, counts[name], name)
		}
	}
}
