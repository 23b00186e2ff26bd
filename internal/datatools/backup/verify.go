package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

// Summary describes a backup.
type Summary struct {
	ClusterID   string   `json:"cluster_id"`
	KeyPatterns []string `json:"key_patterns,omitempty"`
	changestream.Coverage
	IsEncrypted bool       `json:"encrypted"`
	FileCount   int        `json:"file_count"`
	Size        int64      `json:"size_bytes"`
	Intervals   []Interval `json:"restorable"`
}

func (s Summary) String() string {
	keys, omission := describeKeys(s.KeyPatterns), ""
	if len(s.Omitted) > 0 {
		keys, omission = keys+" of keyspace "+s.GetName(), "it "+s.Describe()+"\n"
	}
	kind := "backup"
	if s.IsEncrypted {
		kind = "encrypted backup"
	}
	return fmt.Sprintf("%s of %s of cluster %s: %d files, %.1f MB\n%srestorable times:%s",
		kind, keys, s.ClusterID, s.FileCount, float64(s.Size)/1e6, omission, formatIntervals(s.Intervals))
}

func describeKeys(patterns []string) string {
	if len(patterns) == 0 {
		return "all keys"
	}
	return fmt.Sprintf("the keys %q", patterns)
}

func (c *catalog) buildSummary() Summary {
	summary := Summary{ClusterID: topology.FormatID(c.ClusterID), KeyPatterns: c.KeyPatterns, Coverage: c.Coverage, IsEncrypted: c.isEncrypted(), Intervals: c.listIntervals()}
	for _, reference := range c.listReferences() {
		summary.FileCount++
		summary.Size += reference.Size
	}
	return summary
}

// Verification describes an intact backup.
type Verification struct {
	Summary
	// KeyCount counts the keys that exist at the latest time.
	KeyCount int64 `json:"key_count"`
}

func (v Verification) String() string {
	return fmt.Sprintf("%v\n%d keys at the latest time; every checksum is correct", v.Summary, v.KeyCount)
}

// openState returns a reader of the backup at target, or at its latest time if that is zero. The caller must close it.
func openState(ctx context.Context, store objectstore.Store, identities Identities, target time.Time, progress *Progress) (*stateReader, error) {
	progress.beginStep("reading the catalog", 0)
	c, err := openCatalog(ctx, store)
	if err == nil {
		err = c.checkIdentities(identities)
	}
	if err != nil {
		return nil, err
	}
	point, err := c.findPoint(target)
	if err != nil {
		return nil, err
	}
	return newStateReader(ctx, c, identities, point, progress)
}

// Verify reads every file of a backup.
func Verify(ctx context.Context, store objectstore.Store, identities Identities, progress *Progress) (result Verification, _ error) {
	state, err := openState(ctx, store, identities, time.Time{}, progress)
	if err != nil {
		return result, err
	}
	defer state.Close()
	if err := state.indexRecords(ctx, matchAllKeys); err != nil {
		return result, err
	}
	var laterFiles []*dataFile
	for _, next := range state.catalog.segments[state.catalog.countNeededSegments(state.point):] {
		laterFiles = append(laterFiles, next.Files...)
	}
	if err := runConcurrently(ctx, len(laterFiles), transferCount, func(ctx context.Context, index int) error {
		return state.visitRecords(ctx, laterFiles[index], func(int, storedRecord) error { return nil })
	}); err != nil {
		return result, err
	}
	result.Summary = state.catalog.buildSummary()
	err = state.visitKeys(ctx, func([]byte, *keyState) error {
		result.KeyCount++
		return nil
	})
	return result, err
}
