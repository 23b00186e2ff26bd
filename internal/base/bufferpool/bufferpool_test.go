package bufferpool

import "testing"

func TestEachSizeClassHasOneSufficientCapacity(t *testing.T) {
	capacities := map[int]int{}
	for size := range 1 << 18 {
		index, capacity := getSizeClass(size)
		if previous, isKnown := capacities[index]; isKnown && previous != capacity {
			t.Fatalf("class %d has the capacities %d and %d", index, previous, capacity)
		}
		capacities[index] = capacity
		if releaseIndex, _ := getSizeClass(capacity); releaseIndex != index || capacity < size || capacity > max(minCapacity, size*5/4) {
			t.Fatalf("size %d has class %d and capacity %d, which has class %d", size, index, capacity, releaseIndex)
		}
	}
}
