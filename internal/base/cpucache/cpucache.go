// Package cpucache starts loading memory into the processor's cache. Unlike a load, a prefetch instruction does not
// hold up the instructions after it, so many cache misses overlap with each other and with useful work.
package cpucache

import "unsafe"

// Prefetch covers *value. It reads nothing, so it needs no synchronization, and value may be nil.
func Prefetch[T any](value *T) { prefetchMemory(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchSlice is Prefetch for each element of values.
func PrefetchSlice[T any](values []T) {
	if len(values) > 0 {
		prefetchMemory(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// PrefetchTail covers up to count elements at the end of values, and the one that append would write next.
func PrefetchTail[T any](values []T, count int) {
	PrefetchSlice(values[max(len(values)-count, 0):min(len(values)+1, cap(values))])
}

// PrefetchPrefix covers the first size bytes of *value.
func PrefetchPrefix[T any](value *T, size uintptr) { prefetchMemory(unsafe.Pointer(value), size) }

// PrefetchStart covers the cache line in which *value starts.
func PrefetchStart[T any](value *T) { PrefetchPrefix(value, 1) }
