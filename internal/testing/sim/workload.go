package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/testing/model"
)

const (
	// answerTimeout is the time within which the client interface promises an answer.
	answerTimeout = 4 * time.Second
	// maxSlotConcurrency and maxOpenWriteCount bound the search for a linearization.
	maxSlotConcurrency = 10
	maxOpenWriteCount  = 3
)

// slot is the unit of atomicity, and so of the history check.
type slot struct {
	id         topology.Slot
	rangeID    topology.RangeID
	keys       [keyCount]keyHistory
	operations []*operation
	inFlight   []*operation
	// openWriteCount counts the anonymous writes whose outcome is not known.
	openWriteCount int
	idleUntil      time.Duration // See startSealedKey.
}

type workload struct {
	slots             []*slot
	retiredSlots      []*slot // No longer checked.
	keysByName        map[string]*keyHistory
	lastOperationID   int64
	areClientsStopped bool
	// isHistoryIgnored suspends the checks of reads and stored writes, while acknowledged writes may be lost.
	isHistoryIgnored bool
	probeBuffer      []byte
	probeRecords     [1]storage.Record
}

// createSlots assigns new slots to the ranges in turn, unless hasSharedRange is set. Their hash tags are numbers from firstTag on.
func (s *simulation) createSlots(firstTag int) {
	s.slots, s.keysByName = nil, map[string]*keyHistory{}
	for tag := firstTag; len(s.slots) < s.slotCount; tag++ {
		next := &slot{id: topology.HashSlot(fmt.Append(nil, tag))}
		if next.rangeID = next.id.GetRange(s.rangeCount); int(next.rangeID) != chooseValue(s.hasSharedRange, 0, len(s.slots)%s.rangeCount) {
			continue
		}
		var prefix string
		if s.hasKeyspace() && (s.cluster != nil || !s.createsKeyspaceLater) && len(s.slots)%2 == 0 {
			prefix, next.rangeID = keyspacePrefix, next.rangeID+topology.RangeID(s.rangeCount)
		}
		for index := range next.keys {
			key := &next.keys[index]
			key.name, key.writes = fmt.Appendf(nil, "%s{%d}%c", prefix, tag, 'a'+index), map[uint64]appliedWrite{}
			key.names = [][]byte{key.name}
			s.keysByName[string(key.name)] = key
		}
		s.slots = append(s.slots, next)
	}
}

// startClients sends random commands to random nodes until areClientsStopped is set.
func (s *simulation) startClients() {
	if s.areClientsStopped {
		return
	}
	s.schedule(s.drawDuration(0, 2*s.commandInterval), s.startClients)
	p, target := drawElement(s.random, s.nodes...).process, drawElement(s.random, s.slots...)
	if !target.acceptsCommand(p) || s.now < target.idleUntil {
		return
	}
	key := s.random.IntN(counterKey)
	// A drawn command is left out if it could exceed maxOpenWriteCount.
	startDrawnCommand := func(effects ...model.Effect) {
		op := s.newOperation(p, target, step{drawElement(s.random, stepKindsByEffect[drawElement(s.random, effects...)]...), key})
		if op.id%luaCommandInterval == 0 && !op.hasKind(watchStep) {
			op.wrapInLuaScript()
		}
		if !op.isAnonymousWrite() || target.openWriteCount < maxOpenWriteCount {
			s.startOperation(op)
		}
	}
	switch choice := s.random.IntN(16); {
	case choice == 0:
		s.startCommand(p, target, step{kind: getAllStep})
	case choice <= 3:
		startDrawnCommand(model.StoreEffect)
	case choice <= 5:
		startDrawnCommand(model.DeleteEffect, model.ExpirationEffect)
	case choice <= 7 && s.isHistoryIgnored: // checkConvergence compares the counter with the sum of its increments.
		s.startCommand(p, target, step{kind: incrementStep})
	case choice <= 7:
		startDrawnCommand(model.AddEffect)
	case choice == 8:
		s.startCommand(p, target, step{watchStep, key})
	case choice == 9 && s.drawChance(0.3):
		s.startLoggedRead(p, target, key)
	case choice == 9:
		for range 3 {
			s.startCommand(p, target, step{setStep, key})
		}
	case choice == 10:
		s.startCommand(p, target, step{getStep, key}, step{setStep, 1 - key})
	case choice == 11 && target == s.slots[0] && s.hasSealedKeys:
		s.startSealedKey(p, target, key)
	case choice == 11:
		s.startCommand(p, target, step{setStep, key})
	case choice <= 13:
		startDrawnCommand(model.NoEffect)
	default:
		s.startCommand(p, target, step{getStep, s.random.IntN(keyCount)})
	}
}

// acceptsCommand also keeps one stalled node from using all of the slot's concurrency.
func (t *slot) acceptsCommand(p *process) bool {
	var ownCount int
	for _, op := range t.inFlight {
		if op.process == p {
			ownCount++
		}
	}
	return p != nil && !p.isPaused && ownCount < 3 && len(t.inFlight) < maxSlotConcurrency
}

