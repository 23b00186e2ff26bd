package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillTable adds keyCount entries with deadlines in the first secondCount seconds, and returns the number in each second.
func fillTable(table *Table, keyCount, secondCount int) (countsBySecond []int) {
	table.SetPages([]*Page{NewPage(0, nil)})
	random, countsBySecond := rand.New(rand.NewPCG(0, 0)), make([]int, secondCount)
	var scratch []Entry
	for entryCount := range int64(keyCount) {
		next := Entry{Hash: random.Uint64() | 1, Check: random.Uint32(), Expiry: NoExpiry, Location: 1}
		if entryCount%2 == 0 { // The deadline then replaces an entry in place.
			table.PutEntry(&next, entryCount, &scratch)
		}
		next.Expiry = ExpirySecond(random.IntN(secondCount))
		table.PutEntry(&next, entryCount, &scratch)
		countsBySecond[next.Expiry]++
	}
	return countsBySecond
}

func TestVisitFindsEveryExpiringEntry(t *testing.T) {
	var table Table
	expectedCount := 0
	for second, count := range fillTable(&table, 20_000, 2000)[:100] {
		table.VisitExpiringEntries(ExpirySecond(second), func(Entry) bool { return false })
		actualCount := 0
		table.VisitExpiringEntries(ExpirySecond(second), func(Entry) bool { actualCount++; return true })
		expectedCount += count
		require.Equal(t, expectedCount, actualCount)
	}
}

// BenchmarkVisitExpiringEntries visits one second's keys of a range whose 8 million keys all expire within an hour.
func BenchmarkVisitExpiringEntries(b *testing.B) {
	var table Table
	fillTable(&table, 8_000_000, 3600)
	for b.Loop() {
		table.VisitExpiringEntries(0, func(Entry) bool { return true })
	}
}
