package devcluster

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// stoppedState is SSTOP of <sys/proc.h>.
const stoppedState = 4

func getMemorySize() (uint64, error) { return unix.SysctlUint64("hw.memsize") }

// checkSuspended returns an error unless the process is stopped.
func checkSuspended(pid int) error {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return err
	}
	if process.Proc.P_stat != stoppedState {
		return fmt.Errorf("pid %d has state %d, expected %d", pid, process.Proc.P_stat, stoppedState)
	}
	return nil
}
