package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// proposeDigest makes every replica of the next range that this node leads compute a digest at one index.
func (e *Engine) proposeDigest() {
	for range e.replicaList {
		e.maintenance.digestCursor = (e.maintenance.digestCursor + 1) % len(e.replicaList)
		if v := e.replicaList[e.maintenance.digestCursor].voter; v != nil && v.leader != nil {
			v.processReady()
			if v.canPropose() {
				v.proposeData([]byte{byte(rangelog.DigestEntry)})
			}
			return
		}
	}
}

// digestRound collects the digests of a range at one position: this node's own and those of the voters.
type digestRound struct {
	position storage.Position
	digests  map[topology.NodeID]uint64
}

// computeDigest hashes the stored keys as of the visible index.
func (r *replica) computeDigest() {
	e, position, generation := r.engine, r.state.Visible, r.generation
	if position.Index < r.state.ConsistentFrom.Index || e.maintenance.digestCount >= maxConcurrentDigests {
		return
	}
	e.maintenance.digestCount++
	t := &snapshotTransfer{replica: r}
	e.openTransfers = append(e.openTransfers, t)
	var digest uint64
	var isAborted bool
	usage := &dictionaryUsage{position: position, isUsed: map[compression.DictionaryID]bool{}}
	e.runAfterUpdates(func() (err error) {
		t.cursor, err = e.options.Store.OpenCursor(r.id, 0)
		return err
	}, func() {
		e.run(ScanQueue, func() (err error) {
			digest, err = hashRecords(t.cursor, usage)
			if isAborted = errors.Is(err, storage.ErrCursorOutdated); isAborted {
				return nil
			}
			return err
		}, func() {
			e.maintenance.digestCount--
			e.closeTransfer(t)
			if isAborted || r.generation != generation {
				return
			}
			if r.isVoting() {
				r.broadcastRecord(message.Digest{Position: position, Hash: digest})
			}
			r.recordDigest(e.self.id, position, digest)
			if usage.hasDictionaries && r.generation == generation && r.isVoting() {
				r.voter.removeUnusedDictionaries(usage)
			}
		})
	})
}

// hashRecords returns a digest of the existing keys that does not depend on their order. It adds them to usage.
func hashRecords(cursor storage.Cursor, usage *dictionaryUsage) (digest uint64, _ error) {
	var buffer []byte
	for {
		write, isValid, err := cursor.Next()
		if err != nil {
			return 0, fmt.Errorf("compute the digest of a range: %w", err)
		}
		if !isValid {
			return digest, nil
		}
		if write.Exists {
			buffer = keyvalue.AppendWrite(binary.AppendUvarint(buffer[:0], write.Version), &write)
			digest += xxh3.Hash(buffer)
			usage.addWrite(&write)
		}
	}
}

// recordDigest fetches the range again if a majority of the voters agrees on another digest than this node's.
func (r *replica) recordDigest(from topology.NodeID, position storage.Position, digest uint64) {
	e := r.engine
	if r.digests == nil || r.digests.position.IsBefore(position) {
		r.digests = &digestRound{position: position, digests: map[topology.NodeID]uint64{}}
	}
	if position != r.digests.position || r.digests.digests == nil {
		return
	}
	digests := r.digests.digests
	digests[from] = digest
	own, hasOwn := digests[e.self.id]
	if !hasOwn {
		return
	}
	voters, counts := r.getVoters(), map[uint64]int{}
	for _, id := range voters {
		other, isKnown := digests[id]
		if !isKnown {
			continue
		}
		counts[other]++
		if counts[other] < rangelog.GetMajority(len(voters)) {
			continue
		}
		r.digests.digests = nil
		if other != own {
			e.logger.Error("the copy of a range differs from the voters' and is fetched again", "range", r.id, "index", position.Index)
			e.counters.DivergenceCount++
			r.discardState()
			r.followSource()
		}
		return
	}
}
