package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

const cleanupTimeout = 10 * time.Second

// Prune removes the times before cutoff, except for the latest, by merging their segments into a base segment.
// It may run beside a CreateJob, which only appends to the catalog. An encrypted backup needs identities and recipients.
func Prune(ctx context.Context, store objectstore.Store, identities Identities, recipients Recipients, cutoff time.Time, progress *Progress) (Summary, error) {
	progress.beginStep("reading the catalog", 0)
	objects := newObjectWriter(store, recipients, pruneRun)
	old, err := takeOverPruning(ctx, objects, identities)
	if err != nil {
		return Summary{}, err
	}
	point, err := old.findOldestKeptPoint(cutoff)
	if err != nil || point.time == convertTime(old.Windows[0].From) {
		return old.buildSummary(), err
	}
	base, err := writeBase(ctx, objects, identities, old, point, progress)
	if err != nil { // The files may have filled the location, so their deletion must need no write.
		return Summary{}, errors.Join(err, deleteBaseFiles(ctx, objects))
	}
	progress.beginStep("deleting the old files", 0)
	pruned, err := commitBase(ctx, objects, old, point, base)
	if errors.Is(err, errFenced) {
		return Summary{}, err
	} else if err != nil { // The commit may have taken effect, or may yet. Only a takeover decides that.
		_, takeoverErr := takeOverPruning(ctx, newObjectWriter(store, recipients, pruneRun), identities)
		return Summary{}, errors.Join(err, takeoverErr)
	}
	var oldNames []string
	for _, reference := range old.listReferences() {
		oldNames = append(oldNames, reference.Name)
	}
	return pruned.buildSummary(), pruned.deleteUnreferenced(ctx, oldNames)
}

// deleteBaseFiles deletes the data files of a run that has not tried to commit them. The next run deletes what it leaves.
func deleteBaseFiles(ctx context.Context, objects *objectWriter) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	names, err := objects.store.ListObjects(ctx)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, objects.runID) || isPageName(name) })
	return cmp.Or(err, deleteObjects(ctx, objects.store, names))
}

// takeOverPruning fences off the earlier runs, and deletes what they have not committed, or have replaced and not deleted.
// All segments of the result are in pages.
func takeOverPruning(ctx context.Context, objects *objectWriter, identities Identities) (*catalog, error) {
	if _, err := loadManifest(ctx, objects.store); err != nil { // updateManifest would create one.
		return nil, err
	}
	names, err := objects.store.ListObjects(ctx)
	if err != nil {
		return nil, err
	}
	m, err := updateManifest(ctx, objects.store, func(m *manifest) error {
		if err := cmp.Or(m.checkIdentities(identities), m.checkRecipients(objects.recipients)); err != nil {
			return err
		}
		if m.Pruner = objects.runID; len(m.Segments) == 0 {
			return nil
		}
		return m.flushSegments(ctx, objects)
	})
	if err != nil {
		return nil, err
	}
	current, err := loadPages(ctx, objects.store, m)
	if err == nil {
		err = current.checkFilesExist(ctx, names)
	}
	if err != nil {
		return nil, err
	}
	replacedNames, err := current.listReplacedFiles(ctx, slices.Concat(createRun.selectNames(names), pruneRun.selectNames(names)))
	if err != nil {
		return nil, err
	}
	return current, current.deleteUnreferenced(ctx, slices.Concat(createRun.selectNames(replacedNames), pruneRun.selectNames(names)))
}

func (m *manifest) findOldestKeptPoint(cutoff time.Time) (restorePoint, error) {
	for _, next := range m.Windows {
		if cutoff.Before(next.From) {
			return m.findPoint(next.From)
		} else if !cutoff.After(next.To) {
			return m.findPoint(cutoff)
		}
	}
	return m.findPoint(time.Time{})
}

func writeBase(ctx context.Context, objects *objectWriter, identities Identities, old *catalog, point restorePoint, progress *Progress) (segment, error) {
	state, err := newStateReader(ctx, old, identities, point, progress)
	if err != nil {
		return segment{}, err
	}
	defer state.Close()
	if err := state.indexRecords(ctx, matchAllKeys); err != nil {
		return segment{}, err
	}
	if err := state.visitKeys(ctx, func(_ []byte, key *keyState) error { state.selectRecord(key); return nil }); err != nil {
		return segment{}, err
	}
	progress.beginStep("writing the oldest point", state.selectedCount)
	var mutex sync.Mutex
	builder := segmentBuilder{segment: segment{Kind: kindBase}, uploader: newUploader(ctx, objects)}
	err = state.visitSelectedRecords(builder.uploader.ctx, transferCount, func(record changestream.Record, _ bool) error {
		mutex.Lock()
		defer mutex.Unlock()
		builder.addRecord(storedRecord{Record: record})
		progress.addRecords(1)
		return nil
	})
	base := builder.finishSegment()
	return base, cmp.Or(builder.uploader.group.Wait(), err)
}

// commitBase replaces the pages of old by one that has base and the segments that it does not include.
func commitBase(ctx context.Context, objects *objectWriter, old *catalog, point restorePoint, base segment) (*catalog, error) {
	kept := []segment{base}
	for _, next := range old.segments {
		if next.Sequence > point.lastSequence || next.Kind == kindChanges && next.LastTime > point.time {
			kept = append(kept, next)
		}
	}
	page, err := objects.writePage(ctx, kept)
	if err != nil {
		return nil, err
	}
	m, err := updateManifest(ctx, objects.store, func(m *manifest) error {
		if m.Pruner != objects.runID {
			return errFenced
		}
		if m.Pages[0] != page {
			m.Pages, m.BaseTime = slices.Replace(m.Pages, 0, len(old.Pages), page), point.time
			m.Windows = slices.DeleteFunc(m.Windows, func(w window) bool { return convertTime(w.To) < point.time })
			m.Windows[0].From = point.time.ConvertToTime()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return loadPages(ctx, objects.store, m)
}
