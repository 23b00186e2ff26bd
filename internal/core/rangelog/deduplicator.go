package rangelog

// Deduplicator implements the leader's part of rule R5: the log gets a request only after its predecessor, and only if
// it has no request of that origin with the same or a higher sequence. So the origin may send a request to any voter in
// any term, any number of times.
type Deduplicator struct {
	// origins has the last request of each origin in the log, which is known after horizonIndex.
	origins      map[ProcessID]*originProgress
	horizonIndex uint64
}

type originProgress struct {
	accepted uint64 // The last sequence that is in the log or queued for it.
	ordered  uint64 // The last sequence that was accepted or refused.
}

// Verdict is a leader's decision on one copy of a request.
type Verdict uint8

const (
	// ignoredRequest is a duplicate, or precedes its predecessor.
	ignoredRequest Verdict = iota
	// RefusedRequest is not appended, and later requests of its origin may be.
	RefusedRequest
	// AcceptedRequest must be appended before any later one of its origin, or never.
	AcceptedRequest
)

// NewDeduplicator starts a term whose leader has log.
func NewDeduplicator(log *Log) Deduplicator {
	d := Deduplicator{origins: map[ProcessID]*originProgress{}, horizonIndex: log.Base.Index}
	for index := log.Base.Index + 1; index <= log.GetLastIndex(); index++ {
		if logged := log.getPackedForm(index); logged.kind == CommandEntry {
			progress := d.getProgress(logged.request.Origin)
			progress.accepted, progress.ordered = logged.request.Sequence, logged.request.Sequence
		}
	}
	return d
}

func (d *Deduplicator) getProgress(origin ProcessID) *originProgress {
	progress := d.origins[origin]
	if progress == nil {
		progress = &originProgress{}
		d.origins[origin] = progress
	}
	return progress
}

// GetLastAccepted returns the last sequence of origin that is in the log or queued for it, or zero.
func (d *Deduplicator) GetLastAccepted(origin ProcessID) uint64 {
	if progress := d.origins[origin]; progress != nil {
		return progress.accepted
	}
	return 0
}

// OrderRequest decides on a request that follows the sequence previous, and is not in the log up to afterIndex.
// reserveCapacity is the admission policy, which can only turn an acceptance into a refusal.
func (d *Deduplicator) OrderRequest(id RequestID, previous, afterIndex uint64, reserveCapacity func() bool) Verdict {
	progress := d.getProgress(id.Origin)
	if id.Sequence <= progress.accepted || previous > progress.ordered {
		return ignoredRequest
	}
	progress.ordered = max(progress.ordered, id.Sequence)
	if afterIndex < d.horizonIndex || !reserveCapacity() {
		return RefusedRequest
	}
	progress.accepted = id.Sequence
	return AcceptedRequest
}
