package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	simulatedClusterID = "1"
	// clockAdvice is part of the obstacle of a move to a node whose clock may be wrong.
	clockAdvice = "correct the clocks"
)

var errMoveExceedsAssumptions = errors.New("the move exceeds the assumptions")

// standbySettings turn on the automatic replacement of voter sites.
type standbySettings struct {
	hasStandbys bool
	// standbyIndexes has the indexes of the standby sites.
	standbyIndexes []int
	standbyDelay   time.Duration
}

type standbyState struct {
	// record is the membership record, except that simulation.cluster replaces its Cluster.
	record                membership.Record
	areSupervisorsStopped bool
	lastObstacle          string
}

// drawStandbySettings adds standbys to one seed in six, without changing the draws of the others.
func (chosen *settings) drawStandbySettings(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 33))
	if chosen.voterSiteCount < 3 || random.IntN(6) != 0 {
		return
	}
	standbyCount := 1 + random.IntN(3)
	siteCount := drawElement(random, 0, 0, 2*chosen.voterSiteCount+1)
	for len(chosen.siteNodeCounts) < max(siteCount, chosen.voterSiteCount+standbyCount) {
		chosen.siteNodeCounts = append(chosen.siteNodeCounts, 1)
	}
	chosen.addStandbys(standbyCount, chosen.leasePeriod/drawElement[time.Duration](random, 1, 4))
	chosen.faultNames = append(chosen.faultNames, silentVoterFault.name)
}

// addStandbys selects the first non-voter sites.
func (chosen *settings) addStandbys(count int, delay time.Duration) {
	chosen.standbySettings = standbySettings{hasStandbys: true, standbyDelay: delay}
	for index := range count {
		chosen.standbyIndexes = append(chosen.standbyIndexes, chosen.voterSiteCount+index)
	}
}

// silentVoterFault stops or cuts off a voter for long enough to replace it, unless most voters would then be silent.
var silentVoterFault = faultKind{"silent voter", func(s *simulation, target *node, duration time.Duration) {
	if state := target.process.engine.GetStatus(); state.AtRiskRangeCount+state.UnavailableRangeCount > 0 || !s.drawChance(0.5) {
		return
	}
	silent, duration := s.getNode(drawElement(s.random, s.cluster.GetVoters(0)...)), 3*s.leasePeriod+duration
	if s.drawChance(0.5) {
		s.restartNode(silent, duration)
	} else {
		s.cutLinks(duration, func(from, to *node, _ transport.Channel) bool {
			return (from.site == silent.site) != (to.site == silent.site)
		})
	}
}}

// superviseVoters runs the production supervisor in the process, as package node does.
func (p *process) superviseVoters(supervisor *membership.Supervisor) {
	s := p.simulation
	if !s.hasStandbys || !p.isRunning() {
		return
	}
	nodes := supervisorNodes{process: p}
	if !p.isPaused && s.cluster.IsNewerThan(p.cluster) && nodes.canReadRecord() {
		s.giveConfiguration(p) // The writer may have crashed before it passed the configuration on.
	}
	if supervisor == nil || !slices.Contains(p.cluster.GetVoters(command.LocateMembershipKey(p.cluster)), p.node.id) {
		supervisor = &membership.Supervisor{Nodes: nodes}
	} else if !p.isPaused && !s.areSupervisorsStopped {
		if report, _ := supervisor.Poll(context.Background(), p.cluster, s.standbyDelay, time.Unix(0, int64(s.now))); report.Obstacle != "" {
			s.tracef("node %d moves no voter role: %s", p.node.id, report.Obstacle)
			s.lastObstacle = report.Obstacle
		}
	}
	s.schedule(min(s.standbyDelay/2, time.Second), func() { p.superviseVoters(supervisor) })
}

// supervisorNodes implements the part of membership.Nodes that a supervisor uses. No fault cuts the admin ports.
type supervisorNodes struct {
	membership.Nodes
	*process
}

