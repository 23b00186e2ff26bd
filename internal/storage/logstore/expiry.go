package logstore

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
)

// VisitExpiringKeys implements storage.Store. It reads the records of the seconds that the interval touches.
func (s *Store) VisitExpiringKeys(rangeID topology.RangeID, after, until int64, visit func(*storage.Write) bool) (err error) {
	var buffer []byte
	firstSecond := index.GetExpirySecond(after + 1)
	s.visitExpiringEntries(rangeID, index.GetExpirySecond(max(until, 1)), func(candidate index.Entry) bool {
		if candidate.Expiry < firstSecond {
			return true
		}
		var write storage.Write
		_, _, err = s.readCurrent(rangeID, candidate.GetFingerprint(), &buffer, &write)
		return err == nil && (write.ExpiresAt <= after || write.ExpiresAt > until || visit(&write))
	})
	return err
}

// CountExpiredKeys implements storage.Store. It reads only the records that expire in the second of until.
func (s *Store) CountExpiredKeys(rangeID topology.RangeID, until int64, beforeVersion uint64) (keyCount int64, err error) {
	var buffer []byte
	var write storage.Write
	partialSecond := index.GetExpirySecond(until + 1)
	s.visitExpiringEntries(rangeID, index.GetExpirySecond(max(until, 1)), func(candidate index.Entry) bool {
		isExpired := candidate.Version < beforeVersion
		if isExpired && candidate.Expiry == partialSecond {
			_, _, err = s.readCurrent(rangeID, candidate.GetFingerprint(), &buffer, &write)
			isExpired = 0 < write.ExpiresAt && write.ExpiresAt <= until
		}
		if isExpired {
			keyCount++
		}
		return err == nil
	})
	return keyCount, err
}

func (s *Store) visitExpiringEntries(rangeID topology.RangeID, lastSecond index.ExpirySecond, visit func(index.Entry) bool) {
	if storedRange := s.getRange(rangeID); storedRange != nil {
		storedRange.table.VisitExpiringEntries(lastSecond, visit)
	}
}