func (s *simulation) startCommand(p *process, target *slot, steps ...step) *operation {
	return s.startOperation(s.newOperation(p, target, steps...))
}

func (s *simulation) newOperation(p *process, target *slot, steps ...step) *operation {
	s.lastOperationID++
	op := &operation{id: s.lastOperationID, process: p, slot: target, calledAt: s.now}
	for _, next := range steps {
		op.commands = append(op.commands, s.bindStep(op, next))
	}
	return op
}

// startOperation does what the client server does: ReadLocal, and Submit if that fails.
func (s *simulation) startOperation(op *operation) *operation {
	p, target := op.process, op.slot
	if op.isAnonymousWrite() {
		target.openWriteCount++
	}
	target.operations, target.inFlight = append(target.operations, op), append(target.inFlight, op)
	request, err := op.buildRequest()
	s.requireNoError(err)
	request.User, request.ClockBound = formatUser(op.id), op.clockBound
	request.Priority = command.UnpipelinedPriority
	if slices.ContainsFunc(target.inFlight, func(other *operation) bool { return other != op && other.process == p }) {
		request.Priority = command.PriorityOrder[1+int(p.node.id)%3]
	}
	if s.trace != nil {
		s.tracef("start %v", op)
	}
	if request.IsReadOnly && !p.isPaused && p.Read().Elapsed >= op.clockBound {
		s.probeReads(p) // Records the clock uncertainty of this read, which makes no call into the engine.
		records := make([]storage.Record, len(request.Keys))
		s.canPreempt = true
		now, isLocal := p.engine.ReadLocal(request.Slot, request.Keys, records, new([]byte))
		if s.canPreempt = false; isLocal && p.isRunning() && !request.WatchesExpiredKey(records) {
			s.result.Counts["local read"]++
			s.finishOperation(op, request.Evaluate(records, now).Reply)
			return op
		}
	}
	p.callEngine(localSource, func() {
		s.watchDeadline(op, answerTimeout, p.pausedTime)
		p.engine.Submit(request, func(reply []byte, _ bool) { s.finishOperation(op, request.ConvertReply(reply)) })
	})
	if op.isOnce() {
		s.scheduleRepeat(op)
	}
	return op
}

// watchDeadline fails unless op is answered within timeout, not counting the pauses of its process.
func (s *simulation) watchDeadline(op *operation, timeout, pausedTime time.Duration) {
	s.schedule(timeout, func() {
		switch newPausedTime := op.process.pausedTime; {
		case op.outcome != pending:
		case newPausedTime > pausedTime:
			s.watchDeadline(op, newPausedTime-pausedTime+s.leasePeriod/10, newPausedTime)
		default:
			s.failf("no-answer", "%v has no answer after %v", op, answerTimeout)
		}
	})
}

func (s *simulation) finishOperation(op *operation, reply []byte) {
	if op.outcome != pending {
		s.failf("second-answer", "%v is answered again with %q", op, reply)
	}
	s.addToFingerprint(reply)
	op.reply, op.outcome = string(reply), classifyReply(string(reply))
	s.endOperation(op)
	if op.outcome == succeeded && (op.getLastCommand().Effect != model.NoEffect || op.hasKind(watchStep) || s.drawChance(0.3)) {
		s.schedule(1, func() { s.continueOperation(op) })
	}
}

func (s *simulation) endOperation(op *operation) {
	op.returnedAt = s.now
	op.slot.inFlight = slices.DeleteFunc(op.slot.inFlight, func(other *operation) bool { return other == op })
	if op.isAnonymousWrite() && op.outcome != uncertain {
		op.slot.openWriteCount--
	}
	s.result.Counts[[...]string{succeeded: "succeeded command", refused: "refused command", uncertain: "uncertain command"}[op.outcome]]++
	if s.trace != nil {
		s.tracef("end %v", op)
	}
}

// continueOperation follows WATCH with a transaction, and any other command with a read at a random node.
func (s *simulation) continueOperation(op *operation) {
	key, p := op.getLastCommand().Keys[0], drawElement(s.random, s.nodes...).process
	switch {
	case s.areClientsStopped:
	case op.hasKind(watchStep) && op.process.isRunning():
		watch, err := op.parseWatch()
		s.requireNoError(err)
		transaction := s.newOperation(op.process, op.slot, step{getStep, key}, step{setStep, key})
		transaction.watch = watch
		s.startOperation(transaction)
	case op.slot.acceptsCommand(p):
		s.startCommand(p, op.slot, step{key: key})
	}
}

// abandonCommands ends the commands of a process that has crashed.
func (s *simulation) abandonCommands(p *process) {
	for _, target := range slices.Concat(s.retiredSlots, s.slots) {
		for _, op := range slices.Clone(target.inFlight) {
			if op.process == p {
				op.outcome = uncertain
				s.endOperation(op)
			}
		}
	}
}
