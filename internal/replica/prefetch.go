package replica

import (
	"leasekv/internal/core/rangelog"
	"leasekv/internal/cpucache"
	"leasekv/internal/message"
)

// A write visits its range about ten times, and each visit follows a dozen pointers to memory that the other ranges and
// the values have evicted from the processor's cache. So the engine prefetches a batch of ranges one level of pointers
// at a time, and the misses of a level overlap. Nothing here changes the protocol's state. See journal/engine-cost.md.

const (
	// These bound a batch to a part of the second-level cache.
	prefetchBatchLength     = 32
	maxPrefetchedPerMessage = 256
	// prefetchedEntryCount bounds the work for a range with many pending entries.
	prefetchedEntryCount = 2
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
	var replicas [prefetchBatchLength]*replica
	for index, v := range voters {
		replicas[index] = v.replica
	}
	prefetchReplicas(replicas[:len(voters)])
	for _, r := range replicas[:len(voters)] {
		cpucache.PrefetchSlice(r.subscribers)
	}
}

func prefetchReplicas(replicas []*replica) {
	for _, r := range replicas {
		cpucache.Prefetch(r)
	}
	for _, r := range replicas {
		cpucache.PrefetchSlice(r.links)
		r.promises.PrefetchPromises()
		cpucache.PrefetchTail(r.Log.Entries, 16)
		cpucache.PrefetchTail(r.Intents, 8)
		cpucache.PrefetchSlice(r.waiters[:min(len(r.waiters), 1)])
		if r.IsLoaded {
			cpucache.Prefetch(&r.BaseMembership.Voters)
		}
		if v := r.voter; v != nil {
			cpucache.PrefetchBetween(v, &v.recovery)
		}
	}
	for _, r := range replicas {
		if !r.IsLoaded {
			continue
		}
		cpucache.PrefetchSlice(r.BaseMembership.Voters)
		prefetchEntries(&r.Log, r.Visible.Index)
		prefetchEntries(&r.Log, r.ReleasedIndex)
		prefetchEntries(&r.Log, r.Log.GetLastIndex())
		if len(r.waiters) > 0 {
			cpucache.Prefetch(r.waiters[0])
		}
		if v := r.voter; v != nil {
			cpucache.PrefetchTail(v.log.Entries, 8)
			v.PrefetchAcks()
		}
	}
	for _, r := range replicas {
		if v := r.voter; v != nil {
			prefetchEntries(&v.log.Log, r.Log.GetLastIndex()+1)
			prefetchEntries(&v.log.Log, v.log.GetLastIndex())
		}
	}
}

func prefetchEntries(log *rangelog.Log, firstIndex uint64) {
	entries := log.GetEntriesAfter(max(firstIndex, log.Base.Index+1) - 1)
	for _, next := range entries[:min(len(entries), prefetchedEntryCount)] {
		cpucache.Prefetch(next)
	}
}

// prefetchMessage prefetches for the frequent records of a message. It reads its own copy of the decoder.
func (e *Engine) prefetchMessage(from *peer, d message.Decoder) {
	var buffer [maxPrefetchedPerMessage]*replica
	replicas, hasAcknowledgements := buffer[:0], false
	for len(replicas) < len(buffer) && d.ReadNext() {
		isNeeded := false
		switch d.Kind {
		case message.AcknowledgeKind:
			isNeeded, hasAcknowledgements = true, true
		case message.KeyIntentKind:
			isNeeded = !e.filters[d.Range].hasIntent(d.ReadPosition())
		case message.ReleaseKind:
			isNeeded = d.ReadNumber() > e.filters[d.Range].releasedIndex
		case message.RaftKind, message.DurableKind, message.FeedEntryKind, message.ProposalKind:
			isNeeded = true
		default:
		}
		if r := e.replicas[d.Range].Load(); isNeeded && r != nil && (len(replicas) == 0 || r != replicas[len(replicas)-1]) {
			replicas = append(replicas, r)
		}
	}
	if !hasAcknowledgements {
		prefetchReplicas(replicas)
	} else if from.voterStream != nil {
		prefetchSubscriber(replicas, from.voterStream.subscriberIndex)
	}
}

// prefetchSubscriber covers what an acknowledgement needs, of which a voter receives one from each site.
func prefetchSubscriber(replicas []*replica, subscriberIndex int) {
	for _, r := range replicas {
		if subscriberIndex < len(r.subscribers) && r.voter != nil {
			cpucache.Prefetch(&r.subscribers[subscriberIndex].acknowledged)
			cpucache.PrefetchBetween(&r.voter.raft, &r.voter.blockerExpiresAt)
		}
	}
}
