package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

// pageFileCount bounds the part of the catalog that each commit writes again.
const pageFileCount = 128

const pageExtension = "page"

type segmentKind string

const (
	// kindBase has every key at the oldest time of a pruned backup.
	kindBase segmentKind = "base"
	// kindSnapshot lists every key of a range.
	kindSnapshot segmentKind = "snapshot"
	// kindIncrement has the keys of a range that were written or deleted since its previous segment.
	kindIncrement segmentKind = "increment"
	// kindChanges has writes of any ranges, with their times.
	kindChanges segmentKind = "changes"
)

// segment is a part of the change stream. Of two records of a key, the later in the catalog is the newer.
type segment struct {
	Sequence uint64           `json:"sequence"`
	Kind     segmentKind      `json:"kind"`
	Range    topology.RangeID `json:"range,omitempty"`
	// FirstTime and LastTime bound the cut times and the times of changes. LastTime is also the time of a snapshot or an increment.
	FirstTime changestream.Time `json:"first_time_ms,omitempty"`
	LastTime  changestream.Time `json:"last_time_ms,omitempty"`
	Files     []*dataFile       `json:"files"`
}

// catalog is a manifest with the content of its pages.
type catalog struct {
	*manifest
	store    objectstore.Store
	segments []segment
}

// openCatalog starts again if a prune replaces the pages while it reads them.
func openCatalog(ctx context.Context, store objectstore.Store) (*catalog, error) {
	var failedPages []objectReference
	var pageErr error
	for {
		m, err := loadManifest(ctx, store)
		if err != nil {
			return nil, err
		}
		if pageErr != nil && slices.Equal(m.Pages, failedPages) {
			return nil, pageErr
		}
		c, err := loadPages(ctx, store, m)
		if !errors.Is(err, ErrDamaged) {
			return c, err
		}
		failedPages, pageErr = m.Pages, err
	}
}

func loadPages(ctx context.Context, store objectstore.Store, m *manifest) (*catalog, error) {
	pages := make([][]segment, len(m.Pages))
	err := runConcurrently(ctx, len(pages), transferCount, func(ctx context.Context, index int) error {
		return readObject(ctx, store, m.Pages[index], Identities{}, func(content []byte) error { return json.Unmarshal(content, &pages[index]) })
	})
	return &catalog{m, store, append(slices.Concat(pages...), m.Segments...)}, err
}

// listReferences returns every object but the manifest.
func (c *catalog) listReferences() []objectReference {
	references := slices.Clone(c.Pages)
	for _, next := range c.segments {
		for _, file := range next.Files {
			references = append(references, file.objectReference)
		}
	}
	return references
}

// deleteUnreferenced deletes those of names that the catalog lacks. No run that can still commit may have written them.
func (c *catalog) deleteUnreferenced(ctx context.Context, names []string) error {
	isReferenced := make(map[string]bool)
	for _, reference := range c.listReferences() {
		isReferenced[reference.Name] = true
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isReferenced[name] })
	// The pages go last, because listReplacedFiles needs them after an interruption.
	if err := deleteObjects(ctx, c.store, slices.DeleteFunc(slices.Clone(names), isPageName)); err != nil {
		return err
	}
	return deleteObjects(ctx, c.store, selectPageNames(names))
}

func deleteObjects(ctx context.Context, store objectstore.Store, names []string) error {
	return runConcurrently(ctx, len(names), transferCount, func(ctx context.Context, index int) error { return store.DeleteObject(ctx, names[index]) })
}

func isPageName(name string) bool { return strings.HasSuffix(name, "."+pageExtension) }

func selectPageNames(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isPageName(name) })
}

// listReplacedFiles returns the pages among names that the catalog lacks, and their files that were once committed.
// The listing of names must precede a write of the manifest, which excludes a later commit of such a page.
func (c *catalog) listReplacedFiles(ctx context.Context, names []string) ([]string, error) {
	pageNames := slices.DeleteFunc(selectPageNames(names), func(name string) bool {
		return slices.ContainsFunc(c.Pages, func(page objectReference) bool { return page.Name == name })
	})
	fileNames := make([][]string, len(pageNames))
	err := runConcurrently(ctx, len(pageNames), transferCount, func(ctx context.Context, index int) error {
		content, err := c.store.GetObject(ctx, pageNames[index])
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		var segments []segment
		if content, err = decompressor.DecodeAll(content, nil); err == nil && json.Unmarshal(content, &segments) == nil { // A damaged page names nothing.
			for _, next := range segments {
				for _, file := range next.Files {
					if next.Sequence <= c.LastSequence {
						fileNames[index] = append(fileNames[index], file.Name)
					}
				}
			}
		}
		return nil
	})
	return append(slices.Concat(fileNames...), pageNames...), err
}

func (m *manifest) hasFullPage() bool {
	var fileCount int
	for _, next := range m.Segments {
		fileCount += max(len(next.Files), 1)
	}
	return fileCount >= pageFileCount
}

// flushSegments moves the segments of m itself to a page.
func (m *manifest) flushSegments(ctx context.Context, objects *objectWriter) error {
	page, err := objects.writePage(ctx, m.Segments)
	m.Pages, m.Segments = append(m.Pages, page), nil
	return err
}

// writePage never encrypts: a page has no key or value, and a CreateJob must read it without an identity.
func (w *objectWriter) writePage(ctx context.Context, segments []segment) (objectReference, error) {
	content, err := json.Marshal(segments)
	if err != nil {
		return objectReference{}, err
	}
	return w.writeObject(ctx, pageExtension, content, Recipients{})
}
