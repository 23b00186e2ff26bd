package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// version is one value of a register. Its zone covers its write and its reads.
type version struct {
	zone
	value       uint64
	write       *Operation // Nil for an initial value, or if the write is missing.
	successor   *version   // The effective compare-and-set that replaced this value.
	isEffective bool       // The register certainly had this value at some time.
	isChained   bool
}

type register struct {
	byValue  map[uint64]*version
	versions []*version
}

// checkRegister applies the zone test of Gibbons and Korach ("Testing Shared Memories", 1997). A compare-and-set
// directly follows the value that it replaced, so each chain of them is checked in order and then forms one zone.
func checkRegister(operations []Operation, isPartial bool) error {
	r := register{byValue: map[uint64]*version{}}
	for index := range operations {
		operation := &operations[index]
		current := r.getVersion(operation.Value)
		current.extend(operation.Start, operation.End)
		current.isEffective = current.isEffective || operation.Outcome == Succeeded
		if operation.Kind != Read {
			if current.write != nil {
				return fmt.Errorf("invalid history: value %#x has two writes", operation.Value)
			}
			current.write = operation
		}
	}
	if err := r.linkChains(); err != nil {
		return err
	}
	if err := r.checkOrigins(isPartial); err != nil {
		return err
	}
	chains, err := r.mergeChains()
	if err != nil {
		return err
	}
	if err := checkZoneOrder(chains); err != nil {
		return err
	}
	return r.checkMismatches(operations, isPartial)
}

func (r *register) getVersion(value uint64) *version {
	current := r.byValue[value]
	if current == nil {
		current = &version{zone: emptyZone, value: value}
		if value&InitialBit != 0 {
			current.minEnd = minTime
		}
		r.byValue[value] = current
		r.versions = append(r.versions, current)
	}
	return current
}

func (v *version) isCompareAndSet() bool { return v.write != nil && v.write.Kind == CompareAndSet }

func (v *version) isRejected() bool {
	return v.write != nil && (v.write.Outcome == Refused || v.write.Outcome == Mismatched)
}

// linkChains attaches each effective compare-and-set to the value that it replaced, which is then effective too.
func (r *register) linkChains() error {
	for _, current := range r.versions {
		for current.isEffective && current.isCompareAndSet() && !current.isRejected() {
			previous := r.getVersion(current.write.Expected)
			if previous.successor == current {
				break
			}
			if previous.successor != nil {
				return fmt.Errorf("non-atomic compare-and-set: both %#x and %#x replaced %#x",
					previous.successor.value, current.value, previous.value)
			}
			previous.successor, previous.isEffective = current, true
			current = previous
		}
	}
	return nil
}

// checkOrigins checks that each effective value comes from a write that may have taken effect in time.
func (r *register) checkOrigins(isPartial bool) error {
	var initial *version
	for _, current := range r.versions {
		switch {
		case !current.isEffective:
		case current.value&InitialBit != 0:
			if initial != nil {
				return fmt.Errorf("two initial values were observed, %#x and %#x", initial.value, current.value)
			}
			initial = current
		case current.write == nil:
			if !isPartial {
				return fmt.Errorf("value %#x was observed but never written", current.value)
			}
		case current.isRejected():
			return fmt.Errorf("value %#x was observed, but its write was reported to have no effect", current.value)
		case current.minEnd < current.write.Start:
			return fmt.Errorf("value %#x was read at %v, before its write started at %v",
				current.value, current.minEnd, current.write.Start)
		}
	}
	return nil
}

// mergeChains checks the order inside each chain, and returns one version per chain with the zone of the whole chain.
func (r *register) mergeChains() ([]version, error) {
	var chains []version
	for _, head := range r.versions {
		if !head.isEffective || head.isCompareAndSet() {
			continue
		}
		chain := version{zone: emptyZone, value: head.value}
		for current := head; current != nil; current = current.successor {
			if current.minEnd < chain.maxStart {
				return nil, fmt.Errorf("stale read: compare-and-set %#x completed at %v, but an operation on an older value started at %v",
					current.value, current.minEnd, chain.maxStart)
			}
			chain.extend(current.maxStart, current.minEnd)
			current.isChained = true
		}
		chains = append(chains, chain)
	}
	for _, current := range r.versions {
		if current.isEffective && !current.isChained {
			return nil, fmt.Errorf("compare-and-set %#x is part of a cycle", current.value)
		}
	}
	return chains, nil
}

// checkZoneOrder looks for two zones that must each precede the other. Every longer cycle contains such a pair.
func checkZoneOrder(chains []version) error {
	slices.SortFunc(chains, func(a, b version) int { return cmp.Compare(a.minEnd, b.minEnd) })
	latest := make([]*version, len(chains)) // latest[i] has the largest maxStart in chains[:i+1].
	for index := range chains {
		current := &chains[index]
		precedingCount := sort.Search(index, func(i int) bool { return chains[i].minEnd >= current.maxStart })
		if precedingCount > 0 {
			if older := latest[precedingCount-1]; current.minEnd < older.maxStart {
				return fmt.Errorf("stale read or lost write: value %#x (%v) was observed after value %#x (%v) had replaced it",
					older.value, older.zone, current.value, current.zone)
			}
		}
		latest[index] = current
		if index > 0 && latest[index-1].maxStart > current.maxStart {
			latest[index] = latest[index-1]
		}
	}
	return nil
}

// checkMismatches checks each failed compare-and-set whose expected value was written before it started: another
// write must have been able to replace that value before it ended.
func (r *register) checkMismatches(operations []Operation, isPartial bool) error {
	var writes []*version
	for _, current := range r.versions {
		if current.write != nil && !current.isRejected() {
			writes = append(writes, current)
		}
	}
	slices.SortFunc(writes, func(a, b *version) int { return cmp.Compare(a.write.Start, b.write.Start) })
	// latest[i] holds the two versions of writes[:i] with the largest minEnd, since one may be the expected value.
	latest := make([][2]*version, len(writes)+1)
	for index, current := range writes {
		pair := latest[index]
		if pair[0] == nil || current.minEnd > pair[0].minEnd {
			pair = [2]*version{current, pair[0]}
		} else if pair[1] == nil || current.minEnd > pair[1].minEnd {
			pair[1] = current
		}
		latest[index+1] = pair
	}
	for _, operation := range operations {
		expected := r.byValue[operation.Expected]
		if operation.Outcome != Mismatched || expected == nil || !expected.isEffective || expected.minEnd >= operation.Start {
			continue
		}
		pair := latest[sort.Search(len(writes), func(i int) bool { return writes[i].write.Start > operation.End })]
		replacement := pair[0]
		if replacement == expected {
			replacement = pair[1]
		}
		isReplaceable := isPartial || replacement != nil && replacement.minEnd >= expected.maxStart
		isReplacedLater := expected.successor != nil && expected.successor.write.Start > operation.End
		if !isReplaceable || isReplacedLater || expected.maxStart > operation.End {
			return fmt.Errorf("compare-and-set failed between %v and %v, while the key had the expected value %#x",
				operation.Start, operation.End, expected.value)
		}
	}
	return nil
}
