package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// A leader uses a dictionary from the entry after the one that adds it. It need not wait for the commit: no log has the later
// entry without the earlier one.

// leaderCompression is a leader's knowledge of its range's dictionaries, in one term.
type leaderCompression struct {
	// dictionaries are those at the end of the Raft log, once isLoaded is set.
	dictionaries        compression.Set
	isLoaded, isLoading bool
	// isDisabled is set if the record of dictionaryKey is not a Set. Before cluster version 9, a client could write that key.
	isDisabled bool
	// lastUseIndexes has the last entry of the term that may use or add each dictionary.
	lastUseIndexes map[compression.DictionaryID]uint64
	trial          compression.Trial
	// usage is a scan's result that waits for the load.
	usage *dictionaryUsage
}

// dictionaryUsage describes the records of a range at a position.
type dictionaryUsage struct {
	position        storage.Position
	hasDictionaries bool
	isUsed          map[compression.DictionaryID]bool
}

func (u *dictionaryUsage) addWrite(write *storage.Write) {
	if write.Encoding.IsCompressed() {
		u.isUsed[compression.GetDictionaryID(write.Value)] = true
	} else if slices.Equal(write.Key, dictionaryKey) {
		u.hasDictionaries = true
	}
}

// loadDictionaries reports whether the leader knows the range's dictionaries, and otherwise reads them outside the engine.
func (v *voter) loadDictionaries() (isLoaded bool) {
	r, e, l := v.replica, v.replica.engine, v.leader
	if l.compression.isLoaded || l.compression.isLoading {
		return l.compression.isLoaded
	}
	l.compression.isLoading = true
	r.startLoad([][]byte{dictionaryKey}, func(records []storage.Record, view *lease.View) {
		if l.compression.isLoading = false; v.leader != l || records == nil || view.VisibleIndex < v.log.Base.Index {
			return
		}
		latest := rangelog.FindRecord(v.log.GetEntriesAfter(view.VisibleIndex), dictionaryKey, dictionaryKeyHash)
		if latest == nil {
			latest = &records[0]
		}
		set, err := e.compression.registry.DecodeSet(latest.Value)
		if err != nil {
			l.compression.isDisabled = true
			e.logger.Warn("a range's values are not compressed, because the key of its dictionaries has another value", "range", r.id, "index", latest.Version, "error", err)
		}
		l.compression.dictionaries, l.compression.isLoaded, l.compression.lastUseIndexes = set, true, map[compression.DictionaryID]uint64{}
		if e.compression.candidate == nil {
			e.compression.candidate = set.GetCurrent()
		}
		if usage := l.compression.usage; usage != nil {
			v.removeUnusedDictionaries(usage)
		}
	})
	return false
}

// sampleValue trains the next candidate once it has enough values.
func (e *Engine) sampleValue(key, value []byte) {
	state := &e.compression
	if state.isTraining {
		return
	}
	samples := state.sampler.AddValue(key, value, e.options.DictionarySampleCount)
	if samples == nil {
		return
	}
	state.isTraining = true
	previous := state.candidate
	var trained *compression.Dictionary
	e.run(ScanQueue, func() error {
		trained = state.registry.TrainCandidate(samples, previous)
		return nil
	}, func() {
		// Another leader's dictionary that has arrived meanwhile is as recent.
		if state.isTraining = false; trained != nil && state.candidate == previous {
			state.candidate = trained
		}
	})
}

// adoptTrialWinner makes a better dictionary the one for new values.
func (v *voter) adoptTrialWinner() {
	if !v.canPropose() || v.leader.compression.trial.Winner == nil {
		return
	}
	state := &v.leader.compression
	winner := state.trial.Winner
	state.trial = compression.Trial{}
	if set := state.dictionaries.WithCurrent(winner); set != nil && v.proposeDictionaries(set) {
		state.lastUseIndexes[winner.ID] = v.log.GetLastIndex()
		v.replica.engine.counters.AddedDictionaryCount++
	}
}

// proposeDictionaries appends the entry that gives the range set, unless space is short.
func (v *voter) proposeDictionaries(set compression.Set) (isProposed bool) {
	e, data := v.replica.engine, rangelog.EncodeDictionaries(set.Encode())
	if byteCount := int64(len(data)); !e.isSpaceAmple() && (v.chargeVoters(new(proposal), byteCount, false).Node != 0 || !e.reserveLogSpace(byteCount)) {
		return false
	}
	v.leader.compression.dictionaries = set
	v.proposeData(data)
	return true
}

// removeUnusedDictionaries marks the dictionaries that no record uses at the end of the log, and deletes those that have been marked for
// UnusedDictionaryRetention. No entry uses a marked dictionary.
func (v *voter) removeUnusedDictionaries(usage *dictionaryUsage) {
	e := v.replica.engine
	v.processReady()
	// lastUseIndexes does not cover the entries of earlier terms.
	if !v.canPropose() || usage.position.Term != v.getTerm() || !e.clock.expiryTime.IsBounded() {
		return
	}
	state := &v.leader.compression
	if state.usage = nil; !v.loadDictionaries() {
		state.usage = usage
		return
	}
	var remaining compression.Set
	for _, member := range state.dictionaries {
		switch {
		case usage.isUsed[member.ID] || state.lastUseIndexes[member.ID] > usage.position.Index:
		case member.UnusedSince == 0:
			member.UnusedSince = convertToUnixMilliseconds(e.clock.expiryTime.Latest)
		case convertToUnixMilliseconds(e.clock.expiryTime.Earliest)-member.UnusedSince >= e.options.UnusedDictionaryRetention.Milliseconds():
			continue
		}
		remaining = append(remaining, member)
	}
	if deletedCount := len(state.dictionaries) - len(remaining); !slices.Equal(remaining, state.dictionaries) && v.proposeDictionaries(remaining) {
		e.counters.DeletedDictionaryCount += uint64(deletedCount)
	}
}
