package sim

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"leasekv/internal/replica"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

var isMeasuringForms = flag.Bool("measure-forms", false, "run the measurements of the prototypes")

func init() { flag.IntVar(&replica.RefusalForm, "refusal-form", 0, "value of replica.RefusalForm") }

func TestMeasureRenewalForms(t *testing.T) {
	if !*isMeasuringForms {
		t.Skip("needs -measure-forms")
	}
	cutOff := func(s *simulation) { s.cutOffLeader(1200 * time.Millisecond) }
	pause := func(s *simulation) { s.pauseProcess(s.getNode(1).process, 1500*time.Millisecond) }
	crash := func(s *simulation) { s.crashNode(s.getNode(1)) }
	crashAndPause := func(s *simulation) { crash(s); s.pauseProcess(s.getNode(2).process, 800*time.Millisecond) }
	stallDisk := func(s *simulation) {
		for queue := range replica.QueueCount {
			s.getNode(1).diskStalledUntil[queue] = s.now + 3*time.Second
		}
	}
	cutOutput := func(s *simulation) {
		s.cutLinks(3*time.Second, func(from, _ *node, _ transport.Channel) bool { return from.id == 1 })
	}
	const persist, compare = "PERSIST key", "SET key id IFEQ comparand"
	for _, test := range []struct {
		name, template string
		origin         topology.NodeID
		injectFault    func(*simulation)
		// faultOffset is the time from the arrival of a holder's renewal at the leader to the fault.
		faultOffset  time.Duration
		hasContender bool
	}{
		{"no fault", persist, 4, func(*simulation) {}, 0, false},
		{"cut off", persist, 1, cutOff, 0, false},
		{"pause", persist, 1, pause, 0, false},
		{"cut off, ONCE", "ONCE id-key 86400 " + compare, 1, cutOff, 0, false},
		{"cut off, contender", compare, 1, cutOff, 0, true},
		{"holder, crash after arrival", persist, 4, crash, 15 * time.Millisecond, false},
		{"holder, crash before arrival", persist, 4, crash, -15 * time.Millisecond, false},
		{"holder, leader's disk stalls", persist, 4, stallDisk, -15 * time.Millisecond, false},
		{"holder, leader sends nothing", persist, 4, cutOutput, -15 * time.Millisecond, false},
		{"holder, crash after arrival, second fault", persist, 4, crashAndPause, 15 * time.Millisecond, false},
		{"holder, crash before arrival, second fault", persist, 4, crashAndPause, -15 * time.Millisecond, false},
	} {
		for _, latency := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond} {
			var mutex sync.Mutex
			counts := map[string]int{}
			runSeeds(t, 100, func(seed uint64) {
				chosen := getScenarioSettings(3, 2)
				useScheduledWrites(&chosen)
				chosen.minLatency, chosen.maxLatency = latency, latency
				var renewal *operation
				result := runScript(seed, nil, chosen, func(s *simulation) {
					s.waitUntilServing()
					s.runFor(5 * s.leasePeriod)
					s.runUntil(func() bool { return isLeader(s.getNode(1)) })
					deadline := s.setExpiringKey()
					s.runTemplate(1, "GET key")
					transit := chooseValue(test.origin == 1, 0, latency)
					s.runFor(deadline - s.now - transit - 1020*time.Millisecond - time.Duration(seed%100)*10*time.Millisecond)
					if transit == 0 {
						test.injectFault(s)
					} else {
						s.schedule(transit+test.faultOffset, func() { test.injectFault(s) })
					}
					if test.hasContender {
						s.schedule(deadline-s.now, func() { s.startTemplate(2, "SET key id NX") })
					}
					renewal = s.startTemplate(test.origin, test.template)
					s.runUntil(func() bool { return renewal.outcome != pending })
				})
				mutex.Lock()
				defer mutex.Unlock()
				if assert.Nil(t, result.Violation) {
					counts[renewal.reply[:min(len(renewal.reply)-2, 15)]]++
				}
			})
			t.Logf("%s, round trip %v: %v", test.name, 2*latency, counts)
		}
	}
}
