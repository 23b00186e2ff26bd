package logstore

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// visitExpiringEntries calls visit for the entries that expire up to lastSecond, until it returns false. It searches only
// the pages whose bound allows any. It resets each bound before it visits the entries, so a concurrent Apply either is
// seen or lowers the bound again.
func (s *Store) visitExpiringEntries(rangeID topology.RangeID, lastSecond expirySecond, visit func(entry) bool) {
	index := s.getRange(rangeID)
	if index == nil {
		return
	}
	index.expiryMutex.Lock()
	defer index.expiryMutex.Unlock()
	if index.earliestExpiry.Load() > lastSecond {
		return
	}
	index.earliestExpiry.Store(noExpiry)
	isVisiting := true
	for _, current := range index.iteratePages(0) {
		if isVisiting && current.earliestExpiry.Load() <= lastSecond {
			current.earliestExpiry.Store(noExpiry)
			for candidate := range current.iterateEntries() {
				lowerExpiry(&current.earliestExpiry, candidate.expiry)
				isVisiting = isVisiting && (candidate.expiry > lastSecond || visit(candidate))
			}
		}
		lowerExpiry(&index.earliestExpiry, current.earliestExpiry.Load())
	}
}

// VisitExpiringKeys implements storage.Store. It reads the records of the seconds that the interval touches.
func (s *Store) VisitExpiringKeys(rangeID topology.RangeID, after, until int64, visit func(*storage.Write) bool) (err error) {
	var buffer []byte
	firstSecond := getExpirySecond(after + 1)
	s.visitExpiringEntries(rangeID, getExpirySecond(max(until, 1)), func(candidate entry) bool {
		if candidate.expiry < firstSecond {
			return true
		}
		var write storage.Write
		_, _, err = s.readCurrent(rangeID, candidate.getFingerprint(), &buffer, &write)
		return err == nil && (write.ExpiresAt <= after || write.ExpiresAt > until || visit(&write))
	})
	return err
}

// CountExpiredKeys implements storage.Store. It reads only the records that expire in the second of until.
func (s *Store) CountExpiredKeys(rangeID topology.RangeID, until int64, beforeVersion uint64) (keyCount int64, err error) {
	var buffer []byte
	var write storage.Write
	partialSecond := getExpirySecond(until + 1)
	s.visitExpiringEntries(rangeID, getExpirySecond(max(until, 1)), func(candidate entry) bool {
		isExpired := candidate.version < beforeVersion
		if isExpired && candidate.expiry == partialSecond {
			_, _, err = s.readCurrent(rangeID, candidate.getFingerprint(), &buffer, &write)
			isExpired = 0 < write.ExpiresAt && write.ExpiresAt <= until
		}
		if isExpired {
			keyCount++
		}
		return err == nil
	})
	return keyCount, err
}
