package backup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
	"github.com/leasekv/leasekv/internal/datatools/bulk/bulktest"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/glob"
	"github.com/leasekv/leasekv/internal/storage"
)

var errInjected = errors.New("injected failure")

// memoryStore is an objectstore.Store with faults.
type memoryStore struct {
	updateMutex, mutex sync.Mutex
	objects            map[string][]byte
	// The write that takes remainingWriteCount to zero fails, and takes effect if appliesFailedWrite is set.
	remainingWriteCount int
	appliesFailedWrite  bool
	// repeatsUpdates calls each update again with its own result, as after a lost response.
	repeatsUpdates bool
}

func newMemoryStore() *memoryStore { return &memoryStore{objects: make(map[string][]byte)} }

func (s *memoryStore) GetObject(_ context.Context, name string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if content, exists := s.objects[name]; exists {
		return content, nil
	}
	return nil, fs.ErrNotExist
}

func (s *memoryStore) PutObject(_ context.Context, name string, content []byte) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingWriteCount--; s.remainingWriteCount == 0 {
		err = errInjected
	}
	if err == nil || s.appliesFailedWrite {
		s.objects[name] = slices.Clone(content)
	}
	return err
}

func (s *memoryStore) UpdateObject(ctx context.Context, name string, update func([]byte) ([]byte, error)) (err error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	content, _ := s.GetObject(ctx, name)
	if content, err = update(content); err == nil && s.repeatsUpdates {
		content, err = update(content)
	}
	if err != nil {
		return err
	}
	return s.PutObject(ctx, name, content)
}

func (s *memoryStore) DeleteObject(_ context.Context, name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, name)
	return nil
}

func (s *memoryStore) ListObjects(context.Context) ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.objects)), nil
}

type modelValue struct {
	value     string
	expiresAt changestream.Time
}

// modelCluster implements Cluster with one log for all ranges. Each entry, and each checkpoint, takes one millisecond.
type modelCluster struct {
	// coverageMutex is separate because consumers call GetCoverage.
	coverageMutex sync.Mutex
	coverage      changestream.Coverage

	isUpgradeUnfinished atomic.Bool

	id          uint64
	rangeCount  int
	keyPatterns []string

	mutex sync.Mutex
	// log[i] has the index i. The first two entries write no key.
	log []changestream.Change
	now changestream.Time
	// term rises when the history is replaced. Changes up to historyFloor, and tombstones up to tombstoneFloor, are forgotten.
	term, historyFloor, tombstoneFloor uint64
	// snapshotValueCount counts the values that snapshots have sent.
	snapshotValueCount int
}

func newModelCluster(rangeCount int) *modelCluster {
	return &modelCluster{id: rand.Uint64(), rangeCount: rangeCount, log: make([]changestream.Change, 2), now: 1000}
}

func (c *modelCluster) GetClusterID() uint64     { return c.id }
func (c *modelCluster) GetRangeCount() int       { return c.rangeCount }
func (c *modelCluster) GetKeyPatterns() []string { return c.keyPatterns }

func (c *modelCluster) SupportsKeyspaceFence() bool { return !c.isUpgradeUnfinished.Load() }
func (c *modelCluster) getLastIndex() uint64        { return uint64(len(c.log) - 1) }

func (c *modelCluster) GetCoverage() changestream.Coverage {
	c.coverageMutex.Lock()
	defer c.coverageMutex.Unlock()
	return c.coverage
}

func (c *modelCluster) writeRecord(record changestream.Record) changestream.Time {
	return c.appendChange(changestream.Change{Record: record})
}

// appendChange sets the range, the index and the time of change.
func (c *modelCluster) appendChange(change changestream.Change) changestream.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.now++
	change.Range, change.Index, change.Time = topology.HashSlot(change.Key).GetRange(c.rangeCount), uint64(len(c.log)), c.now
	c.log = append(c.log, change)
	return c.now
}

