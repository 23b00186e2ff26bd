package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runCommand returns when the command of a template of commandForms has succeeded at p.
func (s *simulation) runCommand(p *process, template string, key int) *operation {
	op := s.startCommand(p, s.slots[0], step{findStepKind(template), key})
	s.runUntil(func() bool { return op.outcome == succeeded })
	return op
}

// runWatchedTransaction calls afterWatch between WATCH of key 0 and EXEC, and reports whether EXEC aborted.
func (s *simulation) runWatchedTransaction(p *process, afterWatch func()) (isAborted bool) {
	watch, err := s.runCommand(p, "WATCH key", 0).parseWatch()
	s.requireNoError(err)
	afterWatch()
	transaction := s.newOperation(p, s.slots[0], step{getStep, 0}, step{setStep, 0})
	transaction.watch = watch
	s.startOperation(transaction)
	s.runUntil(func() bool { return transaction.outcome != pending })
	return transaction.reply == "*-1\r\n"
}

func TestWatchAcrossExpiryAndPurge(t *testing.T) {
	isAborted := map[string]bool{}
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.waitUntilServing()
		s.areClientsStopped = true // Otherwise the workload follows each WATCH with a transaction of its own.
		holder := s.getNode(4).process
		setAndExpire := func() {
			op := s.runCommand(holder, "SET key id EXAT unix-seconds", 0)
			s.runFor(max(0, op.getLastCommand().absoluteDeadline-s.now) + 2*s.clockBound + time.Millisecond)
		}
		setAndDelete := func(key int) {
			s.runCommand(holder, "SET key id", key)
			s.runCommand(holder, "DEL key", key)
		}
		purgeTombstones := func() {
			s.runFor(time.Second)
			for _, n := range s.nodes {
				n.disk.store.PurgeTombstones()
			}
		}

		setAndExpire()
		isAborted["expired before WATCH"] = s.runWatchedTransaction(holder, func() {})
		setAndExpire()
		isAborted["expired before WATCH, purged"] = s.runWatchedTransaction(holder, purgeTombstones)
		setAndExpire()
		isAborted["expired before WATCH, written, purged"] = s.runWatchedTransaction(holder, func() { setAndDelete(0); purgeTombstones() })
		s.runCommand(holder, "SET key id EX seconds", 0)
		isAborted["expired after WATCH"] = s.runWatchedTransaction(holder, func() { s.runFor(2 * time.Second) })
		setAndDelete(0)
		setAndDelete(1)
		isAborted["absent, purged"] = s.runWatchedTransaction(holder, purgeTombstones)
		setAndDelete(0)
		isAborted["absent, written, expired"] = s.runWatchedTransaction(holder, setAndExpire)
	})
	require.Nil(t, result.Violation)
	require.Equal(t, map[string]bool{
		"expired before WATCH": false, "expired before WATCH, purged": false, "expired before WATCH, written, purged": true,
		"expired after WATCH": true, "absent, purged": false, "absent, written, expired": true,
	}, isAborted)
}
