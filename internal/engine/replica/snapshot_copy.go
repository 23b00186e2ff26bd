package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/clock"
)

// copyState follows the whole snapshots of this node, from when a range lacks a copy until none does.
type copyState struct {
	startedAt, nextCheckAt    clock.Instant // startedAt is zero while no copy is in progress.
	missingCount, copiedCount int
	// storedBytes includes the unfinished snapshots, and copiedBytes does not.
	storedBytes, copiedBytes, unfinishedBytes uint64
	isYielding                                bool
}

// startCopyIfMissing is called at each tick of a range that is behind.
func (r *replica) startCopyIfMissing() {
	if e := r.engine; !r.state.IsLoaded && r.follower.isSnapshotPending && e.copy.startedAt == 0 {
		e.copy.startedAt = e.clock.now
	}
}

func (e *Engine) checkCopyIfDue() {
	if e.copy.startedAt == 0 || e.clock.now < e.copy.nextCheckAt {
		return
	}
	var missing []*replica
	e.copy.unfinishedBytes = 0
	for _, r := range e.replicaList {
		if !r.state.IsLoaded && r.follower.source != nil {
			if missing = append(missing, r); r.follower.install != nil {
				e.copy.unfinishedBytes += r.follower.install.storedBytes
			}
		}
	}
	if len(missing) == 0 {
		e.copy = copyState{}
		return
	}
	e.copy.missingCount, e.copy.nextCheckAt = len(missing), e.clock.now.Add(e.timing.Period/8)
	e.copy.isYielding = e.hasLiveBacklog()
	// The snapshots of a small copy, and the last ones of a large copy, are probably in flight already.
	remaining, isKnown := e.estimateCopyTime()
	if e.clock.now.Sub(e.copy.startedAt) > e.timing.Period/2 && (!isKnown || remaining > e.timing.Period/2) {
		e.balanceCopySources(missing)
	}
}

// balanceCopySources evens out the voters' queues, so each sends a share that is proportional to the rate of its path.
// It moves the latest requests, which are the last to be sent. chooseSource takes over once a range has its copy.
func (e *Engine) balanceCopySources(missing []*replica) {
	queueLengths := map[*peer]int{}
	for _, r := range missing {
		queueLengths[r.follower.source]++
	}
	slices.SortFunc(missing, func(left, right *replica) int { return cmp.Compare(right.follower.sequence, left.follower.sequence) })
	for _, r := range missing {
		if !r.follower.isSnapshotPending || r.follower.install != nil || e.clock.now < r.follower.keepsSourceUntil {
			continue
		}
		best := r.follower.source
		for index := range r.voterSubscriptions {
			if l := &r.voterSubscriptions[index]; queueLengths[l.peer] < queueLengths[best] && e.isCopySource(l) {
				best = l.peer
			}
		}
		if queueLengths[best]+1 < queueLengths[r.follower.source] {
			queueLengths[r.follower.source]--
			queueLengths[best]++
			r.setSource(best)
			r.follower.keepsSourceUntil = e.clock.now.Add(best.roundTrip.GetEstimate() + e.getSilenceTimeout(best))
		}
	}
}

func (e *Engine) isCopySource(l *voterSubscription) bool {
	p := l.peer
	isCatchingUp := p.isCatchingUp && e.clock.now.Sub(p.stableSince) > e.timing.Period // Until then, every new peer has the flag.
	return p != e.self && p.isResponsive() && p.health < impaired && !p.isCongested && !isCatchingUp && l.IsCovering && l.avoidedUntil <= e.clock.now
}

// isAwaitingSnapshot includes the time until the source that balanceCopySources chose has answered.
func (r *replica) isAwaitingSnapshot() bool {
	return r.follower.isSnapshotPending || !r.state.IsLoaded && r.follower.source != nil && r.engine.clock.now < r.follower.keepsSourceUntil
}

func (e *Engine) hasLiveBacklog() bool {
	return e.stateWriter.unstoredBytes > e.options.MemoryBytes/16 || slices.ContainsFunc(e.peerList, e.hasFeedBacklog)
}

// hasFeedBacklog reports whether the feed of p arrives, but late.
func (e *Engine) hasFeedBacklog(p *peer) bool {
	s, timeout := p.holderStream, e.timing.GetSilenceTimeout()
	return s != nil && s.feedCompleteAt != 0 && e.clock.now.Sub(p.lastFeedAt) < timeout && p.lastFeedAt.Sub(s.feedCompleteAt) > p.roundTrip.GetEstimate()+timeout
}

// confirmSnapshotBytes returns the total that reopens the voter's snapshot window. While live entries queue for the
// network or the store, it advances once per lease period, which keeps the voter from closing the stream.
func (e *Engine) confirmSnapshotBytes(s *holderStream) uint64 {
	if !e.isInstallStalled() && (!e.copy.isYielding && !e.exclusion.share.isYieldingToReads || e.clock.now.Sub(s.snapshotConfirmedAt) > e.timing.Period) {
		s.confirmedSnapshotBytes, s.snapshotConfirmedAt = s.snapshotBytes, e.clock.now
	}
	return s.confirmedSnapshotBytes
}

// countStoredChunk precedes finishInstall.
func (e *Engine) countStoredChunk(install *snapshotInstall, size uint64, isLast bool) {
	if r := install.replica; r.state.IsLoaded || r.follower.install != install || e.copy.startedAt == 0 {
		return
	}
	install.storedBytes += size
	e.copy.storedBytes += size
	if isLast {
		e.copy.copiedCount, e.copy.missingCount = e.copy.copiedCount+1, max(e.copy.missingCount-1, 0)
		e.copy.copiedBytes += install.storedBytes
	}
}

func (e *Engine) getCopyRate() float64 {
	return float64(e.copy.storedBytes) / max(e.clock.now.Sub(e.copy.startedAt), time.Millisecond).Seconds()
}

// estimateCopyTime assumes that the missing ranges have the mean size of the copied ones.
func (e *Engine) estimateCopyTime() (remaining time.Duration, isKnown bool) {
	c := &e.copy
	if c.copiedCount == 0 {
		return 0, false
	}
	remainingBytes := float64(c.copiedBytes)/float64(c.copiedCount)*float64(c.missingCount) - float64(c.unfinishedBytes)
	return time.Duration(max(remainingBytes, 0) / e.getCopyRate() * float64(time.Second)), true
}

func (e *Engine) getCopyProgress() status.CopyProgress {
	remaining, _ := e.estimateCopyTime()
	return status.CopyProgress{
		CopiedRangeCount: e.copy.copiedCount, UncopiedRangeCount: e.copy.missingCount,
		CopyBytesPerSecond: e.getCopyRate(), CopyRemainingSeconds: remaining.Seconds(),
	}
}
