package resp

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// MinBulkWindowSize is the size of the writes that an idle leader admits in a second. Each counts writeOverhead more.
	MinBulkWindowSize = 2 << 20
	writeOverhead     = 2 << 10
	// unknownWorkOverhead replaces writeOverhead for a write whose size does not show its work. The links and the script
	// budget complete 16 of the most expensive ones within the timeout.
	unknownWorkOverhead = MinBulkWindowSize / 16
	// maxWindowGrowth bounds the extrapolation from the first writes of a kind, because a short burst overstates the rate.
	maxWindowGrowth = 8
	// maxWorkKindCount bounds the kinds that are measured separately, since a client may generate the sources of its scripts.
	maxWorkKindCount = 16
)

// WorkKind identifies the writes that probably cause similar work: those of one command, or of one script.
type WorkKind uint64

const (
	// proportionalWork is the kind of the commands whose entries contain no stored value.
	proportionalWork WorkKind = iota
	// otherWork is shared by the kinds beyond maxWorkKindCount.
	otherWork
)

// GetWorkKind returns the kind of the write whose last command has arguments.
func GetWorkKind(arguments [][]byte) WorkKind {
	spec, err := command.Resolve(arguments)
	if err != nil {
		return otherWork
	}
	if nested := spec.GetNestedCommand(arguments); nested != nil {
		return GetWorkKind(nested)
	}
	switch spec.Name {
	case "set":
		if !slices.ContainsFunc(arguments[3:], func(option []byte) bool { return bytes.EqualFold(option, []byte("GET")) }) {
			return proportionalWork
		}
	case "setex", "psetex", "setnx", "mset", "msetnx", "del", "unlink", "incr", "incrby", "decr", "decrby":
		return proportionalWork
	}
	hash := xxh3.HashString(spec.Name)
	if spec.Flags&command.FlagScript != 0 {
		hash = xxh3.HashSeed(arguments[1], hash)
	}
	return WorkKind(hash)
}

// BulkWindow is the flow control of a connection in bulk mode, at a node or a proxy. The deadline of a write runs from when it
// is read, so the window limits the unanswered writes of each WorkKind to those that the cluster has completed in the last
// fifth of their timeout. The zero value is ready.
//
// A write leaves the window only after all earlier ones. So a write that is refused repeatedly stops the input, and then has
// the capacity to itself.
type BulkWindow struct {
	kinds map[WorkKind]*kindWindow
	// writes is in the order of AddWrite, and follows removedCount others.
	writes       []windowWrite
	removedCount uint64
	lastFinishAt time.Time
}

type kindWindow struct {
	usedSize int
	// recentSize is the exponentially decaying sum of the finished writes at updatedAt. recentWeight is the part of that average's
	// period for which the kind has existed.
	recentSize, recentWeight float64
	updatedAt                time.Time
}

func (k *kindWindow) getLimit() int {
	return max(int(k.recentSize/max(k.recentWeight, 1.0/maxWindowGrowth)), MinBulkWindowSize)
}

func (k *kindWindow) recordFinishedWrite(now time.Time, size int, period time.Duration) {
	decay := math.Exp(-now.Sub(k.updatedAt).Seconds() / period.Seconds())
	k.recentSize, k.recentWeight, k.updatedAt = k.recentSize*decay+float64(size), k.recentWeight*decay+1-decay, now
}

type windowWrite struct {
	kind       *kindWindow
	size       int
	isFinished bool
}

// WindowTicket identifies a write in a BulkWindow. The zero value identifies none.
type WindowTicket uint64

// HasCapacity reports whether the next command may be read. It probably has the kind of the last write.
func (w *BulkWindow) HasCapacity() bool {
	if len(w.writes) == 0 {
		return true
	}
	kind := w.writes[len(w.writes)-1].kind
	return kind.usedSize < kind.getLimit()
}

// AddWrite counts a write of size bytes that has just been read.
func (w *BulkWindow) AddWrite(now time.Time, kind WorkKind, size int) WindowTicket {
	if len(w.writes) == 0 && now.Sub(w.lastFinishAt) > protocol.AnswerTimeout { // The measurements belong to an earlier load.
		w.kinds = map[WorkKind]*kindWindow{}
	}
	if kind == proportionalWork {
		size += writeOverhead
	} else if size += unknownWorkOverhead; w.kinds[kind] == nil && len(w.kinds) >= maxWorkKindCount {
		kind = otherWork
	}
	window := w.kinds[kind]
	if window == nil {
		window = &kindWindow{updatedAt: now}
		w.kinds[kind] = window
	}
	window.usedSize += size
	w.writes = append(w.writes, windowWrite{kind: window, size: size})
	return WindowTicket(w.removedCount) + WindowTicket(len(w.writes))
}

// FinishWrite is called once for each result of AddWrite, when the write has its reply. answerTimeout is that of an ordinary write.
func (w *BulkWindow) FinishWrite(now time.Time, ticket WindowTicket, answerTimeout time.Duration) {
	write := &w.writes[uint64(ticket)-w.removedCount-1]
	write.isFinished, w.lastFinishAt = true, now
	write.kind.recordFinishedWrite(now, write.size, answerTimeout)
	for ; len(w.writes) > 0 && w.writes[0].isFinished; w.writes = w.writes[1:] {
		w.writes[0].kind.usedSize -= w.writes[0].size
		w.removedCount++
	}
	if len(w.writes) == 0 {
		w.writes = nil
	}
}
