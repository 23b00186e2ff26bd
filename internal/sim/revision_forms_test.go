package sim

import (
	"bytes"
	"flag"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"leasekv/internal/command"
	"leasekv/internal/replica"
)

var isMeasuringForms = flag.Bool("measure-forms", false, "run the measurements of the prototypes")
var hasTimeToLiveWrites = flag.Bool("ttl-writes", false, "send SETEX instead of INCR in TestFailoverTime")

func init() { flag.IntVar(&replica.RevisionForm, "revision-form", 0, "value of replica.RevisionForm") }

// measureRevision sends SET EX 1 and transactionCount transactions to node 4, while nodes 4 and 5 read the deadline.
func (s *simulation) measureRevision(isHolderCutOff bool, transactionCount int, secondCommand string) map[string]int64 {
	s.waitUntilServing()
	s.runFor(5 * s.leasePeriod)
	s.repeatWrites(4, 10*time.Second)
	s.runTemplate(1, "DEL key")
	s.runFor(s.drawDuration(time.Second, 2*time.Second))
	if isHolderCutOff {
		s.schedule(s.maxLatency, func() { s.isolateNode(5) })
	}
	write, p := s.startTemplate(4, "SET key id EX seconds"), s.getNode(4).process
	key, results, deadlines := string(s.slots[0].keys[0].name), map[string]int64{}, map[string]bool{}
	for range transactionCount {
		request, err := command.ParseTransaction(2, nil, [][][]byte{bytes.Fields([]byte("INCRBY " + key + " 0")), bytes.Fields([]byte(strings.Replace(secondCommand, "key", key, 1)))})
		s.requireNoError(err)
		p.callEngine(localSource, func() {
			p.engine.Submit(request, func(reply []byte, _ bool) {
				results["pipeline"] = (s.now - write.calledAt).Milliseconds()
				if reply[0] == '-' {
					results["failed"]++
				} else if last := string(bytes.Fields(reply)[2]); last != ":1" {
					deadlines[last] = true
				}
			})
		})
	}
	var reads []*operation
	latestReads := map[int]*operation{}
	for end := s.now + 2500*time.Millisecond; s.now < end; s.runFor(2 * time.Millisecond) {
		for index, id := range (nodeIDs{4, 5}) {
			if last := latestReads[index]; (last == nil || last.outcome != pending) && (write.outcome == pending || s.now < write.returnedAt+100*time.Millisecond) {
				latestReads[index] = s.startTemplate(id, "PEXPIRETIME key")
				reads = append(reads, latestReads[index])
			}
		}
	}
	var missedAt, deadline time.Duration
	for _, read := range reads {
		if read.reply == formatInteger(-2) && (deadline == 0 || read.returnedAt < deadline) {
			missedAt = read.calledAt
		} else if read.outcome == succeeded && read.reply != formatInteger(-2) {
			deadlines[strings.TrimSpace(read.reply)] = true
			milliseconds, _ := strconv.ParseInt(strings.TrimSpace(read.reply[1:]), 10, 64)
			deadline = getDeadline(appliedWrite{expiresAt: milliseconds})
		}
		if read.process.node.id == 4 {
			results["read"] = max(results["read"], (read.returnedAt - read.calledAt).Milliseconds())
		}
	}
	results["write"], results["early"] = (write.returnedAt - write.calledAt).Milliseconds(), (missedAt + time.Second - deadline).Milliseconds()
	results["deadlines"] = int64(len(deadlines))
	return results
}

func TestMeasureRevisionForms(t *testing.T) {
	if !*isMeasuringForms {
		t.Skip("needs -measure-forms")
	}
	for _, test := range []struct {
		isHolderCutOff   bool
		transactionCount int
		secondCommand    string
	}{{true, 0, ""}, {true, 1, "PEXPIRETIME key"}, {false, 0, ""}, {false, 20, "PEXPIRE key 1000"}} {
		for _, latency := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond} {
			var mutex sync.Mutex
			worst := map[string]int64{}
			runSeeds(t, 10, func(seed uint64) {
				chosen := getScenarioSettings(3, 2)
				useScheduledWrites(&chosen)
				chosen.minLatency, chosen.maxLatency = latency, latency
				assert.Nil(t, runScript(seed, nil, chosen, func(s *simulation) {
					results := s.measureRevision(test.isHolderCutOff, test.transactionCount, test.secondCommand)
					mutex.Lock()
					defer mutex.Unlock()
					for name, value := range results {
						worst[name] = max(worst[name], value)
					}
				}).Violation)
			})
			t.Logf("%v, round trip %v: %v", test, 2*latency, worst)
		}
	}
}
