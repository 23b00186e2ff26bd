package sim

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

// disk is the data directory of a node.
type disk struct {
	store    *memory.Store
	log      *memory.Log
	cluster  *topology.Cluster
	settings *clustersettings.Settings // Nil until the first change.
	// isRolledBack is set if the runtime directory contradicts the log at the next start.
	isRolledBack bool
	// isReplacedByScript is set from restoreDisk until the node has recovered and every node serves.
	isReplacedByScript bool
	// isCopy is set if the next start finds that the files were copied, which it does not for a snapshot.
	isCopy bool
	// processIDs has the processes that have stored or started with the reservation of a prefix.
	processIDs []string
	// hasReceivedChunk is set once the store was given a chunk of a padded snapshot.
	hasReceivedChunk bool
}

func newDisk(cluster *topology.Cluster) disk {
	return disk{store: memory.NewStore(), log: memory.NewLog(), cluster: cluster}
}

// copyDisk returns what a crash would leave at this moment, together with the runtime directory.
func (d disk) copyDisk() disk {
	d.store, d.log = d.store.Clone(), d.log.Clone()
	d.store.Crash(0)
	return d
}

// cloneDisk returns what a power loss would leave at this moment.
func (d disk) cloneDisk() disk {
	clone := d.copyDisk()
	clone.log.Reopen(false)
	return clone
}

// interruptibleLog stores only a prefix of the write that a crash interrupts.
type interruptibleLog struct {
	*memory.Log
	process *process
}

type entryID struct {
	rangeID topology.RangeID
	storage.Position
}

// Append also checks that no term has two leaders.
func (l interruptibleLog) Append(updates []storage.LogUpdate) error {
	s := l.process.simulation
	for _, update := range updates {
		for _, logged := range update.Entries {
			s.checkDiskResidency(l.process.node, update.Range)
			id, hash := entryID{update.Range, logged.Position}, xxh3.Hash(logged.Data)
			s.addToFingerprint(nil, uint64(l.process.node.id), uint64(update.Range), logged.Index, hash)
			if known, isKnown := s.entryHashes[id]; isKnown && known != hash {
				s.failf("two-leaders", "node %d logs a second entry at %+v", l.process.node.id, id)
			}
			s.entryHashes[id] = hash
		}
	}
	err := l.Log.Append(updates[:int(float64(len(updates))*l.process.keptLogShare)])
	for _, update := range updates {
		s.checkUsableCopies(update.Range)
	}
	return err
}

// observedStore reports the applied writes to the checker, and lets events run in the middle of a read.
type observedStore struct {
	*memory.Store
	process *process
}

// padding is larger than a snapshot chunk. Cursors insert it and Apply drops it, so no store or log holds it.
var padding = storage.Write{Key: []byte("padding"), Record: storage.Record{Value: make([]byte, 256<<10), Version: 1, Exists: true}}

func isPadding(write storage.Write) bool { return bytes.Equal(write.Key, padding.Key) }

func (o observedStore) Get(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	o.process.simulation.preemptRead()
	return o.Store.Get(rangeID, key, buffer)
}

func (o observedStore) TryGet(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return o.Get(rangeID, key, buffer)
}

func (o observedStore) GetCached(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return o.Get(rangeID, key, buffer)
}

// Apply checks the local reads after each update, since a reader may observe any part of a batch.
func (o observedStore) Apply(updates []storage.Update) error {
	s := o.process.simulation
	var proposed []storage.Write
	for _, update := range updates {
		if slices.ContainsFunc(update.Writes, isPadding) {
			update.Writes, o.process.node.disk.hasReceivedChunk = slices.DeleteFunc(slices.Clone(update.Writes), isPadding), true
		}
		for _, write := range update.Writes {
			s.checkDiskResidency(o.process.node, update.Range)
			s.addToFingerprint(write.Key, uint64(o.process.node.id), write.Version)
		}
		if update.Clear {
			s.recordCorruptDiscard(o.process, update.Range)
		}
		if err := o.Store.Apply([]storage.Update{update}); err != nil {
			return err
		}
		proposed = s.recordUpdate(o.process, update, proposed)
		s.checkStoredDictionaries(o.process.node, update)
		s.probeReads(o.process)
		if s.recordAppliedState(o.process.node, update) || update.Clear || update.Metadata != nil {
			s.checkUsableCopies(update.Range)
		}
	}
	return nil
}

func (o observedStore) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	cursor, err := o.Store.OpenCursor(rangeID, afterVersion)
	if o.process.simulation.hasPaddedSnapshots {
		cursor = &paddedCursor{Cursor: cursor}
	}
	if count := o.process.simulation.wholeSnapshotChunkCount; count > 0 && afterVersion == 0 {
		cursor = &prefixedCursor{cursor, count}
	}
	return cursor, err
}

// prefixedCursor returns padding before the first key.
type prefixedCursor struct {
	storage.Cursor
	paddingCount int
}

func (c *prefixedCursor) Next() (storage.Write, bool, error) {
	if c.paddingCount == 0 {
		return c.Cursor.Next()
	}
	c.paddingCount--
	return padding, true, nil
}

// paddedCursor returns padding after each existing key, which keeps the digests of equal ranges equal.
type paddedCursor struct {
	storage.Cursor
	needsPadding bool
}

func (c *paddedCursor) Next() (storage.Write, bool, error) {
	if c.needsPadding {
		c.needsPadding = false
		return padding, true, nil
	}
	write, isValid, err := c.Cursor.Next()
	c.needsPadding = write.Exists
	return write, isValid, err
}

// diskMargin is the capacity.Margin of a disk with limited space.
const diskMargin = 128 << 20

// limitDiskSpace sets the space that the nodes measure. Writes do not change it.
func (s *simulation) limitDiskSpace(availableBytes int64, ids ...topology.NodeID) {
	s.tracef("nodes %v have %d bytes of disk space", ids, availableBytes)
	for _, id := range ids {
		s.getNode(id).diskLedger.SetSpace(availableBytes, diskMargin)
	}
}

func (s *simulation) freeDiskSpace(ids ...topology.NodeID) {
	s.limitDiskSpace(capacity.AmpleBytes, ids...)
}

// scheduleFullDisks moves the space of each node across the floors of diskMargin during the fault phase.
func (s *simulation) scheduleFullDisks() {
	for _, n := range s.nodes {
		for range 3 {
			availableBytes := diskMargin*drawElement[int64](s.random, 0, 3, 4, 6, 8, 8, 32)/32 + drawElement[int64](s.random, 0, 2<<10, 64<<10)
			s.schedule(s.drawDuration(0, s.faultPhase-1), func() { s.limitDiskSpace(availableBytes, n.id) })
		}
		s.schedule(s.faultPhase, func() { s.freeDiskSpace(n.id) })
	}
}
