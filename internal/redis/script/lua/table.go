package lua

import (
	"hash/maphash"
	"maps"
	"math"
	"math/bits"
	"slices"
)

// maxUnindexedEntryCount is the largest number of entries that a lookup searches linearly.
const maxUnindexedEntryCount = 4

// hashSeed is secret, so that a script cannot choose colliding keys. No result or step count depends on it.
var hashSeed = maphash.MakeSeed()

type entry struct{ key, value Value }

// Table is a Lua table. Iteration visits its array, and then the other keys in the order of their first insertion.
type Table struct {
	array      []Value // The keys from 1. It never shrinks, and entries has no value for the key len(array)+1.
	entries    []entry // A deleted key keeps its entry, so that an iteration can continue from it.
	buckets    []int32 // Open addressing; an index into entries plus 1, or 0.
	metatable  *Table
	isReadOnly bool // Such a table can be shared between runs and goroutines.
}

// tableArena holds the first tables of a run, so that a short script allocates nothing.
type tableArena struct {
	tables                   [8]Table
	elements                 [32]Value
	tableCount, elementCount int
}

func (a *tableArena) allocateTable(arraySize int) *Table {
	end := a.elementCount + arraySize
	if a.tableCount == len(a.tables) || end > len(a.elements) {
		return &Table{array: make([]Value, arraySize)}
	}
	table := &a.tables[a.tableCount]
	table.array = a.elements[a.elementCount:end:end]
	a.tableCount, a.elementCount = a.tableCount+1, end
	return table
}

func (a *tableArena) freeTables() {
	clear(a.tables[:a.tableCount])
	clear(a.elements[:a.elementCount])
	a.tableCount, a.elementCount = 0, 0
}

// NewTable returns a table whose array has arraySize nil elements. It is valid until the run ends.
func (s *State) NewTable(arraySize int) *Table {
	s.ChargeSteps(objectStepCount + arraySize)
	return s.arena.allocateTable(arraySize)
}

