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

// dictionaryNameFormat has the DictionaryID. The content is a compression.Set of that dictionary, so damage changes the ID.
const dictionaryNameFormat = "%016x.dictionary"

type dictionaryFile struct {
	*compression.Dictionary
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
func (l *Log) RetainDictionaries(set compression.Set) {
	a := l.archive
	a.dictionaryMutex.Lock()
	defer a.dictionaryMutex.Unlock()
	for _, member := range set {
		path, now := a.getDictionaryPath(member.ID), time.Now()
		if a.dictionaries[member.ID].Dictionary == nil || os.Chtimes(path, now, now) != nil {
			if err := os.WriteFile(path, compression.Set{member}.Encode(), disk.PrivateFileMode); err != nil {
				a.logger.Warn("a dictionary of the change history is only in memory", "error", err)
			}
		}
		a.dictionaries[member.ID] = dictionaryFile{member.Dictionary, now}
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

func (a *Archive) getDictionaryPath(id compression.DictionaryID) string {
	return filepath.Join(a.path, fmt.Sprintf(dictionaryNameFormat, id))
}

// loadDictionary lists a damaged file without a dictionary, so that it is deleted in time.
func (a *Archive) loadDictionary(id compression.DictionaryID, modifiedAt time.Time) {
	content, readErr := os.ReadFile(a.getDictionaryPath(id))
	set, decodeErr := new(compression.Registry).DecodeSet(content)
	if a.dictionaries[id] = (dictionaryFile{set.FindDictionary(id), modifiedAt}); a.dictionaries[id].Dictionary == nil {
		a.logger.Warn("skipping an unreadable dictionary of the change history", "path", a.getDictionaryPath(id), "error", cmp.Or(readErr, decodeErr))
	}
}

func (a *Archive) deleteExpiredDictionaries(now time.Time, isActive bool) (err error) {
	a.dictionaryMutex.Lock()
	defer a.dictionaryMutex.Unlock()
	for id, file := range a.dictionaries {
		if !isActive || now.Sub(file.modifiedAt) > MaxRetention {
			delete(a.dictionaries, id)
			err = cmp.Or(os.RemoveAll(a.getDictionaryPath(id)), err)
		}
	}
	return err
}
