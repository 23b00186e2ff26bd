package membership

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// pollsPerDelay is the number of observations that standby_delay spans, at least.
	pollsPerDelay   = 10
	maxPollInterval = 10 * time.Second
)

// VoterMove is an automatic move of a voter role between two sites.
type VoterMove struct{ From, To string }

// SupervisorReport is the result of one poll.
type SupervisorReport struct {
	// Move is zero unless the poll has written one.
	Move VoterMove
	// Obstacle says why a move that is due was not made. It is empty if none is due.
	Obstacle string
}

// Supervisor gives the role of a silent voter site to a standby, and later gives it back (rule R7). Each voter of the record's
// range runs one. A move is one compare-and-set of the record, so it needs a serving majority, and leaves no Change to resume.
type Supervisor struct {
	Nodes Nodes

	polledAt     time.Time
	observations observations
}

// Poll observes the candidate sites of cluster, which is the node's configuration, and makes at most one move. delay is
// standby_delay. Call it about once a second; isPolled is false if no observation is due.
func (s *Supervisor) Poll(ctx context.Context, cluster *topology.Cluster, delay time.Duration, now time.Time) (_ SupervisorReport, isPolled bool) {
	interval := min(delay/pollsPerDelay, maxPollInterval)
	if now.Sub(s.polledAt) < interval {
		return SupervisorReport{}, false
	}
	// A pause of this node is no observation.
	elapsed := min(now.Sub(s.polledAt), 2*interval+statusTimeout)
	s.polledAt = now
	var candidates []topology.Node
	for _, site := range cluster.ListCandidateSites() {
		for _, id := range cluster.GetSiteNodes(site.Name) {
			candidates = append(candidates, *cluster.GetNode(id))
		}
	}
	s.observations.addSample(cluster, selectGlobalKeyspace(s.Nodes.CollectStatuses(ctx, candidates)), elapsed)
	moves, obstacle := s.observations.listDueMoves(cluster, delay)
	if len(moves) == 0 {
		return SupervisorReport{Obstacle: obstacle}, true
	}
	move, err := s.writeFirstMove(ctx, cluster, moves)
	if err != nil {
		return SupervisorReport{Obstacle: err.Error()}, true
	}
	return SupervisorReport{Move: move}, true
}

// writeFirstMove writes the first of moves that is safe. It returns the zero move if cluster is not the latest configuration.
func (s *Supervisor) writeFirstMove(ctx context.Context, cluster *topology.Cluster, moves []VoterMove) (VoterMove, error) {
	statuses := selectGlobalKeyspace(s.Nodes.CollectStatuses(ctx, cluster.Nodes))
	record, err := s.Nodes.ReadRecord(ctx)
	if err != nil || record.Cluster.GetID() != cluster.GetID() {
		return VoterMove{}, err
	}
	reconciled, err := record.reconcile(ctx, s.Nodes, statuses, nil)
	if err != nil {
		return VoterMove{}, err
	}
	if reconciled != nil {
		return VoterMove{}, s.Nodes.WriteRecord(ctx, record.linkSuccessor(reconciled))
	}
	var firstErr error
	for _, move := range moves {
		next, err := record.applyVoterMove(move, statuses)
		if err == nil {
			err = record.checkStep(next.Cluster, statuses, s.observations.isSilent)
		}
		if err == nil {
			return move, s.Nodes.WriteRecord(ctx, record.linkSuccessor(next))
		}
		firstErr = cmp.Or(firstErr, fmt.Errorf("the voter role cannot move from %s to %s: %w", move.From, move.To, err))
	}
	return VoterMove{}, firstErr
}

// applyVoterMove also applies move to both ends of a change in progress, so that neither its completion nor its abort undoes it.
func (r *Record) applyVoterMove(move VoterMove, statuses Statuses) (*Record, error) {
	next, settled := *r, *r
	settled.Change = nil
	tables := []**topology.Cluster{&next.Cluster}
	if r.Change != nil {
		next.Change = new(*r.Change)
		tables = append(tables, &next.Change.Origin, &next.Change.Target)
	}
	for _, table := range tables {
		moved, err := (*table).MoveVoterRoleAutomatically(move.From, move.To)
		if err != nil && r.Change != nil {
			return nil, fmt.Errorf("%q is in progress, and changes the role of one of them", r.Change.Commands[0])
		} else if err != nil {
			return nil, err
		}
		if err := cmp.Or(settled.checkOutdatedHolders(moved, statuses), settled.checkUnsupersededCount(moved, statuses)); err != nil {
			return nil, err
		}
		*table = moved
	}
	next.UnsupersededClusters = append(r.listUnsupersededClusters(statuses), summarizeKeyspace(r.Cluster, topology.GlobalKeyspace))
	return &next, nil
}