// setValues takes pairs of a key and a value, which is empty for a deletion. It returns the time of the last write.
func (c *modelCluster) setValues(pairs ...string) (writeTime changestream.Time) {
	for pair := range slices.Chunk(pairs, 2) {
		writeTime = c.writeRecord(changestream.Record{Key: []byte(pair[0]), Value: []byte(pair[1]), Exists: pair[1] != ""})
	}
	return writeTime
}

func (c *modelCluster) setTime(now changestream.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.now = now
}

func newExpiringRecord(key, value string, expiresAt changestream.Time) changestream.Record {
	return changestream.Record{Key: []byte(key), Value: []byte(value), ExpiresAt: expiresAt, Exists: true}
}

// getValues returns the keys at cutTime that have not expired at expiryTime.
func (c *modelCluster) getValues(cutTime, expiryTime changestream.Time) map[string]modelValue {
	values := make(map[string]modelValue)
	for _, change := range c.log {
		if change.Time > cutTime {
			break
		}
		if delete(values, string(change.Key)); change.Exists && (change.ExpiresAt == 0 || change.ExpiresAt > expiryTime) {
			values[string(change.Key)] = modelValue{string(change.Value), change.ExpiresAt}
		}
	}
	return values
}

func (c *modelCluster) requireValues(t *testing.T, pairs ...string) {
	t.Helper()
	expected := make(map[string]modelValue)
	for pair := range slices.Chunk(pairs, 2) {
		expected[pair[0]] = modelValue{value: pair[1]}
	}
	require.Equal(t, expected, c.getValues(c.now, c.now))
}

func (c *modelCluster) getRangeCursor() changestream.RangeCursor {
	c.now++
	return changestream.RangeCursor{Term: c.term, Index: c.getLastIndex(), CompleteTime: c.now}
}

func (c *modelCluster) GetCurrentCursor(context.Context) (*changestream.Cursor, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &changestream.Cursor{Ranges: slices.Repeat([]changestream.RangeCursor{c.getRangeCursor()}, c.rangeCount)}, nil
}

func (c *modelCluster) Read(ctx context.Context, options changestream.ReadOptions, consumer changestream.Consumer) (err error) {
	cursor := &changestream.Cursor{Ranges: make([]changestream.RangeCursor, c.rangeCount)}
	if options.Cursor != nil {
		cursor = options.Cursor.Clone()
	}
	for step := 0; err == nil; step++ {
		rangeID := topology.RangeID(step % c.rangeCount)
		if err = c.readRange(rangeID, &cursor.Ranges[rangeID], options, consumer); err == nil && consumer.Checkpoint != nil {
			err = consumer.Checkpoint(cursor)
			time.Sleep(50 * time.Microsecond)
		}
		if err == nil {
			err = ctx.Err()
		}
	}
	return err
}

func (c *modelCluster) readRange(rangeID topology.RangeID, cursor *changestream.RangeCursor, options changestream.ReadOptions, consumer changestream.Consumer) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startIndex := cursor.Index
	if startIndex != 0 && cursor.Term != c.term {
		return changestream.ErrHistoryReplaced
	}
	*cursor = c.getRangeCursor()
	changes := slices.DeleteFunc(slices.Clone(c.log[2:]), func(change changestream.Change) bool {
		return change.Range != rangeID || options.IsDeletesOnly && change.Exists || !matchesPatterns(c.keyPatterns, change.Key) ||
			options.Match != "" && !glob.Match([]byte(options.Match), change.Key)
	})
	if startIndex == 0 || startIndex < c.historyFloor {
		if !options.AcceptsSnapshots {
			return changestream.ErrHistoryGone
		}
		snapshot := changestream.Snapshot{Range: rangeID, IsIncremental: startIndex != 0 && startIndex >= c.tombstoneFloor, Time: c.now + 3}
		return c.sendSnapshot(snapshot, startIndex, changes, consumer)
	}
	if consumer.AddChanges == nil {
		return nil
	}
	return consumer.AddChanges(slices.DeleteFunc(changes, func(change changestream.Change) bool { return change.Index <= startIndex }))
}

