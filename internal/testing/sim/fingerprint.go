package sim

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// printsFingerprints is set by a test flag, for scripts/compare-fingerprints.sh.
var printsFingerprints bool

// addToFingerprint hashes an event's data and attributes, with the current time, into Result.Fingerprint.
func (s *simulation) addToFingerprint(data []byte, attributes ...uint64) {
	const fnvPrime = 0x100000001b3
	seed := s.result.Fingerprint + uint64(s.now)
	for _, attribute := range attributes {
		seed = seed*fnvPrime ^ attribute
	}
	s.result.Fingerprint = xxh3.HashSeed(data, seed)
}

func (s *simulation) printFingerprint(seed uint64) {
	if printsFingerprints {
		// Package fmt prints a map in key order.
		fmt.Printf("fingerprint seed=%d events=%016x counts=%016x\n", seed, s.result.Fingerprint, xxh3.HashString(fmt.Sprint(s.result.Counts)))
	}
}
