package clock

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// VMClockPath is the device through which a hypervisor reports that it has disrupted the guest's clocks.
const VMClockPath = "/dev/vmclock0"

const (
	vmClockMagic   = 0x4b4c4356
	vmClockVersion = 1
)

// vmClockHeader is the start of struct vmclock_abi of Linux.
type vmClockHeader struct {
	Magic, _         uint32
	Version          uint16
	_                [6]byte
	DisruptionMarker uint64
}

// MapDisruptionMarker returns the value for Options.DisruptionMarker from the vmclock device at path. The mapping is
// read-only, and lasts until the process exits because readers of the clock take no lock.
func MapDisruptionMarker(path string) (*atomic.Uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var header vmClockHeader
	if err := binary.Read(file, binary.LittleEndian, &header); err != nil {
		return nil, fmt.Errorf("read the header of %s: %w", path, err)
	}
	if header.Magic != vmClockMagic || header.Version != vmClockVersion {
		return nil, fmt.Errorf("%s has magic number %#x and version %d, expected %#x and %d", path, header.Magic, header.Version, vmClockMagic, vmClockVersion)
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mmap %s: %w", path, err)
	}
	// The marker is one aligned word and is only compared for equality, so the device's sequence lock is not needed.
	return (*atomic.Uint64)(unsafe.Pointer(&page[unsafe.Offsetof(header.DisruptionMarker)])), nil
}
