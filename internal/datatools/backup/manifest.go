// Package backup writes the change stream of a cluster to an object store, and restores the keys as of any time that it covers.
// docs/backup-format.md describes the format.
package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

const (
	// A backup has formatVersion until its first hash, so that earlier releases read it for as long as they can.
	formatVersion, hashFormatVersion = 1, 2
	// keyspaceFormatVersion marks a backup of a regional keyspace, whose keys an earlier release would restore to every site.
	keyspaceFormatVersion = 3
	// encryptedFormatVersion marks an encrypted backup, to which an earlier release would add plaintext.
	encryptedFormatVersion = 4
	manifestName           = "manifest"
)

// ErrDamaged marks an object that is missing, or differs from what was written.
var ErrDamaged = errors.New("the backup is damaged")

// Interval is a closed interval of times that can be restored.
type Interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (i Interval) String() string {
	return fmt.Sprintf("%v to %v", convertTime(i.From), convertTime(i.To))
}

func convertTime(t time.Time) changestream.Time { return changestream.Time(t.UnixMilli()) }

// window is an Interval that the segments up to LastSequence cover.
type window struct {
	Interval
	LastSequence uint64 `json:"last_sequence"`
}

// manifest is the only object that is ever replaced. A write of it commits the objects that it names.
type manifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     uint64 `json:"cluster_id,string"`
	RangeCount    int    `json:"range_count"`
	// KeyPatterns are those of the user who reads the cluster, or empty for all keys. The backup says nothing of other keys.
	KeyPatterns []string `json:"key_patterns,omitempty"`
	// The backup also says nothing of the keys outside Coverage.
	changestream.Coverage
	// RecipientFingerprints are those of the Recipients of every data file, or empty if none is encrypted.
	RecipientFingerprints []string `json:"recipients_sha256,omitempty"`
	Windows               []window `json:"windows"`
	// The catalog is the segments of Pages, followed by Segments.
	Pages        []objectReference `json:"pages"`
	Segments     []segment         `json:"segments"`
	LastSequence uint64            `json:"last_sequence"`
	// BaseTime is the time of the base segment, which includes the changes up to it.
	BaseTime changestream.Time `json:"base_time_ms,omitempty"`
	// FirstExactTime is a time from which every leader is known to have recorded the deadlines that it renewed. It is zero
	// if an earlier release wrote the manifest last, because those accepted the leaders of release 15a9483.
	FirstExactTime changestream.Time `json:"first_exact_time_ms,omitempty"`

	// Cursor follows the last segment.
	Cursor *changestream.Cursor `json:"cursor"`
	// SnapshotTime is that of the latest snapshot that no window covers, or zero.
	SnapshotTime changestream.Time `json:"snapshot_time_ms,omitempty"`
	// Creator and Pruner name the runs that may commit. A run sets its field first, which fences off the earlier ones.
	Creator string `json:"creator"`
	Pruner  string `json:"pruner,omitempty"`
	// CommitCount counts the commits of Creator, and IsFinished is set by its last.
	CommitCount int  `json:"commit_count"`
	IsFinished  bool `json:"finished"`
}

func (m *manifest) encodeContent() ([]byte, error) {
	document, err := json.Marshal(m)
	return fmt.Appendf(document, "\n%s\n", computeChecksum(document)), err
}

func decodeManifest(content []byte) (*manifest, error) {
	document, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if string(checksumLine) != computeChecksum(document)+"\n" {
		return nil, fmt.Errorf("%w: %s has a wrong checksum", ErrDamaged, manifestName)
	}
	m := new(manifest)
	err := json.Unmarshal(document, m)
	if m.FormatVersion < formatVersion || m.FormatVersion > encryptedFormatVersion {
		return nil, refusalError{fmt.Errorf("the backup has format version %d, and this release reads versions %d to %d", m.FormatVersion, formatVersion, encryptedFormatVersion)}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	return m, nil
}

func loadManifest(ctx context.Context, store objectstore.Store) (*manifest, error) {
	content, err := store.GetObject(ctx, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, refusalError{fmt.Errorf("the location has no backup: %w", err)}
	} else if err != nil {
		return nil, err
	}
	return decodeManifest(content)
}

// updateManifest applies change atomically, to an empty manifest if there is none. change must be idempotent.
func updateManifest(ctx context.Context, store objectstore.Store, change func(*manifest) error) (m *manifest, err error) {
	err = store.UpdateObject(ctx, manifestName, func(content []byte) (_ []byte, err error) {
		if m = (&manifest{FormatVersion: formatVersion}); content != nil {
			if m, err = decodeManifest(content); err != nil {
				return nil, err
			}
		}
		if err := change(m); err != nil {
			return nil, err
		}
		return m.encodeContent()
	})
	return m, err
}

// appendSegments adds the segments that precede cursor. A snapshot skips changes, so it ends the last window.
func (m *manifest) appendSegments(segments []segment, cursor *changestream.Cursor) {
	for _, next := range segments {
		if slices.ContainsFunc(next.Files, func(file *dataFile) bool { return file.HasHash }) {
			m.FormatVersion = max(m.FormatVersion, hashFormatVersion)
		}
		m.LastSequence++
		next.Sequence = m.LastSequence
		if m.Segments = append(m.Segments, next); next.Kind != kindChanges {
			m.SnapshotTime = max(m.SnapshotTime, next.LastTime, 1)
		}
	}
	m.Cursor = cursor
	start, end := m.SnapshotTime, cursor.GetSettledTime()
	if len(m.Windows) > 0 {
		last := &m.Windows[len(m.Windows)-1]
		if start = max(start, convertTime(last.To)+1); m.SnapshotTime == 0 && end >= start {
			last.To, last.LastSequence = end.ConvertToTime(), m.LastSequence
		}
	}
	if m.SnapshotTime != 0 && end >= start {
		m.Windows, m.SnapshotTime = append(m.Windows, window{Interval{start.ConvertToTime(), end.ConvertToTime()}, m.LastSequence}), 0
	}
}

func (m *manifest) isKnownExact(t changestream.Time) bool {
	return m.FirstExactTime != 0 && t >= m.FirstExactTime
}

func (m *manifest) listIntervals() (intervals []Interval) {
	for _, next := range m.Windows {
		intervals = append(intervals, next.Interval)
	}
	return intervals
}

func formatIntervals(intervals []Interval) string {
	var text strings.Builder
	for _, interval := range intervals {
		fmt.Fprintf(&text, "\n  %v", interval)
	}
	return text.String()
}

// restorePoint is a time, and the last segment of its window.
type restorePoint struct {
	time         changestream.Time
	lastSequence uint64
}

// findPoint returns the restore point at target, or the latest one if target is zero.
func (m *manifest) findPoint(target time.Time) (restorePoint, error) {
	if len(m.Windows) == 0 {
		return restorePoint{}, refusalError{errors.New("the backup is incomplete, and covers no time yet; run backup create again to resume it")}
	}
	if target.IsZero() {
		target = m.Windows[len(m.Windows)-1].To
	}
	target = target.Truncate(time.Millisecond)
	index := slices.IndexFunc(m.Windows, func(w window) bool { return !target.Before(w.From) && !target.After(w.To) })
	if index < 0 {
		return restorePoint{}, refusalError{fmt.Errorf("the backup does not cover %v, but these times:%s", convertTime(target), formatIntervals(m.listIntervals()))}
	}
	return restorePoint{convertTime(target), m.Windows[index].LastSequence}, nil
}
