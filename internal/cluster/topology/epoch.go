package topology

// EpochShift is the number of bits of a range's term below its epoch, which counts the range's forced recoveries.
const EpochShift = 50

// HaveSameEpoch reports whether no forced recovery separates two terms of a range.
func HaveSameEpoch(firstTerm, secondTerm uint64) bool {
	return firstTerm>>EpochShift == secondTerm>>EpochShift
}
