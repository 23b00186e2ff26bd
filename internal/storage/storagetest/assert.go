// Package storagetest holds the conformance suites that every storage.Store and storage.Log runs.
// Each suite compares an implementation with an independent model under seeded random operations.
package storagetest

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

// RequireEqual ends the test unless actual and expected are deeply equal. name identifies the value.
func RequireEqual[Value any](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %.2000s, expected %.2000s", name, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

func runSeeds(t *testing.T, seedCount uint64, runSeed func(*testing.T, *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// generateBytes returns nil, a short value, or one that spans many sectors.
func generateBytes(random *rand.Rand) (data []byte) {
	for range []int{0, 1, 8, 40, 700}[random.IntN(5)] {
		data = append(data, byte(random.Uint32()))
	}
	return data
}
