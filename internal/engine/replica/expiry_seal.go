package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/expiryscan"
)

const expiryScanInterval = 250 * time.Millisecond

// expiryState is the node-level state of rule R10.
type expiryState struct {
	lastPauseAt       clock.Instant // The end of the last pause in which the origins may have taken this node as failed.
	lastPauseDuration time.Duration
	nextScanAt        clock.Instant
	isScanning        bool
	scanCursor        int // The index in replicaList at which deletions continue.
	deletions         deletionPacer
	unsealedReplicas  []*replica // Those with unsealedExpirations.
	delayedReads      []delayedRead
	history           expirationHistory
}

// rangeExpiry is a leader's progress through the expiration times of one range. Times are in Unix milliseconds.
type rangeExpiry struct {
	unsealedExpirations []int64 // Sorted.
	// unsampledUntil ends the last interval whose expiration times the sample does not represent.
	unsampledUntil int64
	scanProgress   expiryscan.Progress
	// unrecordedUntil bounds the expiration times of the entries that expiryState.history never had.
	unrecordedUntil int64
	// protectedSince began a series of scans whose deletions a waiting write has prevented, the last at lastProtectedAt.
	protectedSince, lastProtectedAt clock.Instant
}

// runExpiry proposes the seals and deletions that are due.
func (e *Engine) runExpiry() {
	if len(e.maintenance.expiry.unsealedReplicas) > 0 && e.clock.expiryTime.IsBounded() {
		e.proposeSeals()
	}
	if e.clock.now < e.maintenance.expiry.nextScanAt || e.maintenance.expiry.isScanning || e.clock.expiryTime == clock.Unbounded {
		return
	}
	earliest, replicas := time.Duration(e.clock.expiryTime.Earliest), e.replicaList
	scan := &expiryscan.Scan{
		Store: e.options.Store, StartedAt: e.clock.now, ExpiredUntil: earliest.Milliseconds(), MaxDeletionBytes: maxConcurrentLoadSize, Cursor: e.maintenance.expiry.scanCursor,
	}
	e.maintenance.expiry.deletions.setLimits(scan)
	if e.visibility.Load().Mode != ScheduleNone && e.clock.expiryTime.IsBounded() {
		// The store indexes expiration times by whole seconds.
		scan.SampledUntil = (earliest + rangelog.SealLimit + 2*expiryScanInterval + time.Second).Truncate(time.Second).Milliseconds() - 1
	}
	e.maintenance.expiry.isScanning, e.maintenance.expiry.nextScanAt = true, e.clock.now.Add(expiryScanInterval)
	var results []expiryscan.Result
	e.run(ReadQueue, func() (err error) {
		results, err = scan.ScanRanges(len(replicas), func(index int) expiryscan.Range {
			r := replicas[index]
			return expiryscan.Range{ID: r.id, IsLeader: r.isLeader.Load(), Progress: &r.expiry.scanProgress}
		})
		return err
	}, func() { e.finishExpiryScan(scan, results) })
}

func (e *Engine) finishExpiryScan(scan *expiryscan.Scan, results []expiryscan.Result) {
	e.maintenance.expiry.isScanning, e.maintenance.expiry.scanCursor = false, scan.Cursor
	if delay, hasBacklog := e.maintenance.expiry.deletions.chargeScan(scan); hasBacklog {
		e.maintenance.expiry.nextScanAt = scan.StartedAt.Add(delay)
	}
	for _, result := range results {
		r := e.getReplica(result.RangeID)
		r.expiry.unsampledUntil = cmp.Or(result.UnsampledUntil, r.expiry.unsampledUntil)
		r.queueExpirations(result.Expirations)
		r.submitDeletions(result.Deletions, scan.ExpiredUntil)
	}
}

// queueExpirations makes the leader seal each of expirations shortly before it.
func (r *replica) queueExpirations(expirations []int64) {
	if len(r.expiry.unsealedExpirations) == 0 && len(expirations) > 0 {
		r.engine.maintenance.expiry.unsealedReplicas = append(r.engine.maintenance.expiry.unsealedReplicas, r)
	}
	r.expiry.unsealedExpirations = append(r.expiry.unsealedExpirations, expirations...)
	slices.Sort(r.expiry.unsealedExpirations)
	r.expiry.unsealedExpirations = slices.Compact(r.expiry.unsealedExpirations)
}

// getSealLimit returns the latest expiration time that a seal may cover now, in Unix milliseconds.
func (e *Engine) getSealLimit() int64 {
	return (time.Duration(e.clock.expiryTime.Earliest) + rangelog.SealLimit).Milliseconds()
}

// proposeSeals seals each expiration time as late as the holders can still learn of that in time, because a write of a sealed
// key waits for its expiration time. When many ranges share an expiration time it starts earlier, and spreads them over several ticks.
func (e *Engine) proposeSeals() {
	budget := e.tickBudget.seals
	advance := e.scheduler.visibility.GetLead() + e.scheduler.visibility.GetHotGrid() + e.timing.GetRenewalInterval()*time.Duration(2+len(e.maintenance.expiry.unsealedReplicas)/budget)
	getSealTime := func(advance time.Duration) int64 {
		return min((time.Duration(e.clock.expiryTime.Latest) + advance).Milliseconds(), e.getSealLimit())
	}
	advance = e.options.PolicyOverride.ApplyToDuration(advance, 4*rangelog.SealLimit)
	// Sealing half a lead beyond what is due bounds the rate of seals in a range whose keys expire continuously.
	dueUntil, maxUntil := getSealTime(advance), getSealTime(advance+e.scheduler.visibility.GetLead()/2)
	var continued []*replica
	e.maintenance.expiry.unsealedReplicas = slices.DeleteFunc(e.maintenance.expiry.unsealedReplicas, func(r *replica) bool {
		if budget == 0 || r.expiry.unsealedExpirations[0] > dueUntil {
			return false
		}
		budget--
		if r.proposeSeal(maxUntil); len(r.expiry.unsealedExpirations) > 0 {
			continued = append(continued, r)
		}
		return true
	})
	e.maintenance.expiry.unsealedReplicas = append(e.maintenance.expiry.unsealedReplicas, continued...)
}

// proposeSeal seals the queued expiration times up to maxUntil, as far as the waiting writes allow.
func (r *replica) proposeSeal(maxUntil int64) {
	v := r.voter
	if v == nil || v.leader == nil {
		r.expiry.unsealedExpirations = nil
		return
	}
	if v.processReady(); !v.canPropose() {
		return
	}
	if r.expiry.unsealedExpirations[0] <= r.expiry.unsampledUntil { // Any millisecond may be an expiration time, so seal as far as possible, which needs the fewest entries.
		until := min(r.expiry.unsampledUntil, r.engine.getSealLimit())
		maxUntil = max(maxUntil, until)
		r.queueExpirations([]int64{until, min(until+1, r.expiry.unsampledUntil)})
	}
	if count, _ := slices.BinarySearch(r.expiry.unsealedExpirations, v.limitExpiryTime(maxUntil)+1); count > 0 {
		v.proposeData(rangelog.EncodeSeal(r.expiry.unsealedExpirations[count-1]))
		r.expiry.unsealedExpirations = r.expiry.unsealedExpirations[count:]
	}
}
