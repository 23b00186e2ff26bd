package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

const (
	expiryInterval  = 250 * time.Millisecond
	maxExpiryBatch  = 2048
	maxDigestRounds = 4 * maxVoterCount
)

// maintenanceState schedules the entries that no client asks for.
type maintenanceState struct {
	nextExpiryAt  clock.Instant
	expiringCount int // Unfinished deletions, and the search for them.
	nextDigestAt  clock.Instant
	digestCursor  int
	digestCount   int // Being computed.
}

func (e *Engine) runMaintenance() {
	// The next node of the site links all nodes into one graph, along which configurations spread.
	nodes := e.cluster.GetSiteNodes(e.site)
	if index := slices.Index(nodes, e.self.id); len(nodes) > 1 || index < 0 && len(nodes) > 0 {
		e.watchPeer(nodes[(index+1)%len(nodes)])
	}
	if e.leaderCount == 0 {
		return
	}
	if e.now >= e.nextExpiryAt && e.expiringCount == 0 && e.wall.IsBounded() {
		e.nextExpiryAt = e.now.Add(expiryInterval)
		e.deleteExpiredKeys()
	}
	if e.options.DigestInterval > 0 && e.now >= e.nextDigestAt {
		e.nextDigestAt = e.now.Add(e.options.DigestInterval)
		e.proposeDigest()
	}
}

// deleteExpiredKeys proposes the deletion of expired keys in the ranges that this node leads.
func (e *Engine) deleteExpiredKeys() {
	e.expiringCount++
	now := e.wall.Earliest / int64(time.Millisecond)
	var keys [][]byte
	e.run(ScanQueue, func() (err error) {
		keys, err = e.options.Store.ListExpiredKeys(now, maxExpiryBatch, func(rangeID topology.RangeID) bool {
			r := e.replicas[rangeID].Load()
			return r != nil && r.isLeader.Load()
		})
		return err
	}, func() {
		e.expiringCount += len(keys) - 1
		for _, key := range keys {
			e.startOperation(command.NewExpiryRequest(key), fromRemoteSite, clientTimeout, func([]byte, outcome) { e.expiringCount-- })
		}
	})
}

// proposeDigest makes every replica of the next range that this node leads compute a digest at one index.
func (e *Engine) proposeDigest() {
	for range e.replicaList {
		e.digestCursor = (e.digestCursor + 1) % len(e.replicaList)
		if v := e.replicaList[e.digestCursor].voter; v != nil && v.leader != nil {
			if v.processReady(); v.canPropose() {
				v.proposeEntries([]byte{byte(digestEntry)})
			}
			return
		}
	}
}

// digestRound collects the digests of a range at one index: this node's own and those of the voters.
type digestRound struct {
	index   uint64
	digests map[topology.NodeID]uint64
}

// computeDigest hashes the stored keys as of the visible index.
func (r *replica) computeDigest() {
	e, index, generation := r.engine, r.visible.Index, r.generation
	if index < r.exactFrom || e.digestCount >= maxDigestRounds {
		return
	}
	e.digestCount++
	t := &snapshotTransfer{replica: r}
	e.openTransfers = append(e.openTransfers, t)
	var digest uint64
	e.runAfterUpdates(func() (err error) {
		t.cursor, err = e.options.Store.OpenCursor(r.id, 0)
		return err
	}, func() {
		e.run(ScanQueue, func() (err error) {
			digest, err = hashRecords(t.cursor)
			return err
		}, func() {
			e.digestCount--
			e.closeTransfer(t)
			if r.generation != generation {
				return
			}
			if r.isVoting() {
				r.broadcastRecord(digestRecord, index, digest)
			}
			r.recordDigest(e.self.id, index, digest)
		})
	})
}

// hashRecords returns a digest of the existing keys that does not depend on their order.
func hashRecords(cursor storage.Cursor) (digest uint64, _ error) {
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
			buffer = appendWrite(binary.AppendUvarint(buffer[:0], write.Version), &write)
			digest += xxh3.Hash(buffer)
		}
	}
}

// recordDigest fetches the range again if a majority of the voters agrees on another digest than this node's.
func (r *replica) recordDigest(from topology.NodeID, index, digest uint64) {
	e := r.engine
	if r.digests == nil || index > r.digests.index {
		r.digests = &digestRound{index: index, digests: map[topology.NodeID]uint64{}}
	}
	if index < r.digests.index || r.digests.digests == nil {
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
		if counts[other]++; counts[other] < getMajority(len(voters)) {
			continue
		}
		r.digests.digests = nil
		if other != own {
			e.logger.Error("the copy of a range differs from the voters' and is fetched again", "range", r.id, "index", index)
			e.counters.DivergenceCount++
			r.discardState()
			r.followSource()
		}
		return
	}
}
