package faultsuite

import (
	"time"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

// Limits in milliseconds.
const (
	purchaseReadLimit = 5
	// delayThreshold is the shortest round trip between sites: a faster read was local and waited for no peer.
	delayThreshold = 20
	answerLimit    = 4000
)

// Row is what clients measured during one episode, from a second before its faults until after the recovery.
type Row struct {
	Name         string    `json:"name"`
	TouchedNodes []string  `json:"touched_nodes"`
	FaultTime    time.Time `json:"fault_time"`
	// FaultSeconds and WindowSeconds are the times from FaultTime to the last repair and to the end of the episode.
	FaultSeconds  float64 `json:"fault_s"`
	WindowSeconds float64 `json:"window_s"`

	// These cover the untouched nodes.
	WriteCount          int                   `json:"write_count"`
	CheckCount          int                   `json:"check_count"`
	WriteLimit          workload.Milliseconds `json:"write_limit_ms"`
	SlowestWrite        workload.Milliseconds `json:"slowest_write_ms"`
	SlowestWriteNode    string                `json:"slowest_write_node"`
	SlowestWriteSeconds float64               `json:"slowest_write_s"` // Its start, from FaultTime.
	FailedWriteCount    int                   `json:"failed_write_count"`
	FailedCheckCount    int                   `json:"failed_check_count"`
	FailedCommandCount  int                   `json:"failed_command_count"` // Of the consistency clients, with the idle reads.
	SlowestRead         workload.Milliseconds `json:"slowest_read_ms"`

	// These cover the sites without a touched node. At the others, reads of that node's ranges may cross the WAN.
	CheckP99           workload.Milliseconds `json:"check_p99_ms"` // At the worst node.
	CheckLimit         workload.Milliseconds `json:"check_limit_ms"`
	SlowestCheck       workload.Milliseconds `json:"slowest_check_ms"`
	SlowestIdleRead    workload.Milliseconds `json:"slowest_idle_read_ms"` // Of keys with no write in flight.
	DelayedIdleCount   int                   `json:"delayed_idle_read_count"`
	DelayedIdlePercent float64               `json:"delayed_idle_read_percent"` // At the worst node.

	// These cover the touched nodes.
	TouchedReadCount        int                   `json:"touched_read_count"`
	TouchedFailedReadCount  int                   `json:"touched_failed_read_count"`
	SlowestTouchedReadError workload.Milliseconds `json:"slowest_touched_read_error_ms"`
	// RecoverySeconds runs from the last repair to the start of the last request that failed, or read of idle keys
	// that was delayed.
	RecoverySeconds float64 `json:"recovery_s"`

	// These cover the consistency clients at every node whose process was not suspended.
	SlowestAnswer   workload.Milliseconds `json:"slowest_answer_ms"`
	SlowestPipeline workload.Milliseconds `json:"slowest_pipeline_ms"`
	// Misses names the missed targets: write, read (p99), check, idle, answer, pipeline and leaders (which did not spread out again).
	Misses []string `json:"misses"`
}

// localReads holds the reads of one node in one window, while its whole site is untouched.
type localReads struct {
	purchaseReadLatencies       []float32
	idleCount, delayedIdleCount int
	slowestIdleRead             float32
}

func (l *localReads) addSample(s locatedSample) {
	if s.kind == purchaseReadSample {
		l.purchaseReadLatencies = append(l.purchaseReadLatencies, s.getRankedLatency())
		return
	}
	l.idleCount++
	l.slowestIdleRead = max(l.slowestIdleRead, s.getRankedLatency())
	if s.isDelayedIdleRead() {
		l.delayedIdleCount++
	}
}

func (row *Row) addLocalReads(reads *localReads) {
	if len(reads.purchaseReadLatencies) > 0 {
		row.CheckP99 = max(row.CheckP99, workload.Milliseconds(computeP99(reads.purchaseReadLatencies)))
	}
	row.SlowestIdleRead = max(row.SlowestIdleRead, workload.Milliseconds(reads.slowestIdleRead))
	row.DelayedIdleCount += reads.delayedIdleCount
	row.DelayedIdlePercent = max(row.DelayedIdlePercent, 100*float64(reads.delayedIdleCount)/float64(max(reads.idleCount, 1)))
}

func measureWindows(samples *sampleLog, windows []*window) []Row {
	type windowNode struct {
		windowIndex int
		node        *nodeSamples
	}
	rows, reads := make([]Row, len(windows)), map[windowNode]*localReads{}
	for s := range samples.locateSamples(windows) {
		row, w := &rows[s.windowIndex], windows[s.windowIndex]
		row.countFailure(s)
		switch {
		case s.isConsistencyCommand():
			row.addAnswerTime(s)
		case s.outage != nil:
			row.addTouchedSample(s, w)
		case !s.mayUseFaultedVoter:
			row.addUntouchedSample(s, w)
			if s.kind != writeSample && s.neighborOutage == nil && !s.mayAwaitFreeze {
				key := windowNode{s.windowIndex, s.node}
				if reads[key] == nil {
					reads[key] = &localReads{}
				}
				reads[key].addSample(s)
			}
		}
	}
	for key, nodeReads := range reads {
		rows[key.windowIndex].addLocalReads(nodeReads)
	}
	for index, w := range windows {
		rows[index].evaluateTargets(w)
	}
	return rows
}

func (s locatedSample) isDelayedIdleRead() bool {
	return s.kind == idleKeySample && s.getRankedLatency() >= delayThreshold
}

func (row *Row) addAnswerTime(s locatedSample) {
	slowest := &row.SlowestAnswer
	if s.kind == pipelineSample {
		slowest = &row.SlowestPipeline
	}
	if s.outage == nil || !s.outage.isSuspended {
		*slowest = max(*slowest, workload.Milliseconds(s.milliseconds))
	}
}

func (row *Row) countFailure(s locatedSample) {
	switch {
	case !s.isUnexpectedFailure():
	case s.kind == writeSample:
		row.FailedWriteCount++
	case s.kind == purchaseReadSample:
		row.FailedCheckCount++
	default:
		row.FailedCommandCount++
	}
}

func (row *Row) addUntouchedSample(s locatedSample, w *window) {
	latency := workload.Milliseconds(s.milliseconds)
	if s.kind == purchaseReadSample {
		row.CheckCount++
		if s.neighborOutage == nil && !s.mayAwaitFreeze {
			row.SlowestCheck = max(row.SlowestCheck, latency)
		}
	}
	if s.kind != writeSample {
		row.SlowestRead = max(row.SlowestRead, latency)
		return
	}
	row.WriteCount++
	if latency > row.SlowestWrite {
		row.SlowestWrite, row.SlowestWriteNode, row.SlowestWriteSeconds = latency, s.node.name, (s.start - w.faultStart).Seconds()
	}
}

func (row *Row) addTouchedSample(s locatedSample, w *window) {
	if s.kind == purchaseReadSample {
		row.TouchedReadCount++
		if s.isFailure {
			row.TouchedFailedReadCount++
			row.SlowestTouchedReadError = max(row.SlowestTouchedReadError, workload.Milliseconds(s.milliseconds))
		}
	}
	if s.isFailure || s.isDelayedIdleRead() {
		row.RecoverySeconds = max(row.RecoverySeconds, (s.start - w.faultEnd).Seconds())
	}
}

func (row *Row) evaluateTargets(w *window) {
	row.Name, row.TouchedNodes, row.FaultTime = w.name, w.getTouchedNodes(), w.faultWallTime
	row.FaultSeconds, row.WindowSeconds = (w.faultEnd - w.faultStart).Seconds(), (w.end - w.faultStart).Seconds()
	row.WriteLimit = workload.Milliseconds(w.writeLimit.Milliseconds())
	row.CheckLimit = workload.Milliseconds(w.checkLimit.Milliseconds())
	hasTargets := w.writeLimit > 0
	for _, target := range []struct {
		name     string
		isMissed bool
	}{
		{"write", hasTargets && (row.SlowestWrite > row.WriteLimit || row.FailedWriteCount > 0)},
		{"read", hasTargets && row.CheckP99 > purchaseReadLimit},
		{"check", row.CheckLimit > 0 && row.SlowestCheck > row.CheckLimit},
		{"idle", hasTargets && row.DelayedIdleCount > 0},
		{"answer", row.SlowestAnswer > answerLimit},
		{"pipeline", row.SlowestPipeline > answerLimit},
		{"leaders", w.isUnbalanced},
	} {
		if target.isMissed {
			row.Misses = append(row.Misses, target.name)
		}
	}
}
