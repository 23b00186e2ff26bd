// Package heapfault takes the page faults of a growing heap on a goroutine of its own. In a virtual machine whose
// host provides memory on demand, they would take a third of an engine's time while the load rises (journal/admission.md).
package heapfault

import (
	"runtime"
	"runtime/metrics"
	"unsafe"
)

const (
	// minGrowth keeps the heap of an idle node small.
	minGrowth = 128 << 20
	// chunkSize bounds the time for which one system call locks the address space.
	chunkSize = 256 << 10
)

// PopulateAfterEachCollection makes the heap resident towards each new goal of the garbage collector.
func PopulateAfterEachCollection() {
	runtime.AddCleanup(new(*int), func(struct{}) {
		go func() {
			populateHeap()
			PopulateAfterEachCollection()
		}()
	}, struct{}{})
}

// getBlockSize returns by how much the heap's goal exceeds the memory that the runtime holds for it. It leaves half of the
// way to the goal: a collection that starts at the goal stops every goroutine that allocates.
func getBlockSize() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	allocatableBytes := getBytes(0) - getBytes(1) - getBytes(2)
	return min(allocatableBytes-getBytes(3), allocatableBytes/2)
}

func populateHeap() {
	size := getBlockSize()
	if size < minGrowth {
		return
	}
	// The block is garbage at once, since a live one would raise the next goal. Populating a page changes no content,
	// and the runtime never unmaps its heap, so the pages may be reused meanwhile.
	start := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, size))))
	for address := (start + chunkSize - 1) &^ (chunkSize - 1); address+chunkSize <= start+uintptr(size); address += chunkSize {
		populatePages(address, chunkSize)
	}
}
