package status

import "github.com/prometheus/procfs"

// MachineTimes are sums over all CPUs of the machine, since its start.
type MachineTimes struct {
	MachineCPUSeconds float64 `json:"machine_cpu_seconds"` // In any state, including idle and steal.
	// MachineStealSeconds is the time for which the hypervisor did not run a CPU that had work.
	MachineStealSeconds float64 `json:"machine_steal_seconds"`
}

// ReadMachineTimes returns zeros on a system without /proc.
func ReadMachineTimes() MachineTimes {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fileSystem.Stat(); err == nil {
			t := stat.CPUTotal
			return MachineTimes{t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal, t.Steal}
		}
	}
	return MachineTimes{}
}