// NewLibrary returns a read-only table. Its metatable, which may be nil, and any table in constants must be read-only too.
func NewLibrary(builtins map[string]Builtin, constants map[string]Value, metatable *Table) *Table {
	library := &Table{isReadOnly: true, metatable: metatable}
	for _, name := range slices.Sorted(maps.Keys(builtins)) {
		library.addEntry(WrapString(name), WrapBuiltin(builtins[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(constants)) {
		library.addEntry(WrapString(name), constants[name])
	}
	return library
}

// findBucket returns the bucket that has key, or the empty one that would.
func (t *Table) findBucket(key Value) *int32 {
	var hash uint64
	switch key.kind {
	case KindString:
		hash = maphash.String(hashSeed, key.GetString())
	case KindNumber:
		hash = maphash.Comparable(hashSeed, key.GetNumber())
	default:
		hash = maphash.Comparable(hashSeed, key.pointer)
	}
	for ; ; hash++ {
		bucket := &t.buckets[hash&uint64(len(t.buckets)-1)]
		if *bucket == 0 || isRawEqual(t.entries[*bucket-1].key, key) {
			return bucket
		}
	}
}

// findEntry returns an index into entries, or -1.
func (t *Table) findEntry(s *State, key Value) int {
	s.ChargeSteps(1 + 2*len(key.GetString())/BytesPerStep)
	if t.buckets != nil {
		return int(*t.findBucket(key)) - 1
	}
	for index := range t.entries {
		if isRawEqual(t.entries[index].key, key) {
			return index
		}
	}
	return -1
}

func (t *Table) addEntry(key, value Value) {
	t.entries = append(t.entries, entry{key, value})
	count := len(t.entries)
	if count <= maxUnindexedEntryCount {
		return
	}
	firstUnindexed := count - 1
	if 2*count > len(t.buckets) {
		t.buckets, firstUnindexed = make([]int32, 4<<bits.Len(uint(count))), 0
	}
	for index := firstUnindexed; index < count; index++ {
		*t.findBucket(t.entries[index].key) = int32(index + 1)
	}
}

// getArrayIndex returns key-1 if key is a positive integer, and otherwise an index beyond every array.
func getArrayIndex(key Value) int {
	if number := key.GetNumber(); key.kind == KindNumber && number >= 1 && number < math.MaxInt32 && float64(int(number)) == number {
		return int(number) - 1
	}
	return math.MaxInt
}

// GetValue is rawget.
func (t *Table) GetValue(s *State, key Value) Value {
	if index := getArrayIndex(key); index < len(t.array) {
		return t.array[index]
	}
	if index := t.findEntry(s, key); index >= 0 {
		return t.entries[index].value
	}
	return Nil
}

// GetElement is rawget for an integer key.
func (t *Table) GetElement(s *State, key int) Value {
	s.ChargeSteps(1)
	return t.GetValue(s, WrapNumber(key))
}

// SetElement is rawset for an integer key.
func (t *Table) SetElement(s *State, key int, value Value) { t.SetValue(s, WrapNumber(key), value) }

// SetValue is rawset.
func (t *Table) SetValue(s *State, key, value Value) { t.storeValue(s, builtinLocation, key, value) }

func (t *Table) checkWritable(s *State, at *location) {
	if t.isReadOnly {
		s.raiseAtLocation(at, "Attempt to modify a readonly table")
	}
}

func (t *Table) storeValue(s *State, at *location, key, value Value) {
	t.checkWritable(s, at)
	switch index := getArrayIndex(key); {
	case index < len(t.array):
		t.array[index] = value
	case index == len(t.array) && !value.IsNil():
		t.extendArray(s, value)
	case key.IsNil():
		s.raiseAtLocation(at, "table index is nil")
	case key.kind == KindNumber && math.IsNaN(key.GetNumber()):
		s.raiseAtLocation(at, "table index is NaN")
	default:
		if index = t.findEntry(s, key); index >= 0 {
			t.entries[index].value = value
		} else if !value.IsNil() {
			s.ChargeSteps(entryStepCount)
			t.addEntry(key, value)
		}
	}
}

// extendArray appends value, which may be nil, and moves the keys that follow it from entries to the array.
func (t *Table) extendArray(s *State, value Value) {
	for {
		s.ChargeSteps(elementStepCount)
		if len(t.array) == cap(t.array) {
			t.array = slices.Grow(t.array, max(4, len(t.array)))
		}
		t.array = append(t.array, value)
		index := t.findEntry(s, WrapNumber(len(t.array)+1))
		if index < 0 || t.entries[index].value.IsNil() {
			return
		}
		value, t.entries[index].value = t.entries[index].value, Nil
	}
}

// GetLength is the operator #.
func (t *Table) GetLength(s *State) int {
	low, high := 0, len(t.array)
	if high == 0 || !t.array[high-1].IsNil() {
		return high
	}
	s.ChargeScan(bits.Len(uint(high)))
	for high-low > 1 {
		if middle := (low + high) / 2; t.array[middle-1].IsNil() {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// findPair returns the first pair at or after position, which counts the array and then the entries, and the
// position after that pair. The key is nil at the end.
func (t *Table) findPair(s *State, position int) (pair entry, nextPosition int) {
	for ; position < len(t.array)+len(t.entries); position++ {
		s.ChargeSteps(1)
		if position < len(t.array) {
			pair = entry{WrapNumber(position + 1), t.array[position]}
		} else {
			pair = t.entries[position-len(t.array)]
		}
		if !pair.value.IsNil() {
			return pair, position + 1
		}
	}
	return entry{}, position
}

// VisitPairs calls visit in the order of iteration.
func (t *Table) VisitPairs(s *State, visit func(key, value Value)) {
	for pair, position := t.findPair(s, 0); !pair.key.IsNil(); pair, position = t.findPair(s, position) {
		visit(pair.key, pair.value)
	}
}

// getNextPair is the function next.
func (t *Table) getNextPair(s *State, key Value) entry {
	position := getArrayIndex(key)
	if key.IsNil() {
		position = -1
	} else if position >= len(t.array) {
		index := t.findEntry(s, key)
		if index < 0 {
			s.raiseAtLocation(builtinLocation, "invalid key to 'next'")
		}
		position = len(t.array) + index
	}
	pair, _ := t.findPair(s, position+1)
	return pair
}
