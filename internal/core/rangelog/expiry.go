package rangelog

// unsealedBoundStep, in milliseconds, limits the rate at which a range stores its Metadata for Expiry.UnsealedBound.
const unsealedBoundStep = 250

// Expiry is the replicated state of rule R10. It is immutable. Times are in Unix milliseconds.
type Expiry struct {
	Seals Seals
	// UnsealedBound is at least the expiration time of each replaced record that was later than all Seals. Releases before
	// cluster version 10 store zero.
	UnsealedBound int64
}

// GetReplacedBound returns a time after which no record expired that an entry has deleted or overwritten as expired.
func (x *Expiry) GetReplacedBound() int64 {
	if len(x.Seals) == 0 {
		return x.UnsealedBound
	}
	return max(x.UnsealedBound, x.Seals[0].Until)
}

func (x *Expiry) isChangedBy(next *Entry) bool {
	return next.Kind == SealEntry || next.ReplacesExpiredRecord() && next.findLastReplacedExpiration() > x.GetReplacedBound()
}

// ApplyEntries returns the state after entries.
func (x *Expiry) ApplyEntries(entries ...*Entry) Expiry {
	result := *x
	for _, next := range entries {
		result.Seals = result.Seals.AddEntries(next)
		if last := next.findLastReplacedExpiration(); last > result.GetReplacedBound() {
			result.UnsealedBound = last + unsealedBoundStep
		}
	}
	return result
}
