package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// A write ID has, from its highest bits: the process index, a time in microseconds that is not before the send, and
// routedWriteBit. A run ID is the origin of those times, in nanoseconds since 1970. So a value tells when it was written.
const (
	processIndexShift = 44
	routedWriteBit    = 1
)

func (g *generator) createWriteID(sentTime time.Duration, isRouted bool) uint64 {
	g.writeIDMutex.Lock()
	defer g.writeIDMutex.Unlock()
	g.lastWriteMicroseconds = max(g.lastWriteMicroseconds, sentTime.Microseconds()) + 1
	writeID := uint64(g.processIndex)<<processIndexShift | uint64(g.lastWriteMicroseconds)<<1
	if isRouted {
		writeID |= routedWriteBit
	}
	return writeID
}

// getWriteDeadline returns the time from which every new write follows that of writeID. Only a routed write has one.
func getWriteDeadline(writeID uint64) (_ time.Duration, hasDeadline bool) {
	return time.Duration(writeID%(1<<processIndexShift)>>1)*time.Microsecond + routedWriteTimeout, writeID&routedWriteBit != 0
}

// isLaterRun is false for the random run IDs of earlier releases, unless one happens to be a recent time.
func isLaterRun(runID, earlierRunID uint64) bool {
	return runID > earlierRunID && runID < uint64(time.Now().Add(24*time.Hour).UnixNano())
}

const writeLogFormat = "leasekv bench write log 1"

// writeLog has the writes of one or more processes of a run, with their outcomes.
type writeLog struct {
	Format     string
	RunID      uint64
	ShareNames []string
	Writes     []history.Operation
}

func (g *generator) saveWriteLog(writes []history.Operation) error {
	if g.options.WriteLogPath == "" {
		return nil
	}
	return writeCompressedFile(g.options.WriteLogPath, writeLog{writeLogFormat, g.runID, []string{g.options.Share.getName()}, writes})
}

// readWriteLogs returns one log for each run.
func readWriteLogs(paths []string) (logs []writeLog, _ error) {
	for _, path := range paths {
		var log writeLog
		if err := readCompressedFile(path, "write log", &log); err != nil {
			return nil, err
		}
		if log.Format != writeLogFormat || len(log.ShareNames) != 1 {
			return nil, fmt.Errorf("%s has format %q, expected %q", path, log.Format, writeLogFormat)
		}
		switch index := slices.IndexFunc(logs, func(other writeLog) bool { return other.RunID == log.RunID }); {
		case index < 0:
			logs = append(logs, log)
		case slices.Contains(logs[index].ShareNames, log.ShareNames[0]):
			return nil, fmt.Errorf("write log %s is given twice", path)
		default:
			logs[index].ShareNames, logs[index].Writes = append(logs[index].ShareNames, log.ShareNames...), append(logs[index].Writes, log.Writes...)
		}
	}
	return logs, nil
}
