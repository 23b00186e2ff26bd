package routing

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Reservation is a connection for the writes of one caller, who needs its state, such as watched keys.
type Reservation struct {
	link *writeLink // Nil until the first write.
	slot Slot       // Of that write.
}

// reservedPool has the links of one writeLinkKey for reservations. A link that is released serves the reservation that has
// waited longest for a dial.
type reservedPool struct {
	idleLinks []*writeLink // The most recently used is last.
	// waitingReservations is in order. It may also have some whose link no longer has awaitsDialSlot.
	waitingReservations []*Reservation
}

// reserveLink gives the reservation of write an idle link, or a new one.
func (w *Writer) reserveLink(write *Write, key writeLinkKey) *writeLink {
	pool, reservation := w.reservedPools[key], write.Reservation
	if pool == nil {
		pool = new(reservedPool)
		w.reservedPools[key] = pool
	}
	if count := len(pool.idleLinks); count > 0 {
		reservation.link, pool.idleLinks = pool.idleLinks[count-1], pool.idleLinks[:count-1]
	} else {
		reservation.link = w.openLink(key)
		reservation.link.awaitsDialSlot = true
		pool.dropServedReservations()
		pool.waitingReservations = append(pool.waitingReservations, reservation)
	}
	reservation.link.isReserved, reservation.slot = true, write.Slot
	return reservation.link
}

func (p *reservedPool) dropServedReservations() {
	for len(p.waitingReservations) > 0 && !p.waitingReservations[0].link.awaitsDialSlot {
		p.waitingReservations[0], p.waitingReservations = nil, p.waitingReservations[1:]
	}
}

// ReleaseReservation follows the Finish of its writes. Unless isStateless is set, the connection may have watched keys.
func (w *Writer) ReleaseReservation(reservation *Reservation, isStateless bool) {
	w.mutex.Lock()
	l := reservation.link
	needsUnwatch := false
	switch {
	case l == nil || l.failure != nil:
	case l.getLoad() > 0 || l.awaitsDialSlot:
		w.removeLink(l, ErrClosed)
	case isStateless:
		w.releaseLink(l)
	default:
		needsUnwatch = true
	}
	if w.releaseMutex(); needsUnwatch {
		unwatch := &unwatchOperation{writer: w}
		unwatch.Write = Write{Identity: l.identity, Slot: reservation.slot, Deadline: time.Now().Add(protocol.AnswerTimeout), Operation: unwatch, Reservation: reservation}
		w.StartWrite(&unwatch.Write)
	}
}

// releaseLink takes a reserved link that has neither state nor attempts.
func (w *Writer) releaseLink(l *writeLink) {
	pool := w.reservedPools[l.writeLinkKey]
	if pool.dropServedReservations(); len(pool.waitingReservations) == 0 {
		l.isReserved, pool.idleLinks = false, append(pool.idleLinks, l)
		return
	}
	oldest := pool.waitingReservations[0]
	unconnected := oldest.link
	oldest.link, l.queue, unconnected.queue = l, unconnected.queue, nil
	w.removeLink(unconnected, ErrClosed)
	l.wakeSender()
}

// unlistReservedLink is a part of removeLink.
func (w *Writer) unlistReservedLink(l *writeLink) {
	l.awaitsDialSlot = false
	if pool := w.reservedPools[l.writeLinkKey]; len(w.links[l.writeLinkKey]) == 0 {
		delete(w.reservedPools, l.writeLinkKey)
	} else if !l.isReserved {
		pool.idleLinks = slices.DeleteFunc(pool.idleLinks, func(other *writeLink) bool { return other == l })
	}
}

// unwatchOperation clears the watched keys of a reservation, which costs far less than the handshake of another link.
type unwatchOperation struct {
	Write
	writer    *Writer
	isCleared bool
}

func (*unwatchOperation) AppendAttempt(buffer []byte, _ bool) ([]byte, Encoding) {
	return protocol.AppendCommand(buffer, "UNWATCH"), Encoding{CommandCount: 1}
}

func (u *unwatchOperation) HandleReply(reply []byte, _ bool) (isAccepted bool) {
	u.isCleared = !protocol.IsErrorReply(reply)
	return true
}

func (u *unwatchOperation) Finish(error) {
	if u.isCleared {
		u.writer.ReleaseReservation(u.Reservation, true)
		return
	}
	u.writer.mutex.Lock()
	defer u.writer.releaseMutex()
	u.writer.removeLink(u.Reservation.link, ErrClosed)
}
