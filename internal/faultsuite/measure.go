package faultsuite

import (
	"time"

	"leasekv/internal/workload"
)

// Limits in milliseconds.
const (
	checkLimit = 5
	// delayThreshold is the shortest round trip between sites: a faster read was local and waited for no peer.
	delayThreshold = 20
	answerLimit    = 4000
)

// Row is what clients measured during one episode, from a second before its faults until after the recovery.
type Row struct {
	Name      string    `json:"name"`
	Sites     []string  `json:"sites"`
	FaultTime time.Time `json:"fault_time"`
	// FaultSeconds and WindowSeconds are the times from FaultTime to the last repair and to the end of the episode.
	FaultSeconds  float64 `json:"fault_s"`
	WindowSeconds float64 `json:"window_s"`

	// These cover the untouched sites.
	WriteLimit          workload.Milliseconds `json:"write_limit_ms"`
	SlowestWrite        workload.Milliseconds `json:"slowest_write_ms"`
	SlowestWriteSite    string                `json:"slowest_write_site"`
	SlowestWriteSeconds float64               `json:"slowest_write_s"` // Its start, from FaultTime.
	FailedWriteCount    int                   `json:"failed_write_count"`
	CheckP99            workload.Milliseconds `json:"check_p99_ms"` // At the worst site.
	FailedCheckCount    int                   `json:"failed_check_count"`
	SlowestIdleRead     workload.Milliseconds `json:"slowest_idle_read_ms"` // Of keys with no write in flight.
	DelayedIdleCount    int                   `json:"delayed_idle_read_count"`

	// These cover the touched sites.
	TouchedReadCount        int                   `json:"touched_read_count"`
	TouchedFailedReadCount  int                   `json:"touched_failed_read_count"`
	SlowestTouchedReadError workload.Milliseconds `json:"slowest_touched_read_error_ms"`
	// RecoverySeconds runs from the last repair to the start of the last request that failed, or read of idle keys
	// that was delayed.
	RecoverySeconds float64 `json:"recovery_s"`

	// These cover the promise clients at every site whose processes were not suspended.
	SlowestAnswer   workload.Milliseconds `json:"slowest_answer_ms"`
	SlowestPipeline workload.Milliseconds `json:"slowest_pipeline_ms"`
	// Misses names the missed targets: write, read (p99), idle, answer, pipeline and leaders (which did not spread out again).
	Misses []string `json:"misses"`
}

func measureWindows(samples *sampleLog, windows []*window) []Row {
	type windowSite struct {
		windowIndex int
		site        string
	}
	rows, checks := make([]Row, len(windows)), map[windowSite][]float32{}
	for s := range samples.locateSamples(windows) {
		row, w := &rows[s.windowIndex], windows[s.windowIndex]
		switch {
		case s.kind == promiseSample || s.kind == pipelineSample:
			row.addAnswerTime(s)
		case s.outage != nil:
			row.addTouchedSample(s, w)
		default:
			row.addUntouchedSample(s, w)
			if s.kind == checkSample {
				key := windowSite{s.windowIndex, s.site}
				checks[key] = append(checks[key], s.getRankedLatency())
			}
		}
	}
	for key, latencies := range checks {
		row := &rows[key.windowIndex]
		row.CheckP99 = max(row.CheckP99, workload.Milliseconds(computeP99(latencies)))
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

func (row *Row) addUntouchedSample(s locatedSample, w *window) {
	latency := workload.Milliseconds(s.milliseconds)
	switch s.kind {
	case writeSample:
		if latency > row.SlowestWrite {
			row.SlowestWrite, row.SlowestWriteSite, row.SlowestWriteSeconds = latency, s.site, (s.start - w.faultStart).Seconds()
		}
		if s.isFailure {
			row.FailedWriteCount++
		}
	case checkSample:
		if s.isFailure {
			row.FailedCheckCount++
		}
	case idleKeySample:
		row.SlowestIdleRead = max(row.SlowestIdleRead, workload.Milliseconds(s.getRankedLatency()))
		if s.isDelayedIdleRead() {
			row.DelayedIdleCount++
		}
	}
}

func (row *Row) addTouchedSample(s locatedSample, w *window) {
	if s.kind == checkSample {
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
	row.Name, row.Sites, row.FaultTime = w.name, w.getSites(), w.faultWallTime
	row.FaultSeconds, row.WindowSeconds = (w.faultEnd - w.faultStart).Seconds(), (w.end - w.faultStart).Seconds()
	row.WriteLimit = workload.Milliseconds(w.writeLimit.Milliseconds())
	hasTargets := w.writeLimit > 0
	for _, target := range []struct {
		name     string
		isMissed bool
	}{
		{"write", hasTargets && (row.SlowestWrite > row.WriteLimit || row.FailedWriteCount > 0)},
		{"read", hasTargets && row.CheckP99 > checkLimit},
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