// canReadRecord requires a lease on the record's range, which also stands in for the quorum of a write.
func (n supervisorNodes) canReadRecord() bool {
	return slices.ContainsFunc(n.engine.ListCopies(), func(described forcedrecovery.Copy) bool {
		return described.Range == command.LocateMembershipKey(n.cluster) && described.IsServing
	})
}

func (n supervisorNodes) ReadRecord(context.Context) (*membership.Record, error) {
	if !n.canReadRecord() {
		return nil, errors.New("the range of the membership record does not serve")
	}
	record := n.simulation.record
	record.Cluster, record.ClusterID = n.simulation.cluster, simulatedClusterID
	return &record, nil
}

// WriteRecord refuses the moves that would take the run outside the assumptions, as changeMembership does.
func (n supervisorNodes) WriteRecord(_ context.Context, next *membership.Record) error {
	s := n.simulation
	if s.updateLossState(); s.hasWrongMajority(next.Cluster.Sites) || s.isReplacingVoter {
		return errMoveExceedsAssumptions
	}
	s.result.Counts["automatic voter move"]++
	s.record = *next
	s.adoptCluster(next.Cluster)
	s.giveConfiguration(n.process)
	return nil
}

func (n supervisorNodes) CollectStatuses(_ context.Context, nodes []topology.Node) membership.Statuses {
	statuses := membership.Statuses{}
	for _, member := range nodes {
		if p := n.simulation.getNode(member.ID).process; p != nil && !p.isPaused {
			statuses[member.ID] = &status.Node{ClusterID: simulatedClusterID, ProcessID: p.startedAt.String(), ConfigurationID: p.cluster.GetID(), Protocol: p.engine.GetStatus()}
		}
	}
	return statuses
}

// checkRolesReturn requires that every replaced site gets its voter role back after the faults, and then stops the supervisors.
func (s *simulation) checkRolesReturn() {
	if !s.hasStandbys {
		return
	}
	s.areClientsStopped = true
	s.waitUntil("not-returned", 2*s.getConvergenceTimeout(), func() string {
		s.correctClocksThatBlockMoves()
		return s.findReplacedSite()
	})
	s.areSupervisorsStopped = true
	s.waitUntilServing()
}

// correctClocksThatBlockMoves follows the advice of a supervisor, because a clock fault can outlast the others.
// A clock within its bound stays as it is, so a role that does not return to it is a violation. The exception is a
// disputed one whose rate exceeds clock.MaxSymmetricDrift, because its estimate of the voters' time may then be wrong.
func (s *simulation) correctClocksThatBlockMoves() {
	if !strings.Contains(s.lastObstacle, clockAdvice) {
		return
	}
	for _, n := range s.nodes {
		mayDisputeFalsely := (n.drift < minSymmetricDrift || n.drift > maxSymmetricDrift) && n.process != nil && n.process.engine.GetStatus().IsClockDisputed
		if n.sourceError = (sourceError{}); n.wallOffset.Abs() > s.clockBound || mayDisputeFalsely {
			n.wallOffset = 0
		}
		if mayDisputeFalsely {
			n.unboundedUntil = 0 // The correction of a node without a clock source is to give it one.
		}
	}
}

// needsStatedAsymmetry reports whether the site's role waits for clock.asymmetry, without which its paths look like a wrong clock.
func (s *simulation) needsStatedAsymmetry(site string) bool {
	return s.maxAsymmetry > 0 && strings.Contains(s.lastObstacle, clockAdvice) &&
		slices.ContainsFunc(s.listProcesses(), func(p *process) bool { return p.node.site == site && p.engine.GetStatus().IsClockDisputed })
}

func (s *simulation) findReplacedSite() string {
	for _, site := range s.cluster.Sites {
		if site.ReplacedSite != "" && s.lastObstacle != errMoveExceedsAssumptions.Error() && !s.needsStatedAsymmetry(site.ReplacedSite) {
			return fmt.Sprintf("%s votes instead of %s; the last obstacle is %q", site.Name, site.ReplacedSite, s.lastObstacle)
		}
	}
	return ""
}
