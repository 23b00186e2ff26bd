package eventloop

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// cpuReservation keeps all other threads of the process off the CPU of a loop's thread. It needs no privilege.
type cpuReservation struct {
	reserved, remaining unix.CPUSet
	threadID            int
}

// reserveFirstCPU returns nil if the process has fewer than two CPUs.
func reserveFirstCPU() *cpuReservation {
	r := new(cpuReservation)
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil || unix.SchedGetaffinity(0, &r.remaining) != nil || r.remaining.Count() < 2 {
		return nil
	}
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0)) // The runtime would otherwise lower it to the mask of its monitor thread.
	cpu := 0
	for !r.remaining.IsSet(cpu) {
		cpu++
	}
	r.remaining.Clear(cpu)
	r.reserved.Set(cpu)
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetaffinity(threadID, &r.remaining)
		}
	}
	return r
}

func (r *cpuReservation) moveToThread(threadID int) {
	if r == nil || threadID == 0 || threadID == r.threadID {
		return
	}
	if r.threadID != 0 {
		_ = unix.SchedSetaffinity(r.threadID, &r.remaining)
	}
	r.threadID = threadID
	_ = unix.SchedSetaffinity(threadID, &r.reserved)
}
