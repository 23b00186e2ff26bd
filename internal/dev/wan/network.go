package wan

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// maxHiddenDelay bounds the time between two polls of the sockets. Longer ones would save few wake-ups.
const maxHiddenDelay = 10 * time.Millisecond

// emulatedNetwork applies the paths of an Emulator to the traffic between a node and other sites.
type emulatedNetwork struct {
	emulator     *Emulator
	underlying   peersocket.Network
	scheduler    *timer.Scheduler
	packetQueues map[string]*socketQueues // By remote site. Immutable.
	hiddenDelay  time.Duration
}

type socketQueues [peersocket.SocketCount]struct{ outbound, inbound packetQueue }

// WrapNetwork returns underlying with the delays and faults of e. Sharing the transport's scheduler saves wake-ups.
func (e *Emulator) WrapNetwork(underlying peersocket.Network, scheduler *timer.Scheduler) peersocket.Network {
	network := &emulatedNetwork{emulator: e, underlying: underlying, scheduler: scheduler, packetQueues: map[string]*socketQueues{}, hiddenDelay: maxHiddenDelay}
	for site, path := range *e.paths.Load() {
		network.hiddenDelay = min(network.hiddenDelay, path.InboundPropagation/2)
		queues := new(socketQueues)
		for index := range queues {
			for _, queue := range []*packetQueue{&queues[index].outbound, &queues[index].inbound} {
				queue.network, queue.site, queue.releaseTask.Run = network, site, queue.runRelease
			}
		}
		network.packetQueues[site] = queues
	}
	return network
}

// DialStream implements peersocket.Network. As in TCP, a connection needs both directions.
func (n *emulatedNetwork) DialStream(ctx context.Context, request peersocket.DialRequest) (peersocket.Stream, error) {
	site := request.Site
	if n.emulator.GetPath(site).blocksTCP() {
		return nil, fmt.Errorf("dial %s: an emulated fault cuts the path to site %s: %w", request.Address, site, syscall.EHOSTUNREACH)
	}
	stream, err := n.underlying.DialStream(ctx, request)
	if err != nil || n.packetQueues[site] == nil {
		return stream, err
	}
	return newDelayedStream(n, request, newProxiedStream(n.emulator, site, stream)), nil
}

// WritePackets implements peersocket.Network.
func (n *emulatedNetwork) WritePackets(site string, batch peersocket.PacketBatch) (exceedsMTU bool, err error) {
	if queues := n.packetQueues[site]; queues != nil {
		return queues[batch.SocketIndex].outbound.addOutboundBatch(batch)
	}
	return n.underlying.WritePackets(site, batch)
}

// DeliverPackets implements peersocket.Network.
func (n *emulatedNetwork) DeliverPackets(site string, batch peersocket.PacketBatch, receiver peersocket.PacketReceiver) {
	if delay := n.emulator.GetPath(site).InboundPropagation; delay > 0 {
		// The wait for a poll is part of the delay. The scheduler rounds the due time up as a poll of a real network would.
		n.packetQueues[site][batch.SocketIndex].inbound.addInboundBatch(batch, delay-min(batch.Age, n.hiddenDelay+2*peersocket.PollInterval), receiver)
	} else {
		n.underlying.DeliverPackets(site, batch, receiver)
	}
}

// GetHiddenDelay implements peersocket.Network. A packet would otherwise wake its node twice: at its arrival, and after its delay.
func (n *emulatedNetwork) GetHiddenDelay() time.Duration { return n.hiddenDelay }
