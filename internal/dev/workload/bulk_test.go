package workload

import "testing"

func TestLoadStrideVisitsEveryCardOnce(t *testing.T) {
	for _, cardCount := range []uint64{1, 2, 360, 1000, 1009} {
		if stride := getLoadStride(1, cardCount); stride != 1 {
			t.Errorf("stride for seed 1 and %d cards is %d, expected 1", cardCount, stride)
		}
		for seed := range uint64(20) {
			stride, visitedCards := getLoadStride(seed, cardCount), map[uint64]bool{}
			for index := range cardCount {
				visitedCards[index*stride%cardCount] = true
			}
			if uint64(len(visitedCards)) != cardCount {
				t.Errorf("seed %d visits %d of %d cards", seed, len(visitedCards), cardCount)
			}
		}
	}
}
