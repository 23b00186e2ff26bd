// Package sim runs a cluster of production engines on a simulated network, clock and disk, injects faults, and
// checks what the clients observe. A run is a deterministic function of its seed.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// Violation is a failed check.
type Violation struct {
	// Kind names the check, such as "stale-read" or "unavailable".
	Kind   string
	Time   time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Kind, v.Time, v.Detail) }

// Result describes one run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// Fingerprint is a hash of every message, reply and disk write, with its time.
	Fingerprint uint64
	// Counts has the number of occurrences of each fault, client outcome and protocol event.
	Counts map[string]int
}

// simulation is a discrete-event loop. Its time is the true time, which no node can read.
type simulation struct {
	settings
	random *rand.Rand
	trace  io.Writer
	result Result

	now    time.Duration
	events eventQueue
	// canPreempt is set during a read of the store outside the engine, and isPreempted while events run inside one.
	canPreempt, isPreempted bool
	preemptions             []time.Duration // The durations of the next preemptions, if a script sets them.

	cluster *topology.Cluster // The latest configuration.
	nodes   []*node           // Indexed by node ID minus one.
	// entryHashes has a hash of the data of every entry that any voter has logged.
	entryHashes map[entryID]uint64
	copyCheckState
	network
	workload
	documentState
	faultState
	clockFaultState
	clockUncertainties clockUncertainties
	changeReaders      []*changeReader
}

// Run simulates the cluster, the faults and the workload that seed selects. It writes a trace unless trace is nil.
func Run(seed uint64, trace io.Writer) Result {
	if isDisasterSeed(seed) {
		return runScript(seed, trace, drawDisasterSettings(seed), (*simulation).runRandomDisasters)
	}
	return runScript(seed, trace, drawSettings(seed), (*simulation).runRandomFaults)
}

func (s *simulation) runRandomFaults() {
	if s.createsKeyspaceLater {
		s.waitUntilServing()
		s.backUpNodes()
		s.createKeyspace()
	}
	s.startClients()
	s.startChangeReaders()
	s.runFor(s.drawDuration(0, 2*s.leasePeriod))
	s.injectFaults()
	s.waitForKeyspaceChange()
	s.checkRolesReturn()
	if s.isOperatorOnCall {
		s.checkConvergence()
	}
	s.checkLiveness()
}

// runScript bootstraps a cluster, calls script, and checks the history.
func runScript(seed uint64, trace io.Writer, chosen settings, script func(*simulation)) (result Result) {
	s := &simulation{settings: chosen, random: rand.New(rand.NewPCG(seed, 1)), trace: trace}
	s.result.Counts, s.entryHashes = map[string]int{}, map[entryID]uint64{}
	s.proposedWrites = map[epochID][]storage.Write{}
	s.copyCheckState = copyCheckState{map[topology.RangeID]appliedState{}, map[copyID]storage.Position{}}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			s.result.Violation = cause
		default:
			s.result.Violation = &Violation{Kind: "panic", Time: s.now, Detail: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		s.stopOperators()
		s.printFingerprint(seed)
		result = s.result
	}()
	s.tracef("settings %+v", chosen)
	s.createSlots(0)
	s.createCluster()
	script(s)
	s.checkHistory()
	for _, p := range s.listProcesses() {
		p.collectCounters()
	}
	return s.result
}

// failf ends the run with a violation.
func (s *simulation) failf(kind, format string, arguments ...any) {
	panic(&Violation{Kind: kind, Time: s.now, Detail: fmt.Sprintf(format, arguments...)})
}

// requireNoError ends the run if a call that the simulator makes has failed.
func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.failf("error", "%v", err)
	}
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%11.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.events.pushEvent(s.now+delay, run)
}

// runFor runs the events of the next duration. A preempted read can make it return later.
func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events.heap) > 0 && s.events.heap[0].time <= end {
		next := s.events.popEvent()
		s.now = next.time
		next.run()
	}
	s.now = max(s.now, end)
}

// maxOperatorRunCount bounds the runs of leasekv recover in one wait. A fault that has not ended can defeat a run.
const maxOperatorRunCount = 5

// waitUntil runs events until getProblem returns the empty string, and fails with its last result at the timeout.
func (s *simulation) waitUntil(kind string, timeout time.Duration, getProblem func() string) {
	startedAt, operatorRunCount := s.now, 0
	for problem := getProblem(); problem != ""; problem = getProblem() {
		if s.isOperatorOnCall && operatorRunCount < maxOperatorRunCount && s.now > startedAt+4*s.leasePeriod {
			s.resetRestoredLeasePeriod()
			s.recoverRanges()
			startedAt, operatorRunCount = s.now, operatorRunCount+1
		} else if s.now > startedAt+timeout {
			for _, p := range s.listProcesses() {
				s.tracef("node %d has the copies %v", p.node.id, p.engine.ListCopies())
			}
			s.failf(kind, "timeout of %v: %s", timeout, problem)
		}
		s.runFor(s.leasePeriod / 10)
	}
}

// preemptRead sometimes runs events in the middle of a read, as if its goroutine had been descheduled.
func (s *simulation) preemptRead() {
	if !s.canPreempt || s.isPreempted {
		return
	}
	s.canPreempt, s.isPreempted = false, true
	if len(s.preemptions) > 0 {
		duration := s.preemptions[0]
		s.preemptions = s.preemptions[1:]
		s.runFor(duration)
	} else if s.drawChance(s.preemptionChance) {
		s.result.Counts["preempted read"]++
		s.runFor(s.drawLogDuration(100*time.Microsecond, s.leasePeriod/2))
	}
	s.canPreempt, s.isPreempted = true, false
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap. container/heap would allocate for each event.
type eventQueue struct {
	heap         []event
	lastSequence uint64
}

func (q *eventQueue) pushEvent(at time.Duration, run func()) {
	q.lastSequence++
	q.heap = append(q.heap, event{at, q.lastSequence, run})
	for index := len(q.heap) - 1; index > 0 && q.heap[index].isBefore(&q.heap[(index-1)/2]); index = (index - 1) / 2 {
		q.heap[index], q.heap[(index-1)/2] = q.heap[(index-1)/2], q.heap[index]
	}
}

func (q *eventQueue) popEvent() event {
	first, last := q.heap[0], len(q.heap)-1
	q.heap[0], q.heap = q.heap[last], q.heap[:last]
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&q.heap[index]) {
			break
		}
		q.heap[index], q.heap[child] = q.heap[child], q.heap[index]
	}
	return first
}
