package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

const siteLatency = 50 * time.Microsecond

type linkID struct{ from, to topology.NodeID }

// link is one direction between two nodes. It outlives their processes, so each channel is FIFO across restarts.
type link struct {
	latency        time.Duration
	sentBytes      int
	lastDeliveryAt [transport.ChannelCount]time.Duration
}

// bottleneck is a node's connection to the network in one direction. With the zero value it has no limit.
type bottleneck struct {
	bytesPerSecond int
	busyUntil      time.Duration
}

// addBytes returns the time until they have passed.
func (b *bottleneck) addBytes(now time.Duration, size int) time.Duration {
	if b.bytesPerSecond == 0 {
		return 0
	}
	b.busyUntil = max(b.busyUntil, now) + time.Duration(size)*time.Second/time.Duration(b.bytesPerSecond)
	return b.busyUntil - now
}

// linkFault affects the messages that isAffected selects and that are sent before endsAt.
type linkFault struct {
	isAffected func(from, to *node, channel transport.Channel) bool
	endsAt     time.Duration
	lossChance float64
	delay      time.Duration
	// isStalled delivers the messages at endsAt, as TCP does after a short outage.
	isStalled bool
	// messageInterval separates the deliveries on each channel, so that the receiver acts between them.
	messageInterval time.Duration
	// isLost, if not nil, replaces all of the above except endsAt, and drops messages by their content.
	isLost func(from, to *node, channel transport.Channel, payload []byte) bool
}

type network struct {
	links         map[linkID]*link
	siteLatencies map[[2]string]time.Duration
	linkFaults    []linkFault
	// lastRangeTrafficAt is the time of the last message outside the lease channel.
	lastRangeTrafficAt time.Duration
	// keepsOldFiles suspends the operator's updates of cluster.toml.
	keepsOldFiles bool
}

func (s *simulation) getLink(from, to *node) *link {
	l := s.links[linkID{from.id, to.id}]
	if l == nil {
		l = &link{latency: siteLatency}
		if sites := [2]string{min(from.site, to.site), max(from.site, to.site)}; from.site != to.site {
			if s.getLatency != nil {
				s.siteLatencies[sites] = s.getLatency(int(from.id)-1, int(to.id)-1)
			} else if s.siteLatencies[sites] == 0 {
				s.siteLatencies[sites] = s.drawDuration(s.minLatency, s.maxLatency)
			}
			l.latency = s.siteLatencies[sites] + s.getDirectionalDelay(from.site, to.site)
		}
		s.links[linkID{from.id, to.id}] = l
	}
	return l
}

func (s *simulation) addLinkFault(duration time.Duration, fault linkFault) {
	fault.endsAt = s.now + duration
	s.linkFaults = append(slices.DeleteFunc(s.linkFaults, func(old linkFault) bool { return old.endsAt <= s.now }), fault)
}

// sendToShard is like the real transport: each end refuses nodes outside its configuration.
func (p *process) sendToShard(shardIndex int, peer topology.NodeID, channel transport.Channel, payload []byte) {
	s := p.simulation
	if p.cluster.GetNode(peer) == nil {
		return
	}
	from, to := p.node, s.getNode(peer)
	p.checkMessageResidency(shardIndex, to, payload)
	from.sentMessageCount++
	p.chargeBytes(len(payload))
	to.receivedMessageCount++
	s.addToFingerprint(payload, uint64(from.id), uint64(peer), uint64(shardIndex), uint64(channel))
	// The real transport tells a removed node to stop. A simulated one keeps running, and may keep asking for votes or logs.
	if channel != transport.LeaseChannel && len(payload) > 0 && !from.isRetired {
		s.lastRangeTrafficAt = s.now
	}
	l := s.getLink(from, to)
	l.sentBytes += len(payload)
	deliveryAt := max(s.now, from.packetsStalledUntil) + l.latency + s.drawDuration(0, min(s.jitter, l.latency))
	if queueDelay := max(from.uplink.addBytes(s.now, len(payload)), to.downlink.addBytes(s.now, len(payload))); channel != transport.LeaseChannel {
		deliveryAt += queueDelay // The real streams keep their backlog at the sender, where lease messages pass it.
	}
	for index := range s.linkFaults {
		fault := &s.linkFaults[index]
		if fault.endsAt > s.now && fault.isLost != nil && fault.isLost(from, to, channel, payload) {
			return
		}
		if fault.endsAt <= s.now || fault.isLost != nil || !fault.isAffected(from, to, channel) {
			continue
		}
		if s.drawChance(fault.lossChance) {
			return
		}
		if deliveryAt += fault.delay; fault.isStalled {
			deliveryAt = max(deliveryAt, fault.endsAt+l.latency)
		}
		deliveryAt = max(deliveryAt, min(l.lastDeliveryAt[channel]+fault.messageInterval, fault.endsAt))
	}
	deliveryAt = max(deliveryAt, l.lastDeliveryAt[channel])
	l.lastDeliveryAt[channel] = deliveryAt
	if from.omittedKind != 0 && channel == transport.LeaseChannel {
		payload = omitRecords(payload, from.omittedKind)
	}
	if s.hasMixedVersions && from.id%2 == 0 {
		payload = extendRecords(payload)
	}
	payload, sentAt := bytes.Clone(payload), s.now
	s.scheduleDelivery(to, deliveryAt, func() {
		if sentAt < from.messagesLostUntil {
			return
		}
		if receiver := to.process; receiver != nil && receiver.cluster.GetNode(from.id) != nil {
			receiver.callEngine(1+int(from.id)*int(transport.ChannelCount)+int(channel), func() {
				if channel == transport.LeaseChannel {
					s.recordLeaseMessage(p, receiver, payload, s.now-sentAt)
				}
				receiver.chargeBytes(len(payload))
				if shardIndex < len(receiver.engine.EngineSet) {
					receiver.engine.EngineSet[shardIndex].Receive(from.id, channel, payload)
				}
			})
		} else if receiver != nil {
			receiver.refuseUnknownNode(p)
		}
	})
}

// GetQueuedBytes implements transport.Network. The simulated network accepts everything at once.
func (*process) GetQueuedBytes(topology.NodeID, transport.Channel) int { return 0 }

// fileUpdateDelay is how long a node refuses its peers before the operator gives it the current cluster.toml.
const fileUpdateDelay = 5 * time.Second

// refuseUnknownNode includes that repair: a simulated node starts without the file, and its backup may name no current node.
func (p *process) refuseUnknownNode(sender *process) {
	s, cluster := p.simulation, sender.cluster
	if p.refusingCluster != p.cluster {
		p.refusingCluster, p.refusingSince = p.cluster, s.now
	}
	isUpdateDue := !s.keepsOldFiles && s.now-p.refusingSince > fileUpdateDelay && cluster.GetNode(p.node.id) != nil
	p.callEngine(localSource, func() {
		if p.engine.ObserveUnknownNode(sender.node.id); isUpdateDue {
			p.engine.SetCluster(cluster)
		}
	})
}
