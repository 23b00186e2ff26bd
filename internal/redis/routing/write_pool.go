package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// maxWriteLinkCount links to a node limit the writes whose replies wait behind that of one slow write.
	maxWriteLinkCount = 16
	// bulkLinkCount multiplies the limit of 16,384 unanswered commands of a connection.
	bulkLinkCount = 2
	// The bulk writes of slotsPerGroup slots, a range of the default size, share a link, and so the messages between nodes.
	slotsPerGroup = 32
	// A link with backlogLength unsent attempts has a backlog.
	backlogLength        = 64
	linkCheckInterval    = 100 * time.Millisecond
	writeLinkIdleTimeout = maxDeadlineSampleAge
)

// ErrNodeDown is the cause of a request that has left its node.
var ErrNodeDown = errors.New("the node fails its health check")

// writeLinkKey separates the keyspaces, because a link's replies keep their order, and a regional write is much faster than a global one.
type writeLinkKey struct {
	poolKey
	keyspace topology.KeyspaceID
	purpose  linkPurpose
}

// linkPurpose keeps urgent writes from waiting behind ordinary ones, in the socket and in the order of replies.
type linkPurpose uint8

const (
	ordinaryLink linkPurpose = iota
	urgentLink
	reservedLink
)

func (w *Writer) queueAttempt(write *Write, now instant) {
	l := w.selectLink(write)
	write.attempt, write.triedNodes = &writeAttempt{write: write}, append(write.triedNodes, l.node)
	if l.failure != nil { // It is reserved.
		write.abandonAttempt(l.failure)
		w.advanceWrite(write, now)
		return
	}
	if next := w.router.selectNode(write.Slot, write.triedNodes); next == nil || next.isDownFor(write.Slot) && !l.node.isDownFor(write.Slot) {
		write.postponeRetry(now) // An immediate attempt at another node would fail too.
	}
	l.countAttempt(now)
	if l.queue = append(l.queue, write.attempt); len(l.queue) == 1 {
		w.scheduleBatch(l, now)
	}
	l.wakeSender()
}

func (w *Writer) selectLink(write *Write) *writeLink {
	if write.Reservation != nil && write.Reservation.link != nil {
		return write.Reservation.link
	}
	if w.options.UsesAllSites {
		if l := w.selectLinkOfAnySite(write); l != nil {
			return l
		}
	}
	target := w.router.selectNode(write.Slot, write.triedNodes)
	if target == nil { // The routes have changed.
		target = w.router.selectNode(write.Slot, nil)
	}
	return w.getLink(write, target)
}

// selectLinkOfAnySite keeps the writes of a slot at one site, unless that site has a backlog or a failure and another has none.
func (w *Writer) selectLinkOfAnySite(write *Write) (selected *writeLink) {
	sites := w.router.getSlotSites(write.Slot)
	for offset := range sites {
		s := sites[(int(write.Slot)/slotsPerGroup/bulkLinkCount+offset)%len(sites)]
		if target := selectResponsiveNode(write.Slot, s.getHolders(write.Slot), write.triedNodes); target != nil {
			l := w.getLink(write, target)
			if len(l.queue)+len(l.sorted) < backlogLength {
				return l
			}
			selected = cmp.Or(selected, l)
		}
	}
	return selected
}

// getLink returns the link to target that collects a batch, or else the least busy one. It opens another if none is idle.
func (w *Writer) getLink(write *Write, target *Node) (selected *writeLink) {
	key := writeLinkKey{poolKey{write.Identity, target}, write.Slot.GetKeyspace(), ordinaryLink}
	if write.Reservation != nil {
		key.purpose = reservedLink
		return w.reserveLink(write, key)
	}
	if write.IsUrgent && !write.Identity.IsLowPriority && !write.Identity.IsHighPriority {
		key.purpose = urgentLink
	}
	shared := w.links[key]
	selected, isCollectingBatch := selectSharedLink(shared, readClock())
	switch isBusy := selected == nil || selected.getLoad() > 0 && !isCollectingBatch; {
	case write.Identity.IsLowPriority && len(shared) >= bulkLinkCount:
		selected = shared[int(write.Slot)/slotsPerGroup%bulkLinkCount]
	case isBusy && len(shared) < maxWriteLinkCount:
		selected = w.openLink(key)
	}
	return selected
}

func (w *Writer) openLink(key writeLinkKey) *writeLink {
	l := &writeLink{writeLinkKey: key, writer: w, wakeup: make(chan struct{}, 1), progressAt: readClock()}
	l.ctx, l.cancel = context.WithCancel(w.ctx)
	w.links[key] = append(w.links[key], l)
	w.goroutines.Go(func() {
		err := l.runConnection()
		w.mutex.Lock()
		defer w.releaseMutex()
		w.removeLink(l, err)
	})
	return l
}

// removeLink has no effect on a link that was removed before.
func (w *Writer) removeLink(l *writeLink, cause error) {
	if l.failure != nil {
		return
	}
	l.cancel()
	l.failure = l.node.describeFailure(cause)
	if w.links[l.writeLinkKey] = slices.DeleteFunc(w.links[l.writeLinkKey], func(other *writeLink) bool { return other == l }); len(w.links[l.writeLinkKey]) == 0 {
		delete(w.links, l.writeLinkKey)
	}
	if l.purpose == reservedLink {
		w.unlistReservedLink(l)
	}
	attempts := slices.Concat(l.inFlight, l.sorted, l.queue)
	l.inFlight, l.sorted, l.queue = nil, nil, nil
	for _, a := range attempts {
		if a.isAwaited() {
			a.write.abandonAttempt(l.failure)
			w.advanceWrite(a.write, readClock())
		}
	}
}

func (w *Writer) maintainLinks() {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(linkCheckInterval):
		}
		w.mutex.Lock()
		for _, l := range slices.Concat(slices.Collect(maps.Values(w.links))...) {
			w.checkLink(l, readClock())
		}
		w.maintainRetryBudgets(readClock())
		w.maintainSlotLoads(readClock())
		w.releaseMutex()
	}
}

func (w *Writer) checkLink(l *writeLink, now instant) {
	switch silence := now - l.progressAt; {
	case len(l.inFlight) > 0 && silence > w.options.AttemptLifetime+w.router.options.SilenceMargin, l.getLoad() == 0 && !l.isReserved && silence > writeLinkIdleTimeout:
		w.removeLink(l, fmt.Errorf("no reply for %v", silence.Round(time.Millisecond)))
	case l.node.downMask.Load() != 0:
		// Only the attempts that cost nothing to abandon leave. The node may still answer the others.
		for _, a := range slices.Concat(l.inFlight, l.sorted, l.queue) {
			write := a.write
			mayLeave := write.HasNoEffect || write.Reservation == nil && (a.sentAt == 0 || a.ResendRule.isDeduplicated())
			if a.isAwaited() && mayLeave && write.stopCause == nil &&
				l.node.isDownFor(write.Slot) && !w.router.selectNode(write.Slot, nil).isDownFor(write.Slot) {
				write.abandonAttempt(l.node.describeFailure(ErrNodeDown))
				write.triedNodes = write.triedNodes[:0]
				w.advanceWrite(write, now)
			}
		}
	}
}
