package replica

import (
	"slices"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// initialPosition is the base of every range's log at bootstrap. The range is empty there.
var initialPosition = storage.Position{Term: 1, Index: 1}

// Bootstrap creates the ranges of which this node is an initial voter, and calls done when they are durable.
// The caller guarantees that this process has had an empty disk since before the cluster existed.
func (e *Engine) Bootstrap(done func()) {
	e.readClock()
	for _, r := range e.replicaList {
		voters := e.cluster.GetVoters(r.id)
		if !slices.Contains(voters, e.self.id) || r.voter != nil && (r.voter.recovery == nil || r.voter.recovery.isDecided) {
			continue
		}
		v := r.createVoter()
		v.log = newRaftLog(storage.LogBase{Position: initialPosition, Voters: voters})
		v.log.hardState = storage.HardState{Term: initialPosition.Term, Commit: initialPosition.Index}
		if !r.isLoaded && r.install == nil {
			r.createInitialState(voters)
		}
		v.writeRecoveredLog()
	}
	e.queueLogUpdate(nil, done)
	e.settleReplicas()
}

func (r *replica) createInitialState(voters []topology.NodeID) {
	initial := metadata{membership: &membership{voters: voters}}
	r.engine.queueUpdate(storage.Update{Range: r.id, Clear: true, Applied: initialPosition, Metadata: initial.encode()})
	// Leftovers of an interrupted snapshot must be gone before the range is read.
	install := &snapshotInstall{replica: r, isComplete: true}
	r.install = install
	r.engine.runAfterUpdates(nil, func() {
		if r.install == install {
			r.install = nil
			r.resetState(initialPosition, initial)
		}
	})
}
