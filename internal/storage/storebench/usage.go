package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
)

var processStart = time.Now()

func getWallTime() time.Duration { return time.Since(processStart) }

// usage is the resource usage of the process, in the units that Linux reports.
type usage struct {
	wallTime, cpuTime                          time.Duration
	readBytes, writtenBytes, peakResidentBytes int64
}

func readUsage() usage {
	var raw syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &raw) // It fails only on an invalid argument.
	return usage{getWallTime(), time.Duration(raw.Utime.Nano() + raw.Stime.Nano()), raw.Inblock * 512, raw.Oublock * 512, raw.Maxrss << 10}
}

func (u usage) subtract(start usage) usage {
	return usage{u.wallTime - start.wallTime, u.cpuTime - start.cpuTime, u.readBytes - start.readBytes, u.writtenBytes - start.writtenBytes, u.peakResidentBytes}
}

func (u usage) getMicroseconds(operationCount int) float64 {
	return u.cpuTime.Seconds() * 1e6 / float64(operationCount)
}

func listFiles(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "*")) // It fails only on a malformed pattern.
	return paths
}

// getDiskRatio returns the size of the store's files over that of the values.
func (b *benchmark) getDiskRatio() float64 {
	var totalBytes int64
	for _, path := range listFiles(b.directory) {
		if info, err := os.Stat(path); err == nil { // The store may have deleted the file.
			totalBytes += info.Size()
		}
	}
	return float64(totalBytes) / float64(b.keyCount*b.valueBytes)
}

func evictFiles(directory string) error {
	for _, path := range listFiles(directory) {
		file, err := disk.OS{}.OpenFile(path, 0)
		if err != nil {
			return err
		}
		err = file.SyncData()
		file.Advise(disk.Evict, 0, 0)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// evictSegments stands for a page cache that is small beside the data. It spreads its work over duration.
func evictSegments(directory string, duration time.Duration) {
	paths := listFiles(directory)
	for _, path := range paths {
		if file, err := (disk.OS{}).OpenFile(path, 0); err == nil { // The store may have deleted the file.
			if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > duration {
				file.Advise(disk.Evict, 0, 0)
			}
			_ = file.Close() // Nothing was written.
		}
		time.Sleep(duration / time.Duration(len(paths)))
	}
}
