package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// applyClusterVersion reports whether a client's write may be sent. Otherwise it is refused, or held: a node with an
// empty disk assumes the earliest version until the voters have confirmed its settings.
func (op *operation) applyClusterVersion() bool {
	op.acceptDeadline = clock.Never
	switch r, e := op.replica, op.replica.engine; {
	case !op.exceedsClusterVersion():
		return true
	case e.confirmation.tracker.GetConfirmedAt() != 0:
		op.refuseLaterVersion()
	case r.hasLiveMajority() || r.mayRegainMajority():
		r.holdWrite(op)
	default:
		op.refuse()
	}
	return false
}

func (op *operation) exceedsClusterVersion() bool {
	cluster := op.replica.engine.cluster
	return op.request.NeedsVersion9 && !cluster.HasClusterVersion(topology.ClusterVersion9) || op.request.NeedsVersion10 && !cluster.SupportsDeduplicationRecords()
}

func (op *operation) refuseLaterVersion() {
	reply := command.ReplyNeedsVersion9
	if op.request.NeedsVersion10 {
		reply = protocol.ReplyNeedsVersion10
	}
	op.finish([]byte(reply), message.Refused)
}

// refuseReadOfLaterVersion ends a read that might be forwarded to a node which cannot decode it.
func (op *operation) refuseReadOfLaterVersion() {
	if op.replica.engine.confirmation.tracker.GetConfirmedAt() == 0 {
		op.refuse()
	} else {
		op.refuseLaterVersion()
	}
}
