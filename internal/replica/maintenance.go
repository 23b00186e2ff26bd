package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/message"
	"leasekv/internal/topology"
)

const (
	expiryInterval       = 250 * time.Millisecond
	maxExpiryBatch       = 2048
	maxConcurrentDigests = 32
)

// maintenanceState schedules the entries that no client asks for.
type maintenanceState struct {
	nextExpiryAt    clock.Instant
	expiringCount   int // Unfinished deletions, and the search for them.
	nextDigestAt    clock.Instant
	nextDiscoveryAt clock.Instant
	digestCursor    int
	digestCount     int // Being computed.
}

func (e *Engine) runMaintenance() {
	// The next node of the site links all nodes into one graph, along which configurations spread.
	nodes := e.cluster.GetSiteNodes(e.site)
	if index := slices.Index(nodes, e.self.id); len(nodes) > 1 || index < 0 && len(nodes) > 0 {
		e.watchPeer(nodes[(index+1)%len(nodes)])
	}
	// A node whose disk was restored may know only voters that are gone. Any other node can tell it of the current ones.
	if e.recoveringCount == 0 && e.isolatedSince == 0 {
		e.nextDiscoveryAt = e.now.Add(e.timing.Period)
	} else if e.now >= e.nextDiscoveryAt {
		e.nextDiscoveryAt = e.now.Add(e.timing.Period / 2)
		e.watchPeer(e.cluster.Nodes[e.options.Random.IntN(len(e.cluster.Nodes))].ID)
	}
	e.contactAbsentHolders()
	if e.leaderCount == 0 {
		return
	}
	if e.now >= e.nextExpiryAt && e.expiringCount == 0 && e.expiryTime != clock.Unbounded {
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
	now := e.expiryTime.Earliest / int64(time.Millisecond)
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
			e.startOperation(command.NewExpiryRequest(key), message.FromRemoteSite, clientTimeout, func([]byte, message.Outcome) { e.expiringCount-- })
		}
	})
}
