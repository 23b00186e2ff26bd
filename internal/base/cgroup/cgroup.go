// Package cgroup reads the CPU and memory limits of the process's control groups, of version 1 or 2.
package cgroup

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Limits has the lowest limits of a cgroup and its visible ancestors. A field is +Inf if none has that limit.
type Limits struct {
	CPUCount float64
	// MemoryBytes includes memory.high, above which the kernel throttles the process.
	MemoryBytes float64
}

// ReadLimits returns no limits on a system without cgroups.
func ReadLimits() Limits { return readLimits(procfs.DefaultMountPoint) }

func readLimits(procDirectory string) Limits {
	limits := Limits{CPUCount: math.Inf(1), MemoryBytes: math.Inf(1)}
	for _, directory := range listDirectories(procDirectory) {
		bandwidth := readNumbers(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
		if len(bandwidth) == 2 { // The quota and the period.
			limits.CPUCount = min(limits.CPUCount, bandwidth[0]/bandwidth[1])
		}
		limits.MemoryBytes = slices.Min(append(readNumbers(directory, "memory.max", "memory.high", "memory.limit_in_bytes"), limits.MemoryBytes))
	}
	return limits
}

// readNumbers returns the positive numbers in those files that exist. It thus omits "max" and -1, which mean no limit.
func readNumbers(directory string, fileNames ...string) (numbers []float64) {
	for _, name := range fileNames {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		for field := range strings.FieldsSeq(string(content)) {
			if number, err := strconv.ParseFloat(field, 64); err == nil && number > 0 {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// listDirectories returns the directories of the process's cgroups and of their ancestors, in every mounted hierarchy.
func listDirectories(procDirectory string) (directories []string) {
	fileSystem, err := procfs.NewFS(procDirectory)
	if err != nil {
		return nil
	}
	process, _ := fileSystem.Self() // After an error, the following reads return nothing.
	groups, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	for _, mount := range mounts {
		for _, group := range groups {
			path, err := filepath.Rel(mount.Root, group.Path)
			if err != nil || !filepath.IsLocal(path) || !isInHierarchy(group, mount) {
				continue
			}
			for ; path != "."; path = filepath.Dir(path) {
				directories = append(directories, filepath.Join(mount.MountPoint, path))
			}
			directories = append(directories, mount.MountPoint)
		}
	}
	return directories
}

func isInHierarchy(group procfs.Cgroup, mount *procfs.MountInfo) bool {
	if len(group.Controllers) == 0 {
		return mount.FSType == "cgroup2"
	}
	_, hasController := mount.SuperOptions[group.Controllers[0]]
	return mount.FSType == "cgroup" && hasController
}

// CapProcessorCount lowers processorCount to the whole CPUs of the quota, but not below 1. Go rounds a quota up, to at
// least 2, so its threads can exhaust the quota early in a period, and are then all suspended for the rest of it.
func (l Limits) CapProcessorCount(processorCount int) int {
	return max(1, int(min(float64(processorCount), l.CPUCount)))
}

// CapMemoryBytes lowers byteCount to the memory limit.
func (l Limits) CapMemoryBytes(byteCount int64) int64 {
	if l.MemoryBytes < float64(byteCount) {
		return int64(l.MemoryBytes)
	}
	return byteCount
}
