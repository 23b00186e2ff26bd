package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/expiryscan"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

const (
	// baseDeletionRate, in keys per second, keeps a mass expiry from delaying reads (journal/mass-expiry.md).
	baseDeletionRate = 10000
	// After scanKeyCount keys, and those that the creation rate adds, a scan deletes in no further range.
	scanKeyCount = 512
	// basePendingKeyCount bounds the keys of all deletions in progress, apart from those that the creation rate adds.
	basePendingKeyCount = 16 * expiryscan.MaxRangeKeyCount
)

// deletionPacer limits the deletions of expired keys to baseDeletionRate plus the rate at which this leader writes expiring
// keys. So they keep pace with any rate that it accepts, also in one range.
type deletionPacer struct {
	// created has the expiring keys that were written since sampledAt, and creationRate those of an earlier second.
	created, creationRate expiryscan.Volume
	sampledAt, scannedAt  clock.Instant
	pendingKeyCount       int
	// failedKeyCount keys may be deleted beyond the rate, because an overload has refused as many.
	failedKeyCount int
}

func (d *deletionPacer) countCreatedKeys(proposed *rangelog.Entry) {
	for index := range proposed.Writes {
		if record := &proposed.Writes[index].Record; record.ExpiresAt != 0 {
			d.created.KeyCount, d.created.ValueBytes = d.created.KeyCount+1, d.created.ValueBytes+compression.GetPlainSize(record)
		}
	}
}

func (d *deletionPacer) setLimits(scan *expiryscan.Scan) {
	if elapsed := scan.StartedAt.Sub(d.sampledAt); elapsed >= time.Second {
		getRate := func(amount int) int { return int(float64(amount) / elapsed.Seconds()) }
		d.creationRate = expiryscan.Volume{KeyCount: getRate(d.created.KeyCount), ValueBytes: getRate(d.created.ValueBytes)}
		d.created, d.sampledAt = expiryscan.Volume{}, scan.StartedAt
	}
	// A late scan makes up for its delay, as on a busy node.
	interval := min(max(scan.StartedAt.Sub(d.scannedAt), time.Second/10), time.Second)
	extraKeyCount := int(float64(d.creationRate.KeyCount) * interval.Seconds())
	d.scannedAt = scan.StartedAt
	timeoutSeconds := int(clientTimeout/time.Second) + 1 // Of a deletion.
	freeKeyCount := basePendingKeyCount + timeoutSeconds*d.creationRate.KeyCount - d.pendingKeyCount
	d.failedKeyCount = min(d.failedKeyCount, d.creationRate.KeyCount)
	if freeKeyCount > 0 {
		scan.Extra = expiryscan.Volume{KeyCount: min(extraKeyCount+d.failedKeyCount, freeKeyCount), ValueBytes: timeoutSeconds * d.creationRate.ValueBytes}
		scan.MaxKeyCount = scanKeyCount + scan.Extra.KeyCount
	}
}

// chargeScan returns the time from the start of scan to the next, which applies if expired keys may remain.
func (d *deletionPacer) chargeScan(scan *expiryscan.Scan) (delay time.Duration, hasBacklog bool) {
	repeatedCount := min(scan.KeyCount, d.failedKeyCount)
	d.failedKeyCount -= repeatedCount
	delay = time.Duration(scan.KeyCount-repeatedCount) * time.Second / time.Duration(baseDeletionRate+d.creationRate.KeyCount)
	return delay, scan.KeyCount >= max(scan.MaxKeyCount, scanKeyCount)
}

// overloadDeletionLag exceeds the time by which a waiting write can follow an expiration time that it protects (rule R10).
const overloadDeletionLag = clientTimeout + time.Second

// admitDeletions reports whether no waiting write may renew a key of a scan up to expiredUntil. In an overload some write
// always may, so once that has lasted longer than any single write, the next scans take only keys that are too old for it.
func (r *replica) admitDeletions(expiredUntil int64) bool {
	v, expiry, now := r.voter, &r.expiry, r.engine.clock.now
	if v == nil || v.leader == nil {
		return false
	}
	limit, scannedUntil := v.limitExpiryTime(expiredUntil), expiredUntil-expiry.scanProgress.DeletionLag
	if limit < expiredUntil {
		if now.Sub(expiry.lastProtectedAt) > clientTimeout/2 {
			expiry.protectedSince = now
		}
		expiry.lastProtectedAt = now
	}
	expiry.scanProgress.DeletionLag = 0
	if now.Sub(expiry.lastProtectedAt) <= clientTimeout/2 && now.Sub(expiry.protectedSince) > clientTimeout {
		expiry.scanProgress.DeletionLag = overloadDeletionLag.Milliseconds()
	}
	return limit >= scannedUntil
}

// submitDeletions submits ordinary writes, so admission paces them, and a key that was written meanwhile stays.
func (r *replica) submitDeletions(deletions []*expiryscan.Deletion, expiredUntil int64) {
	e, pacer := r.engine, &r.engine.maintenance.expiry.deletions
	isAllowed := len(deletions) > 0 && r.admitDeletions(expiredUntil)
	for _, deletion := range deletions {
		if !isAllowed {
			deletion.IsFinished.Store(true)
			continue
		}
		keyCount := len(deletion.Request.Keys)
		pacer.pendingKeyCount += keyCount
		e.startOperation(deletion.Request, message.FromRemoteSite, clientTimeout, func(reply []byte, _ message.Outcome) {
			pacer.pendingKeyCount -= keyCount
			if len(reply) > 0 && reply[0] == '-' {
				pacer.failedKeyCount += keyCount
			}
			deletion.IsFinished.Store(true)
		})
	}
}
