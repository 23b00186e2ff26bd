package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// initialPosition is the base of every range's log at bootstrap. The range is empty there.
var initialPosition = storage.Position{Term: 1, Index: 1}

// Bootstrap creates the ranges of which this node is an initial voter, and calls done when they are durable.
// The caller guarantees that this process has had an empty disk since before the cluster existed.
func (e *Engine) Bootstrap(done func()) {
	e.readClock()
	for _, r := range e.replicaList {
		voters := e.cluster.GetVoters(r.id)
		if !slices.Contains(voters, e.self.id) || r.voter != nil && (r.voter.recovery == nil || r.voter.recovery.GetPhase() >= recovery.Decided) {
			continue
		}
		r.createInitialVoter(voters, recovery.Lost).writeRecoveredLog()
	}
	e.queueLogUpdate(nil, done)
	e.publishChanges()
}

// createInitialVoter returns a recovering voter with the initial log in memory.
func (r *replica) createInitialVoter(voters []topology.NodeID, logState recovery.State) *voter {
	v := r.createVoter(0, logState)
	v.resetLog(initialPosition, voters)
	if !r.state.IsLoaded && r.follower.install == nil {
		r.createInitialState(voters)
	}
	return v
}

func (r *replica) createInitialState(voters []topology.NodeID) {
	r.engine.queueUpdate(storage.Update{Range: r.id, Clear: true}) // An interrupted snapshot may have left keys.
	r.installLocalState(initialPosition, rangelog.Metadata{Membership: &rangelog.Membership{Voters: voters}})
}
