package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// scenario is a scripted sequence of faults that random seeds rarely produce. It starts when every node serves.
// Nodes are numbered from 1, voters first, and node 1 leads.
type scenario struct {
	name                    string
	voterCount, holderCount int
	adjustSettings          func(*settings)
	script                  func(*simulation)
}

func getScenarioSettings(voterCount, holderCount int) settings {
	return settings{
		voterSiteCount: voterCount, siteNodeCounts: slices.Repeat([]int{1}, voterCount+holderCount),
		copiesPerSite: 1, rangeCount: 1, slotCount: 1,
		leasePeriod: 2 * time.Second, memoryBytes: 1 << 30, checkpointInterval: time.Minute, commandInterval: 100 * time.Millisecond,
		minLatency: 2 * time.Millisecond, maxLatency: 5 * time.Millisecond, diskLatency: 100 * time.Microsecond,
	}
}

func TestScenarios(t *testing.T) {
	for _, next := range slices.Concat(luaScenarios, clockScenarios, clockPauseScenarios, clockBoundScenarios, forwardedReadScenarios, pausedWriteScenarios, preemptionScenarios, leaseScenarios, coverScenarios, postponementScenarios, coldKeyScenarios, hotGridScenarios, recoveryScenarios, restoreScenarios, voterChangeScenarios,
		disasterScenarios, leasePeriodScenarios, epochScenarios, operatorScenarios, snapshotScenarios, availabilityScenarios, writeOrderScenarios, untouchedNodeScenarios, neighborScenarios, slowNodeScenarios, exclusionScenarios, expiryScenarios, renewalScenarios, recreatedKeyScenarios, admissionScenarios, copyScenarios, logQuorumScenarios,
		partitionScenarios, standbyScenarios, leaderSiteScenarios, jointVoterScenarios, userConfirmationScenarios, laterVoterScenarios, relayScenarios, keyspaceScenarios, keyspaceConfirmationScenarios, keyspaceFounderScenarios, keyspacePauseScenarios, compressionScenarios, deduplicationScenarios, fullDiskScenarios) {
		t.Run(next.name, func(t *testing.T) {
			chosen := getScenarioSettings(next.voterCount, next.holderCount)
			chosen.omitsPauseMargin = true
			if next.adjustSettings != nil {
				next.adjustSettings(&chosen)
			}
			for seed := uint64(1); seed <= 3; seed++ {
				result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
					s.waitUntilServing()
					s.waitUntil("precondition", s.getConvergenceTimeout(), func() string {
						if !isLeader(s.getNode(1)) {
							return "node 1 does not lead"
						}
						return ""
					})
					s.checkWrites()
					next.script(s)
					s.healLinks()
					for _, n := range s.nodes {
						s.startNode(n)
					}
					s.waitUntilServing()
					s.checkWrites()
				})
				if result.Violation != nil {
					t.Fatalf("scenario %s: %v (seed %d)", next.name, result.Violation, seed)
				}
			}
		})
	}
}

type nodeIDs = []topology.NodeID

// dropMessages drops the messages in both directions between first and second, on channels or else on all.
func (s *simulation) dropMessages(first, second nodeIDs, channels ...transport.Channel) {
	s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, channel transport.Channel) bool {
		return (len(channels) == 0 || slices.Contains(channels, channel)) &&
			(slices.Contains(first, from.id) && slices.Contains(second, to.id) || slices.Contains(first, to.id) && slices.Contains(second, from.id))
	}})
}

// stallMessages delivers the messages of the next duration from senders to receivers only at its end.
func (s *simulation) stallMessages(duration time.Duration, senders, receivers nodeIDs, stalled transport.Channel) {
	s.addLinkFault(duration, linkFault{isStalled: true, isAffected: func(from, to *node, channel transport.Channel) bool {
		return channel == stalled && slices.Contains(senders, from.id) && slices.Contains(receivers, to.id)
	}})
}

var allNodes = nodeIDs{1, 2, 3, 4, 5, 6}

func (s *simulation) isolateNode(id topology.NodeID) { s.dropMessages(nodeIDs{id}, allNodes) }

// dropFeed stops the committed log of a holder, but not its leases and acknowledgements.
func (s *simulation) dropFeed(id topology.NodeID) {
	s.dropMessages(nodeIDs{id}, allNodes, transport.FeedChannel, transport.SnapshotChannel)
}

func (s *simulation) healLinks() { s.linkFaults = nil }

// startWrite sets a key of the last slot through one node.
func (s *simulation) startWrite(id topology.NodeID, key int) *operation {
	return s.startCommand(s.getNode(id).process, s.slots[len(s.slots)-1], step{kind: setStep, key: key})
}

// repeatWrites keeps one write in progress for duration.
func (s *simulation) repeatWrites(id topology.NodeID, duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		op := s.startWrite(id, 0)
		s.runFor(duration / 20)
		s.runUntil(func() bool { return op.outcome != pending })
	}
}

// runUntil stops within a millisecond of the moment at which isReached becomes true.
func (s *simulation) runUntil(isReached func() bool) {
	for deadline := s.now + s.getConvergenceTimeout(); !isReached(); s.runFor(time.Millisecond) {
		if s.now > deadline {
			s.failf("precondition", "the script does not reach its next state")
		}
	}
}

// restoreDisk restarts a node at once from an earlier copy of its disk.
func (s *simulation) restoreDisk(id topology.NodeID, backup disk) {
	n := s.getNode(id)
	s.crashNode(n)
	n.disk = backup
	n.disk.isReplacedByScript = true
	s.startNode(n)
}

func (s *simulation) hasDecidedRecovery(id topology.NodeID) bool {
	return s.getNode(id).process.engine.GetStatus().RecoveryCount > 0
}

func (s *simulation) runUntilVoting(id topology.NodeID) {
	s.runUntil(func() bool { return s.getNode(id).process.engine.GetStatus().RecoveringRangeCount == 0 })
}

// getStoredTerm returns the term of range 0 in the node's Raft log.
func (s *simulation) getStoredTerm(id topology.NodeID) uint64 {
	return s.getStoredLog(id).HardState.Term
}

// getStoredLog returns range 0 of the node's Raft log.
func (s *simulation) getStoredLog(id topology.NodeID) *storage.RangeLog {
	logs, err := s.getNode(id).disk.cloneDisk().log.LoadRanges()
	s.requireNoError(err)
	return logs[0]
}

// backUpDisk returns a copy that has everything that the node has stored so far.
func (s *simulation) backUpDisk(id topology.NodeID) disk {
	s.runFor(s.leasePeriod / 10)
	s.requireNoError(s.getNode(id).disk.store.Sync())
	return s.getNode(id).disk.cloneDisk()
}

// applyConfiguration gives the next configuration to every node at once.
func (s *simulation) applyConfiguration(sites []topology.Site, nodes []topology.Node) {
	s.configureCluster(sites, nodes)
	s.distributeConfiguration()
}

func (s *simulation) distributeConfiguration() {
	for _, p := range s.listProcesses() {
		s.giveConfiguration(p)
	}
}
