package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// Both sides of a partition can have a majority of some range, so the settings also need one of two cluster-wide quorums: a
// majority of the voters of the membership record's range, or a majority of all nodes. A change is in force once it has
// reached a member of every such quorum. Most nodes have no stream to either, and get the age of a confirmation from a peer.

// maxRelayWait is how long a node of a voter site asks only its site's holders of the record for a confirmation.
const maxRelayWait = settingssync.RenewalAge / 4

// quorumState is the node-level state of those quorums.
type quorumState struct {
	// isSeeking is set while the confirmation is older than settingssync.RenewalAge. Only then are the nodes counted.
	isSeeking bool
	// missingSince is zero unless that is so although the voters of a range confirm the settings.
	missingSince clock.Instant
	attestations map[topology.NodeID]attestation
}

// attestation has the latest times at which a node had no newer settings than this one.
type attestation struct {
	directAt clock.Instant // By the node's own message. Only this one is relayed, which bounds the size of a message.
	latestAt clock.Instant
}

// needsSettingsQuorum is false in a regional keyspace, which serves while the rest of the cluster is unreachable.
func (e *Engine) needsSettingsQuorum() bool {
	return !e.options.HasNoUsers && e.GetKeyspace() == topology.GlobalKeyspace && e.cluster.SupportsSettingsQuorums()
}

func (e *Engine) getRecordVoters() []topology.NodeID {
	id := command.LocateMembershipKey(e.cluster)
	if r := e.replicas[id].Load(); r != nil && r.isPlaced {
		return r.getVoters()
	}
	return e.cluster.GetVoters(id)
}

// findQuorumConfirmation takes the result of findRangeConfirmation, and limits it to what a cluster-wide quorum has confirmed.
func (e *Engine) findQuorumConfirmation(rangeConfirmedAt clock.Instant, isRangeReachable bool) (confirmedAt clock.Instant, isPending bool) {
	q, recordVoters := &e.confirmation.quorum, e.getRecordVoters()
	confirmedAt, isPending = e.findMajorityConfirmation(recordVoters)
	q.isSeeking = settingssync.NeedsRenewal(max(confirmedAt, e.confirmation.tracker.GetRelayedAt()), e.clock.now)
	if !q.isSeeking || settingssync.NeedsRenewal(rangeConfirmedAt, e.clock.now) {
		q.missingSince = 0
		return confirmedAt, isPending || isRangeReachable
	}
	q.missingSince = cmp.Or(q.missingSince, e.clock.now)
	missingFor := e.clock.now.Sub(q.missingSince)
	e.watchQuorumPeers(missingFor)
	return max(confirmedAt, min(rangeConfirmedAt, e.findNodeMajorityConfirmation())), isPending || missingFor < settings.ConfirmationLifetime
}

// watchQuorumPeers opens streams at a voter site, whose nodes together have streams to nearly all others. The site's ring of streams
// normally suffices, so a node that has just started gives that time.
func (e *Engine) watchQuorumPeers(missingFor time.Duration) {
	if site := e.cluster.FindSite(e.site); site == nil || !site.IsVoter || e.confirmation.tracker.GetConfirmedAt() == 0 && missingFor <= settingssync.RenewalAge {
		return
	}
	watched := e.cluster.GetHolders(e.site, command.LocateMembershipKey(e.cluster))
	if missingFor > maxRelayWait {
		watched = slices.Concat(e.getRecordVoters(), e.cluster.GetSiteNodes(e.site))
	}
	for _, id := range watched {
		e.watchPeer(id)
	}
}

func (e *Engine) findNodeMajorityConfirmation() clock.Instant {
	instants := make([]clock.Instant, len(e.cluster.Nodes))
	for index, node := range e.cluster.Nodes {
		if instants[index] = e.confirmation.quorum.attestations[node.ID].latestAt; node.ID == e.self.id && e.canAttestSettings() {
			instants[index] = e.clock.now
		}
	}
	slices.Sort(instants)
	return instants[len(instants)-settings.GetNodeQuorumSize(len(instants))]
}

// canAttestSettings reports whether this node has every change that it has stored, as far as it can tell.
func (e *Engine) canAttestSettings() bool {
	return e.confirmation.verification.isComplete || e.hasVerifiedSettingsFile() && !e.options.IsLogRolledBack && !e.options.IsLogCopied
}

// appendAttestations follows the timestamp of the settings in a renewal or in its reply.
func (e *Engine) appendAttestations(payload []byte) []byte {
	if !e.confirmation.quorum.isSeeking {
		return payload
	}
	if e.canAttestSettings() {
		payload = message.SettingsAttestation{Node: e.self.id}.AppendTo(payload)
	}
	for _, p := range e.peerList {
		if directAt := e.confirmation.quorum.attestations[p.id].directAt; directAt != 0 && e.clock.now.Sub(directAt) < settings.ConfirmationLifetime {
			payload = message.SettingsAttestation{Node: p.id, Age: e.clock.now.Sub(directAt)}.AppendTo(payload)
		}
	}
	return payload
}

// receiveAttestation takes a time of this node that precedes the sending of the record, or zero.
func (e *Engine) receiveAttestation(from *peer, x *settingssync.Exchange, sentAfter clock.Instant, d *message.Decoder) {
	received := d.ReadSettingsAttestation()
	if !d.IsValid() || sentAfter == 0 || !x.IsPeerEqual(e.settings) || e.cluster.GetNode(received.Node) == nil {
		return
	}
	if e.confirmation.quorum.attestations == nil {
		e.confirmation.quorum.attestations = map[topology.NodeID]attestation{}
	}
	known, attestedAt := e.confirmation.quorum.attestations[received.Node], sentAfter.Add(-received.Age)
	if known.latestAt = max(known.latestAt, attestedAt); received.Node == from.id {
		known.directAt = max(known.directAt, attestedAt)
	}
	e.confirmation.quorum.attestations[received.Node] = known
}

// convertRunningTime returns the elapsed time of an earlier getRunningTime, or zero if the machine has been suspended since.
func (e *Engine) convertRunningTime(runningTime clock.Instant) clock.Instant {
	if elapsed := runningTime.Add(e.clock.pause.suspendedTime); runningTime != 0 && elapsed > e.clock.reading.ResumedAt {
		return elapsed
	}
	return 0
}
