package settings

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

// The keys of Settings.ChangedAt are leasePeriodKey, standbyDelayKey, LeaderSitesKey, visibilityKey, and userKeyPrefix with a user's name.
const (
	visibilityKey = "visibility"
	userKeyPrefix = "user "
	// changeMemory bounds the age of the elements of Settings.ChangedAt, which has removed users too.
	changeMemory = 90 * 24 * time.Hour
)

func (s *Settings) isForgotten(changedAt uint64) bool {
	return changedAt+uint64(changeMemory.Microseconds()) < s.Timestamp
}

// recordChange notes in the successor s that change sets key. It refuses a change that a later command has overtaken.
func (s *Settings) recordChange(key string, change Change) error {
	if changedAt := s.ChangedAt[key]; change.SeenTimestamp != 0 && changedAt > change.SeenTimestamp && changedAt != s.Timestamp {
		return fmt.Errorf("another command has changed %s since this one started; check it, and repeat the command if it still applies", key)
	}
	updated := map[string]uint64{}
	maps.Copy(updated, s.ChangedAt)
	maps.DeleteFunc(updated, func(_ string, changedAt uint64) bool { return s.isForgotten(changedAt) })
	updated[key], s.ChangedAt = s.Timestamp, updated
	return nil
}

// keepLaterChanges copies into s, the unpublished result of a merge, each user and setting that own has changed later.
func (s *Settings) keepLaterChanges(own *Settings) (isChanged bool) {
	changedAt := map[string]uint64{}
	maps.Copy(changedAt, s.ChangedAt)
	for _, key := range slices.Sorted(maps.Keys(own.ChangedAt)) {
		if own.ChangedAt[key] <= changedAt[key] || s.isForgotten(own.ChangedAt[key]) {
			continue
		}
		changedAt[key], isChanged = own.ChangedAt[key], true
		switch key {
		case leasePeriodKey:
			s.LeasePeriods.Current = cmp.Or(own.LeasePeriods.Current, s.LeasePeriods.Current)
		case standbyDelayKey:
			s.StandbyDelay = own.StandbyDelay
		case LeaderSitesKey:
			s.LeaderSites = own.LeaderSites
		case visibilityKey:
			s.Visibility = own.Visibility
		default:
			s.Users = copyUser(s.Users, own.Users, strings.TrimPrefix(key, userKeyPrefix))
		}
	}
	if !isChanged {
		return false
	}
	if s.ChangedAt = changedAt; len(s.Users) == 0 { // Each side has removed the other's last user.
		s.Users = own.Users
	}
	// Nodes with equal timestamps exchange nothing, so different results need different ones.
	s.Timestamp += uint64(crc32.ChecksumIEEE(s.Encode()) % (1 << 20))
	return true
}

// copyUser returns entries with the state that the named user has in source.
func copyUser(entries, source []security.UserEntry, name string) []security.UserEntry {
	hasName := func(entry security.UserEntry) bool { return entry.Name == name }
	entries = slices.DeleteFunc(slices.Clone(entries), hasName)
	if index := slices.IndexFunc(source, hasName); index >= 0 {
		entries = append(entries, source[index])
	}
	return entries
}
