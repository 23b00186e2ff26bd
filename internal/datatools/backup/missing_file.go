package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

// fileCheckInterval is how often a following CreateJob lists the location.
const fileCheckInterval = time.Hour

// checkFilesExist returns ErrDamaged if a file of the catalog is missing. listedNames may be of any age: an unlisted file
// is read, and counts as missing only if a later catalog still has it, because a concurrent prune may have deleted it.
func (c *catalog) checkFilesExist(ctx context.Context, listedNames []string) error {
	isListed := make(map[string]bool, len(listedNames))
	for _, name := range listedNames {
		isListed[name] = true
	}
	listUnlisted := func(c *catalog) []objectReference {
		return slices.DeleteFunc(c.listReferences(), func(reference objectReference) bool { return isListed[reference.Name] })
	}
	for unlisted := listUnlisted(c); len(unlisted) > 0; {
		next := unlisted[0]
		_, err := c.store.GetObject(ctx, next.Name)
		if err == nil {
			isListed[next.Name], unlisted = true, unlisted[1:]
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		later, err := openCatalog(ctx, c.store)
		if err != nil {
			return err
		}
		remaining := listUnlisted(later)
		if slices.Contains(remaining, next) {
			return fmt.Errorf("%w: %s is missing, so its latest time cannot be restored; put that file back, or back up to another location", ErrDamaged, next.Name)
		}
		unlisted = remaining
	}
	return nil
}

// openCheckedCatalog fails unless each file of the catalog exists. It returns the catalog if that could be read.
func openCheckedCatalog(ctx context.Context, store objectstore.Store) (*catalog, error) {
	c, err := openCatalog(ctx, store)
	if err != nil {
		return nil, err
	}
	names, err := store.ListObjects(ctx)
	if err != nil {
		return c, err
	}
	return c, c.checkFilesExist(ctx, names)
}

// watchFiles calls reportDamage once a file is missing. It returns then, or when ctx ends.
func watchFiles(ctx context.Context, store objectstore.Store, reportDamage func(error)) {
	for retry.Sleep(ctx, fileCheckInterval) == nil {
		if _, err := openCheckedCatalog(ctx, store); errors.Is(err, ErrDamaged) {
			reportDamage(err)
			return
		}
	}
}
