package devcluster

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getMemorySize returns the physical memory, or the limit of the process's cgroup if that is lower.
func getMemorySize() (uint64, error) {
	var system unix.Sysinfo_t
	err := unix.Sysinfo(&system)
	size := uint64(system.Totalram) * uint64(system.Unit)
	if limit, err := memlimit.FromCgroup(); err == nil { // It fails if there is no cgroup or no limit.
		size = min(size, limit)
	}
	return size, err
}

// checkSuspended returns an error unless every thread of the process is stopped.
func checkSuspended(pid int) error {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return fmt.Errorf("thread %d of pid %d has state %q, expected \"T\"", thread.PID, pid, stat.State)
		}
	}
	return nil
}
