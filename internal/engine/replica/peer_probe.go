package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// maxProbeAge keeps the reply to an earlier measurement out of the next.
const maxProbeAge = time.Second

// probeResult is the last reply of a peer to a probe.
type probeResult struct {
	roundTrip  time.Duration
	receivedAt clock.Instant
}

// ProbeRoundTrip sends a probe to another node. It returns the round trip of the last recent one, or zero.
// The protocol does not use the result.
func (e *Engine) ProbeRoundTrip(id topology.NodeID) time.Duration {
	e.readClock()
	e.options.Network.Send(id, transport.SnapshotChannel, message.Probe{ProcessID: uint64(e.processID), SentAt: e.clock.now}.AppendTo(nil))
	if p := e.peers[id]; p != nil && e.clock.now.Sub(p.probe.receivedAt) < maxProbeAge {
		return p.probe.roundTrip
	}
	return 0
}

func (e *Engine) receiveProbe(from *peer, d *message.Decoder) {
	switch probe := d.ReadProbe(); {
	case !d.IsValid():
	case !probe.IsReply:
		probe.IsReply = true
		e.options.Network.Send(from.id, transport.SnapshotChannel, probe.AppendTo(nil))
	case probe.ProcessID == uint64(e.processID):
		from.probe = probeResult{max(e.clock.now.Sub(probe.SentAt), time.Microsecond), e.clock.now}
	}
}
