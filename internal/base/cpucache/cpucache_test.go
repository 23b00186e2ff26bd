package cpucache

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A load of any of these addresses would crash the test.
func TestPrefetchNeitherFaultsNorAllocates(t *testing.T) {
	unreadable, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(unreadable) })
	allocationCount := testing.AllocsPerRun(1, func() {
		var local [100]byte
		Prefetch(&local)
		Prefetch[[100]byte](nil)
		PrefetchSlice([]uint64(nil))
		PrefetchSlice(unreadable[1:])
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}
