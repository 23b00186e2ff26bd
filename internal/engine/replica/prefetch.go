package replica

import (
	"unsafe"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// A write visits its range about ten times, and each visit follows a dozen pointers to memory that the other ranges and
// the values have evicted from the processor's cache. So the engine prefetches a batch of ranges one level of pointers
// at a time, and the misses of a level overlap. Nothing here changes the protocol's state. See journal/engine-cost.md.

const (
	// These bound a batch to a part of the second-level cache.
	prefetchBatchLength     = 32
	maxPrefetchedPerMessage = 1024
)

// prefetchAhead is called for each index of a loop over replicas.
func prefetchAhead(replicas []*replica, index int) {
	if index%prefetchBatchLength == 0 {
		prefetchReplicas(replicas[index:min(index+prefetchBatchLength, len(replicas))])
	}
}

// prefetchVotersAhead is called for each index of a loop that steps voters.
func prefetchVotersAhead(voters []*voter, index int) {
	if index%prefetchBatchLength != 0 {
		return
	}
	voters = voters[index:min(index+prefetchBatchLength, len(voters))]
	var buffer [prefetchBatchLength]*replica
	replicas := buffer[:0]
	for _, v := range voters {
		replicas = append(replicas, v.replica)
	}
	prefetchReplicas(replicas)
	for _, v := range voters {
		cpucache.PrefetchTail(v.log.Decoded, 8)
		v.releaseTracker.PrefetchAcks()
		if v.raft != nil && (v.isRaftDirty || len(v.proposals) > 0) {
			cpucache.Prefetch(v.raft)
			cpucache.Prefetch(v.leader)
			cpucache.PrefetchSlice(v.proposals[:min(len(v.proposals), 1)])
		}
	}
	for _, v := range voters {
		r := v.replica
		prefetchEntry(&v.log.Log, r.state.Log.GetLastIndex()+1)
		prefetchEntry(&r.state.Log, r.state.ReleasedIndex+1)
		cpucache.PrefetchSlice(r.subscribers)
		if v.raft != nil && (v.isRaftDirty || len(v.proposals) > 0) {
			v.raft.PrefetchState()
		}
	}
}

// prefetchReplicas covers what publishChanges reads.
func prefetchReplicas(replicas []*replica) {
	for _, r := range replicas {
		cpucache.Prefetch(r)
	}
	for _, r := range replicas {
		r.promises.PrefetchPromises()
		cpucache.PrefetchTail(r.state.Log.Decoded, 8)
		prefetchFirstIntents(r, 1)
		cpucache.PrefetchSlice(r.waiters[:min(len(r.waiters), 1)])
		cpucache.PrefetchStart(r.state.BaseMembership)
		if v := r.voter; v != nil {
			cpucache.PrefetchPrefix(v, unsafe.Offsetof(v.recovery))
		}
	}
	for _, r := range replicas {
		if r.state.Visible.Index < r.state.ReleasedIndex {
			prefetchEntry(&r.state.Log, r.state.Visible.Index+1)
			prefetchEntry(&r.state.Log, r.sampledIndex+1)
		}
		r.promises.PrefetchPendingPromises()
		if len(r.waiters) > 0 {
			cpucache.Prefetch(r.waiters[0])
		}
	}
}

func prefetchEntry(log *rangelog.Log, index uint64) {
	if log.GetLastIndex()-index < uint64(len(log.Decoded)) {
		cpucache.Prefetch(log.GetEntry(index))
	}
}

// prefetchMessage prefetches for the frequent records of a message. It reads its own copy of the decoder.
func (e *Engine) prefetchMessage(from *peer, channel transport.Channel, d message.Decoder) {
	replicas, hasAcknowledgements := e.prefetchedReplicas[:0], false
	for len(replicas) < maxPrefetchedPerMessage && d.ReadNext() {
		isNeeded := false
		switch d.Kind {
		case message.AcknowledgeKind:
			isNeeded, hasAcknowledgements = true, true
		case message.KeyIntentKind, message.IntentRunKind:
			isNeeded = !e.filters[d.Range].hasIntent(d.ReadPosition())
		case message.ReleaseKind:
			isNeeded = d.ReadNumber() > e.filters[d.Range].releasedIndex
		case message.RaftKind, message.DurableKind, message.FeedEntryKind, message.UncommittedEntryKind, message.ProposalKind:
			isNeeded = true
		default:
		}
		if !isNeeded {
			continue
		}
		if r := e.replicas[d.Range].Load(); r != nil && (len(replicas) == 0 || r != replicas[len(replicas)-1]) {
			replicas = append(replicas, r)
		}
	}
	e.prefetchedReplicas = replicas
	if !hasAcknowledgements {
		prefetchRecipients(replicas, from, channel)
	} else if from.voterStream != nil {
		prefetchSubscriber(replicas, from.voterStream.subscriberIndex)
	}
}

func prefetchRecipients(replicas []*replica, from *peer, channel transport.Channel) {
	for _, r := range replicas {
		cpucache.Prefetch(r)
	}
	for _, r := range replicas {
		r.follower.tail.PrefetchSlots()
		if v := r.voter; channel == transport.LeaseChannel {
			cpucache.PrefetchSlice(r.voterSubscriptions)
			cpucache.PrefetchTail(r.state.Intents.GetLastRun(), 1)
			r.promises.PrefetchPromises()
		} else if channel == transport.FeedChannel {
			cpucache.PrefetchTail(r.state.Log.Decoded, 0)
			prefetchFirstIntents(r, 2)
		} else if v != nil {
			cpucache.PrefetchPrefix(v, unsafe.Offsetof(v.recovery))
			cpucache.PrefetchStart(r.state.BaseMembership)
		}
	}
	for _, r := range replicas {
		r.follower.tail.PrefetchEntries()
		if v := r.voter; channel == transport.RaftChannel && r.isVoting() {
			v.releaseTracker.PrefetchAcks()
			cpucache.Prefetch(v.raft)
			cpucache.PrefetchStart(v.leader)
		}
	}
	for _, r := range replicas {
		if channel == transport.RaftChannel && r.isVoting() && r.voter.leaderPeer == from {
			r.voter.raft.PrefetchState()
		}
	}
}

// prefetchSubscriber covers what an acknowledgement needs, of which a voter receives one from each site.
func prefetchSubscriber(replicas []*replica, subscriberIndex int) {
	for _, r := range replicas {
		cpucache.PrefetchStart(&r.subscribers)
		cpucache.PrefetchStart(&r.voter)
	}
	for _, r := range replicas {
		if subscriberIndex < len(r.subscribers) && r.voter != nil {
			cpucache.PrefetchStart(&r.subscribers[subscriberIndex])
			cpucache.PrefetchStart(r.voter)
		}
	}
}

func prefetchFirstIntents(r *replica, count int) {
	run := r.state.Intents.GetLastRun()
	cpucache.PrefetchSlice(run[:min(len(run), count)])
}
