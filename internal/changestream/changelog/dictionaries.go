package changelog

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// The records of a range outlive the node's copy of it, which has the dictionaries of their values. The archive therefore takes over
// those dictionaries, and keeps them as long as any record.

const (
	// dictionaryNameFormat has a range that has used the dictionary, which determines its keyspace, and the DictionaryID.
	// The content is a compression.Set of that dictionary, so damage changes the ID.
	dictionaryNameFormat = "range%d-%016x.dictionary"
	// legacyDictionaryNameFormat is that of release ef148fdb. Such a file has unknownRange.
	legacyDictionaryNameFormat = "%016x.dictionary"
	unknownRange               = ^topology.RangeID(0)
)

type dictionaryFile struct {
	*compression.Dictionary
	rangeID    topology.RangeID
	modifiedAt time.Time
}

// IsArchiving reports whether the log keeps the records of the range in files.
func (l *Log) IsArchiving(rangeID topology.RangeID) bool {
	if l.archive == nil || !l.isRangeRetained(rangeID) {
		return false
	}
	l.archive.mutex.Lock()
	defer l.archive.mutex.Unlock()
	return l.archive.isActive
}

// RetainDictionaries precedes the deletion of set from the store. It requires that IsArchiving has reported true.
func (l *Log) RetainDictionaries(rangeID topology.RangeID, set compression.Set) {
	a := l.archive
	a.dictionaryMutex.Lock()
	defer a.dictionaryMutex.Unlock()
	for _, member := range set {
		file, isKnown := a.dictionaries[member.ID]
		if !isKnown {
			file.rangeID = rangeID
		}
		path, now := a.getDictionaryPath(file.rangeID, member.ID), time.Now()
		if file.Dictionary == nil || os.Chtimes(path, now, now) != nil {
			if err := os.WriteFile(path, compression.Set{member}.Encode(), disk.PrivateFileMode); err != nil {
				a.logger.Warn("a dictionary of the change history is only in memory", "error", err)
			}
		}
		a.dictionaries[member.ID] = dictionaryFile{member.Dictionary, file.rangeID, now}
	}
}

// FindDictionary returns a dictionary from RetainDictionaries, or nil.
func (l *Log) FindDictionary(id compression.DictionaryID) *compression.Dictionary {
	if l.archive == nil {
		return nil
	}
	l.archive.dictionaryMutex.Lock()
	defer l.archive.dictionaryMutex.Unlock()
	return l.archive.dictionaries[id].Dictionary
}

func (a *Archive) getDictionaryPath(rangeID topology.RangeID, id compression.DictionaryID) string {
	if rangeID == unknownRange {
		return filepath.Join(a.path, fmt.Sprintf(legacyDictionaryNameFormat, id))
	}
	return filepath.Join(a.path, fmt.Sprintf(dictionaryNameFormat, rangeID, id))
}

// loadDictionary lists a damaged file without a dictionary, so that it is deleted in time.
func (a *Archive) loadDictionary(rangeID topology.RangeID, id compression.DictionaryID, modifiedAt time.Time) {
	path := a.getDictionaryPath(rangeID, id)
	if loaded, isDuplicate := a.dictionaries[id]; isDuplicate { // A downgraded node has written it under the legacy name too.
		_ = os.Remove(a.getDictionaryPath(loaded.rangeID, id)) // The next start tries again.
		if loaded.modifiedAt.After(modifiedAt) {
			modifiedAt = loaded.modifiedAt
		}
	}
	content, readErr := os.ReadFile(path)
	set, decodeErr := new(compression.Registry).DecodeSet(content)
	if a.dictionaries[id] = (dictionaryFile{set.FindDictionary(id), rangeID, modifiedAt}); a.dictionaries[id].Dictionary == nil {
		a.logger.Warn("skipping an unreadable dictionary of the change history", "path", path, "error", cmp.Or(readErr, decodeErr))
	}
}

func (a *Archive) deleteExpiredDictionaries(now time.Time, isActive bool) error {
	return a.deleteDictionaries(func(file dictionaryFile) bool { return !isActive || now.Sub(file.modifiedAt) > MaxRetention })
}

func (a *Archive) deleteDictionaries(isSelected func(dictionaryFile) bool) (err error) {
	a.dictionaryMutex.Lock()
	defer a.dictionaryMutex.Unlock()
	for id, file := range a.dictionaries {
		if isSelected(file) {
			delete(a.dictionaries, id)
			err = cmp.Or(os.RemoveAll(a.getDictionaryPath(file.rangeID, id)), err)
		}
	}
	return err
}
