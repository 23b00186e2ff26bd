package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	// debitSource adds 1 to both fields of a hash, and returns them. With an argument it fails in between.
	debitSource = `local day = redis.call('HINCRBY', KEYS[1], 'day', 1)
		if ARGV[1] then error('declined') end
		return {day, redis.call('HINCRBY', KEYS[1], 'month', 1)}`
	totalsSource = `local totals = redis.call('HMGET', KEYS[1], 'day', 'month') return {tonumber(totals[1] or 0), tonumber(totals[2] or 0)}`
	loopSource   = `while true do end`
	totalsKey    = "{lua}totals"
)

// luaScripts stands for the registry of each node's client server, which compiles a script before it submits it.
var luaScripts command.ScriptRegistry

// submitArguments passes the reply to handleReply, unless the process ends first.
func (s *simulation) submitArguments(p *process, handleReply func(string), arguments ...string) {
	var encoded [][]byte
	for _, argument := range arguments {
		encoded = append(encoded, []byte(argument))
	}
	_, _, err := luaScripts.ResolveScript(command.FindSpec(encoded[0]), encoded, func() time.Time { return time.Now().Add(time.Hour) })
	s.requireNoError(err)
	request, err := command.Parse(2, encoded)
	s.requireNoError(err)
	request.Scripts = &luaScripts.Cache
	p.callEngine(localSource, func() {
		p.engine.Submit(request, func(reply []byte, _ bool) { handleReply(string(request.ConvertReply(reply))) })
	})
}

// debitClients run debitSource and totalsSource concurrently on one hash, and check that it is a linearizable counter.
type debitClients struct {
	*simulation
	lastID, runningCount int
	// startedCount debits have started, and maxTotal is the highest total of any reply.
	startedCount, maxTotal int
	isTotalAssigned        map[int]bool
}

func (s *simulation) startDebitClients(count int) *debitClients {
	s.areClientsStopped = false
	c := &debitClients{simulation: s, runningCount: count, isTotalAssigned: map[int]bool{}}
	for range count {
		c.startNextCall()
	}
	return c
}

func (c *debitClients) startNextCall() {
	c.lastID++
	debit := []string{"ONCE", fmt.Sprint("{lua}", c.lastID), "86400", "EVAL", debitSource, "1", totalsKey}
	scheduleNextCall := func() { c.schedule(c.drawDuration(0, 8*c.commandInterval), c.startNextCall) }
	switch choice := (c.lastID + 2) % 5; {
	case c.areClientsStopped:
		c.runningCount--
	case choice == 0:
		c.repeatCall(append(debit, "fail"), func(reply string) {
			if !strings.Contains(reply, "declined") {
				c.failf("wrong-reply", "a failing script has the reply %q", reply)
			}
			scheduleNextCall()
		})
	case choice <= 2:
		c.readTotal(c.maxTotal, scheduleNextCall)
	default:
		c.startedCount++
		minTotal := c.maxTotal + 1
		c.repeatCall(debit, func(reply string) {
			total := c.checkTotals(reply, minTotal)
			if c.isTotalAssigned[total] {
				c.failf("lost-write", "two debits have the total %d", total)
			}
			c.isTotalAssigned[total] = true
			scheduleNextCall()
		})
	}
}

func (c *debitClients) readTotal(minTotal int, done func()) {
	c.repeatCall([]string{"EVAL_RO", totalsSource, "1", totalsKey}, func(reply string) {
		c.checkTotals(reply, minTotal)
		done()
	})
}

func (c *debitClients) checkTotals(reply string, minTotal int) (total int) {
	var monthlyTotal int
	if _, err := fmt.Sscanf(reply, "*2\n:%d\n:%d\n", &total, &monthlyTotal); err != nil || total != monthlyTotal || total < minTotal || total > c.startedCount {
		c.failf("wrong-reply", "the totals are %q, expected equal ones from %d to %d", reply, minTotal, c.startedCount)
	}
	c.maxTotal = max(c.maxTotal, total)
	return total
}

