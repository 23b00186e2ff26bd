package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const maxConcurrentDigests = 32

// maintenanceState schedules the entries that no client asks for.
type maintenanceState struct {
	expiry          expiryState
	recordRemoval   recordRemovalState
	nextDigestAt    clock.Instant
	nextDiscoveryAt clock.Instant
	digestCursor    int
	digestCount     int // Being computed.
	// hasSeenLease is set once a holder has reported a lease to a node with a copied log.
	hasSeenLease bool
}

func (e *Engine) runMaintenance() {
	// The next node of the site links all nodes into one graph, along which configurations spread.
	nodes := e.cluster.GetSiteNodes(e.site)
	if index := slices.Index(nodes, e.self.id); !e.isOutsideKeyspace() && (len(nodes) > 1 || index < 0 && len(nodes) > 0) {
		e.watchPeer(nodes[(index+1)%len(nodes)])
	}
	// A node whose disk was restored may know only voters that are gone. Any other node can tell it of the current ones.
	if e.healthMonitor.recoveringCount == 0 && e.healthMonitor.isolatedSince == 0 {
		e.maintenance.nextDiscoveryAt = e.clock.now.Add(e.timing.Period)
	} else if e.clock.now >= e.maintenance.nextDiscoveryAt {
		e.maintenance.nextDiscoveryAt = e.clock.now.Add(e.timing.Period / 2)
		e.watchPeer(e.cluster.Nodes[e.options.Random.IntN(len(e.cluster.Nodes))].ID)
	}
	e.contactAbsentHolders()
	e.replaceUnusableLeasePeriod()
	e.updateConfirmation()
	e.runRecordRemoval()
	if e.leadership.rangeCount == 0 {
		return
	}
	e.runExpiry()
	if e.options.DigestInterval > 0 && e.clock.now >= e.maintenance.nextDigestAt {
		e.maintenance.nextDigestAt = e.clock.now.Add(e.options.DigestInterval)
		e.proposeDigest()
	}
}
