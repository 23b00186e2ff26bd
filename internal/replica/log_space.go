package replica

import "math"

// getMaxLogBacklogBytes returns this shard's part of Options.GetMaxLogBacklogBytes.
func (e *Engine) getMaxLogBacklogBytes() int64 {
	if e.options.GetMaxLogBacklogBytes == nil {
		return math.MaxInt64
	}
	return e.options.GetMaxLogBacklogBytes() / int64(e.options.Shard.Count)
}

// isLogLimitedByDisk reports whether the disk allows a smaller backlog than the memory does.
func (e *Engine) isLogLimitedByDisk() bool {
	return e.getMaxLogBacklogBytes() < e.options.MemoryBytes/8
}

// getLogSpaceBytes returns the size of the entries that the voter may still queue. Entries that wait for disk space would delay
// its answers to recovery queries (rule R6). With fewer than three voters, the others are no majority even with those answers.
func (v *voter) getLogSpaceBytes() int64 {
	if len(v.log.LatestVoters) < 3 {
		return math.MaxInt64
	}
	e := v.replica.engine
	return e.getMaxLogBacklogBytes() - e.queuedLogBytes - e.writingLogBytes
}

// hasLogSpace admits one append of any size, so that a large entry pauses the node instead of being dropped forever.
func (v *voter) hasLogSpace() bool { return v.getLogSpaceBytes() > 0 }