// repeatCall sends arguments to random nodes until one attempt succeeds.
func (c *debitClients) repeatCall(arguments []string, handleReply func(string)) {
	isAnswered := false
	var sendAttempt func()
	sendAttempt = func() {
		if isAnswered {
			return
		}
		c.schedule(c.leasePeriod/2, sendAttempt)
		if p := drawElement(c.random, c.nodes...).process; p != nil {
			c.submitArguments(p, func(reply string) {
				if !isAnswered && classifyReply(reply) == succeeded {
					isAnswered = true
					handleReply(reply)
				}
			}, arguments...)
		}
	}
	sendAttempt()
}

// stopAndCheck requires that the final total counts each debit once.
func (c *debitClients) stopAndCheck() {
	waitForCalls := func() {
		c.waitUntil("no-progress", c.getConvergenceTimeout(), func() string { return chooseValue(c.runningCount > 0, "a script gets no reply", "") })
	}
	c.areClientsStopped = true
	if waitForCalls(); c.startedCount == 0 {
		c.failf("precondition", "no debit has run")
	}
	c.runningCount++
	c.readTotal(c.startedCount, func() { c.runningCount-- })
	waitForCalls()
}

func TestDebitScriptsUnderFaults(t *testing.T) {
	runSeeds(t, 4+*seedCount/50, func(seed uint64) {
		chosen := drawSettings(seed)
		chosen.exceedsAssumptions, chosen.hasWrongClocks = false, false // Either may lose an id-key.
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			clients := s.startDebitClients(4)
			s.runRandomFaults()
			clients.stopAndCheck()
		})
		assert.Nil(t, result.Violation, "seed %d", seed)
	})
}

var luaScenarios = []scenario{
	{"debit-scripts-through-failover", 3, 1, nil, func(s *simulation) {
		clients := s.startDebitClients(8)
		s.runFor(s.leasePeriod)
		s.isolateNode(1)
		s.runFor(2 * s.leasePeriod)
		s.healLinks()
		clients.stopAndCheck()
	}},
	{"flood-of-long-write-scripts", 3, 1, nil, func(s *simulation) {
		const callCount, maxRunCount = 500, 100 // A run takes a few milliseconds of the engine, which the simulator does not charge.
		runCount, debitCount := 0, 0
		for range callCount {
			s.submitArguments(s.getNode(4).process, func(reply string) {
				runCount += chooseValue(classifyReply(reply) == succeeded, 1, 0)
			}, "EVAL", loopSource, "1", totalsKey)
			s.submitArguments(s.getNode(4).process, func(reply string) {
				debitCount += chooseValue(strings.HasPrefix(reply, "*2"), 1, 0)
			}, "EVAL", debitSource, "1", totalsKey)
			s.runFor(time.Millisecond)
		}
		if s.runFor(answerTimeout); runCount == 0 || runCount > maxRunCount || debitCount != callCount {
			s.failf("unfair-scripts", "%d long scripts and %d debits have run, expected 1 to %d and %d", runCount, debitCount, maxRunCount, callCount)
		}
	}},
	{"long-read-only-scripts", 1, 1, nil, func(s *simulation) {
		const longCount = 100
		var replies []string
		for _, source := range append(slices.Repeat([]string{"for i = 1, 20000 do end return 1"}, longCount), "return 0") {
			s.submitArguments(s.getNode(2).process, func(reply string) { replies = append(replies, reply) }, "EVAL_RO", source, "1", totalsKey)
		}
		s.runUntil(func() bool { return len(replies) > longCount })
		if index := slices.Index(replies, formatInteger(0)); index < 0 || index > longCount/2 || replies[longCount] != formatInteger(1) {
			s.failf("unfair-scripts", "the replies are %q, expected that of the short script in the first half", replies)
		}
	}},
}
