package backup

import (
	"context"
	"math"
	"sync"

	"github.com/leasekv/leasekv/internal/changestream"
)

// renewalMarkerTime is the time of a record that is no write, so no point includes it. It follows a change whose entry renewed a
// deadline before its own time, and has that deadline as ExpiresAt. From then on, a cut has all earlier changes of the range.
const renewalMarkerTime changestream.Time = math.MaxInt64

func newRenewalMarker(change changestream.Change) storedRecord {
	return storedRecord{changestream.Record{Key: change.Key, ExpiresAt: change.RenewedExpiration}, renewalMarkerTime}
}

// findRenewals sets renewalAddresses from the files at fileIndexes.
func (r *stateReader) findRenewals(ctx context.Context, fileIndexes []int) error {
	var mutex sync.Mutex
	return runConcurrently(ctx, len(fileIndexes), transferCount, func(ctx context.Context, index int) error {
		return r.visitRecords(ctx, r.files[fileIndexes[index]].dataFile, func(recordIndex int, record storedRecord) error {
			if record.time == renewalMarkerTime && record.ExpiresAt <= r.point.time {
				mutex.Lock()
				defer mutex.Unlock()
				rangeID := r.getRange(record.Key)
				r.renewalAddresses[rangeID] = max(r.renewalAddresses[rangeID], newRecordAddress(fileIndexes[index], recordIndex))
			}
			return nil
		})
	})
}

// isInCut reports whether the state at the point includes record.
func (r *stateReader) isInCut(record storedRecord, address recordAddress) bool {
	return record.time <= r.point.time || record.time != renewalMarkerTime && address < r.renewalAddresses[r.getRange(record.Key)]
}