func (c *modelCluster) sendSnapshot(snapshot changestream.Snapshot, startIndex uint64, changes []changestream.Change, consumer changestream.Consumer) error {
	var records []changestream.Record
	isListed := make(map[string]bool)
	for _, change := range slices.Backward(changes) {
		switch {
		case isListed[string(change.Key)]:
		case change.Index > startIndex && (change.Exists || snapshot.IsIncremental):
			records = append(records, change.Record)
			c.snapshotValueCount++
		case change.Exists && !snapshot.IsIncremental:
			records = append(records, changestream.Record{Key: change.Key, ExpiresAt: change.ExpiresAt, Exists: true, IsUnchanged: true})
		}
		isListed[string(change.Key)] = true
	}
	if consumer.BeginSnapshot != nil { // The first attempt is void.
		if err := errors.Join(consumer.BeginSnapshot(snapshot), consumer.AddRecords(snapshot.Range, []changestream.Record{{Key: []byte("void"), Exists: true}}),
			consumer.BeginSnapshot(snapshot)); err != nil {
			return err
		}
	}
	if err := consumer.AddRecords(snapshot.Range, records); err != nil {
		return err
	}
	return consumer.EndSnapshot(snapshot)
}

func (c *modelCluster) executeRequest(request *command.Request) ([]byte, error) {
	if coverage := c.GetCoverage(); !coverage.HasKey(request.Keys[0]) { // The key's leader is that of another keyspace.
		if err := request.CheckFenceKeyspace(coverage.Omitted[0].Name, false); err != nil {
			return command.AppendError(nil, err), nil
		}
	}
	c.mutex.Lock()
	record, now := storage.Record{Version: c.tombstoneFloor}, int64(c.now)*int64(time.Millisecond)
	for _, change := range c.log {
		if string(change.Key) == string(request.Keys[0]) {
			if record = (storage.Record{Value: change.Value, Version: change.Index, ExpiresAt: int64(change.ExpiresAt), Exists: change.Exists}); !record.Exists {
				record.Version = max(record.Version, c.tombstoneFloor)
			}
		}
	}
	entryIndex := c.getLastIndex() + 1
	c.mutex.Unlock()
	outcome := request.EvaluateEntry([]storage.Record{record}, clock.Interval{Earliest: now, Latest: now}, entryIndex)
	for index, write := range outcome.Writes {
		converted, _ := changestream.ConvertWrite(write) // The fixture writes only plain strings.
		change := changestream.Change{Record: converted}
		if outcome.PassedExpirations != nil {
			change.ExpiredAt = changestream.Time(outcome.PassedExpirations[index])
		}
		c.appendChange(change)
	}
	return outcome.Reply, nil
}

func (c *modelCluster) newCreateJob(store objectstore.Store) *CreateJob {
	return &CreateJob{Cluster: c, Store: store, ReportWarning: func(string) {}, commitInterval: time.Microsecond}
}

func (c *modelCluster) createBackup(t *testing.T, store objectstore.Store) Summary {
	t.Helper()
	summary, err := c.newCreateJob(store).Run(t.Context())
	require.NoError(t, err)
	return summary
}

// newRestoreJob returns a job that calls beforeWrites, if it is not nil, once it has compared the backup with the cluster.
func (c *modelCluster) newRestoreJob(store objectstore.Store, beforeWrites func()) *RestoreJob {
	return &RestoreJob{Cluster: c, Store: store, Overwrites: true,
		ReportStart: func(*changestream.Cursor, changestream.Time) error { return nil }, ReportOutcome: func(KeyOutcome) error { return nil },
		ConnectWriter: func(context.Context) (bulk.Submitter, error) {
			if beforeWrites != nil {
				beforeWrites()
			}
			return &bulktest.Writer{Execute: c.executeRequest, LosesFirstReply: true}, nil
		}}
}
