package status

import (
	"cmp"
	"math"
	"reflect"
	"slices"
)

// MergeShards returns the state of a node from those of its shards. Unless a field has a rule here, integers are added,
// floats take the maximum, and a flag is set if any shard sets it.
func MergeShards(shards []Protocol) (merged Protocol) {
	if len(shards) == 0 {
		return merged
	}
	merged = shards[0]
	for _, next := range shards[1:] {
		previous := merged
		mergeFields(reflect.ValueOf(&merged).Elem(), reflect.ValueOf(next))
		merged.IsReady = previous.IsReady && next.IsReady
		merged.WriteRateLimit = previous.WriteRateLimit + next.WriteRateLimit
		merged.ClockPauseCount = max(previous.ClockPauseCount, next.ClockPauseCount) // Every shard observes each pause.
		if merged.ClockOffsetMs = previous.ClockOffsetMs; math.Abs(next.ClockOffsetMs) > math.Abs(previous.ClockOffsetMs) {
			merged.ClockOffsetMs = next.ClockOffsetMs
		}
		merged.Peers = mergeByKey(merged.Peers, next.Peers, func(peer Peer) string { return peer.Name })
		merged.Blockages = mergeByKey(merged.Blockages, next.Blockages, func(blockage Blockage) string { return blockage.Cause })
	}
	SortBlockages(merged.Blockages)
	return merged
}

// SortBlockages puts the most frequent cause first.
func SortBlockages(blockages []Blockage) {
	slices.SortFunc(blockages, func(a, b Blockage) int {
		return cmp.Or(cmp.Compare(b.RangeCount, a.RangeCount), cmp.Compare(a.Cause, b.Cause))
	})
}

func mergeByKey[Element any](merged, additions []Element, getKey func(Element) string) []Element {
	indexes := make(map[string]int, len(merged))
	for index, element := range merged {
		indexes[getKey(element)] = index
	}
	for _, addition := range additions {
		if index, isPresent := indexes[getKey(addition)]; isPresent {
			mergeFields(reflect.ValueOf(&merged[index]).Elem(), reflect.ValueOf(addition))
		} else {
			merged = append(merged, addition)
		}
	}
	return merged
}

func mergeFields(merged, next reflect.Value) {
	switch {
	case merged.CanInt():
		merged.SetInt(merged.Int() + next.Int())
	case merged.CanUint():
		merged.SetUint(merged.Uint() + next.Uint())
	case merged.CanFloat():
		merged.SetFloat(max(merged.Float(), next.Float()))
	case merged.Kind() == reflect.Bool:
		merged.SetBool(merged.Bool() || next.Bool())
	case merged.Kind() == reflect.String:
		merged.SetString(cmp.Or(merged.String(), next.String()))
	case merged.Kind() == reflect.Struct:
		for index := range merged.NumField() {
			mergeFields(merged.Field(index), next.Field(index))
		}
	}
}
