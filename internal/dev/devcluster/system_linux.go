package devcluster

import (
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/base/cgroup"
)

// getMemorySize returns the physical memory, or the limit of the process's cgroup if that is lower.
func getMemorySize() (uint64, error) {
	var system unix.Sysinfo_t
	err := unix.Sysinfo(&system)
	return uint64(cgroup.ReadLimits().CapMemoryBytes(int64(system.Totalram) * int64(system.Unit))), err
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
