package workload

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

type commandKind uint8

const (
	purchaseReadCommand commandKind = iota // MGET of a card's keys.
	getCommand
	getThenSetCommand // GET, whose reply starts a compareAndSetCommand.
	setCommand
	compareAndSetCommand
	incrementCommand
)

func (k commandKind) isRead() bool { return k <= getThenSetCommand }

// request is one command in flight.
type request struct {
	command       commandKind
	isBulk        bool
	isMeasured    bool
	isOverload    bool
	isTakenOver   bool // The request belongs to the share of a machine that has failed.
	siteIndex     int
	node          *nodeClient // Set by send.
	key           keyID       // For a check, the first key of the card.
	value         uint64
	expected      uint64
	scheduledTime time.Duration
	sentTime      time.Duration
	done          chan<- completion // If set, the channel must have capacity for the completion.
}

type completion struct {
	outcome history.Outcome
	value   uint64 // Of the last key read, or the value written.
}

var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// getKeyCount returns the number of keys of a request. Their IDs are consecutive.
func (g *generator) getKeyCount(r request) int {
	switch {
	case r.command != purchaseReadCommand:
		return 1
	case r.key.getCard() == hotCard && g.options.IsHotCounter:
		return keysPerCard + 1
	}
	return keysPerCard
}

// sendRequest encodes and sends a request without blocking. expectedValue is the operand of a compare-and-set.
func (g *generator) sendRequest(r request, expectedValue []byte) {
	class := readClass
	if !r.command.isRead() {
		class, r.value = writeClass, g.lastWriteID.Add(1)
	}
	if r.isBulk && class == writeClass && !r.isOverload {
		class = preloadClass
	} else if r.isBulk {
		class = bulkClass
	}
	payload := payloadPool.Get().(*[]byte)
	*payload = g.appendCommand((*payload)[:0], r, expectedValue)
	r.node = g.sites[r.siteIndex].selectNode(r.key.getCard().getSlot())
	if r.isTakenOver && !g.shareNode.isDown.Load() {
		r.node = g.shareNode
	}
	g.inFlight.Add(1)
	r.sentTime = g.getTime()
	r.node.pools[class].sendRequest(r, *payload)
	payloadPool.Put(payload)
}

// executeRequest sends a request and waits for its completion.
func (g *generator) executeRequest(r request) completion {
	done := make(chan completion, 1)
	r.done = done
	g.sendRequest(r, nil)
	return <-done
}

var commandFormats = [...]struct {
	name               string
	extraArgumentCount int
}{
	purchaseReadCommand: {"MGET", 0}, getCommand: {"GET", 0}, getThenSetCommand: {"GET", 0},
	setCommand: {"SET", 1}, compareAndSetCommand: {"SET", 3}, incrementCommand: {"INCRBY", 1},
}

func (g *generator) appendCommand(buffer []byte, r request, expectedValue []byte) []byte {
	format, keyCount := commandFormats[r.command], g.getKeyCount(r)
	buffer = protocol.AppendBulk(protocol.AppendHeader(buffer, protocol.KindArray, 1+keyCount+format.extraArgumentCount), format.name)
	var name [64]byte
	for offset := range keyID(keyCount) {
		buffer = protocol.AppendBulk(buffer, (r.key+offset).appendName(name[:0], g.runID))
	}
	switch {
	case r.command.isRead():
		return buffer
	case r.command == incrementCommand:
		return protocol.AppendBulk(buffer, "1")
	}
	buffer = g.options.ValueSizes.appendArgument(buffer, valueVersion{g.runID, r.value}, r.key)
	if r.command == compareAndSetCommand {
		buffer = protocol.AppendBulk(protocol.AppendBulk(buffer, "IFEQ"), expectedValue)
	}
	return buffer
}

// completeRequest verifies a reply, and records it in the history and in the statistics.
func (g *generator) completeRequest(r request, response *protocol.Reply, err error) {
	defer g.inFlight.Done()
	now := g.getTime()
	result := completion{outcome: g.classifyReply(r, response, err), value: r.value}
	if !r.command.isRead() {
		g.recordWrite(r, response, result.outcome, now)
	} else if result.outcome == history.Succeeded {
		result = g.recordReads(r, response, now)
	}
	if r.command == getThenSetCommand && result.outcome == history.Succeeded {
		// The write is timed from here, so that its latency excludes the read.
		r.command, r.expected, r.scheduledTime = compareAndSetCommand, result.value, now
		g.sendRequest(r, response.Data)
		return
	}
	if r.isOverload {
		g.measureOverload(r, result.outcome, err, now)
	} else if r.isMeasured {
		g.recordMeasurement(r, result.outcome, now)
		g.reportObservation(r, result.outcome, now)
	}
	if r.done != nil {
		r.done <- result
	}
}

func (g *generator) classifyReply(r request, response *protocol.Reply, err error) history.Outcome {
	switch {
	case errors.Is(err, errNotSent):
		return history.Refused
	case errors.Is(err, protocol.ErrMalformedReply):
		g.addViolation(r.siteIndex, r.key, err)
		return history.Indeterminate
	case err != nil:
		return history.Indeterminate
	}
	switch response.GetOutcome() {
	case protocol.Uncertain:
		return history.Indeterminate
	case protocol.Overloaded, protocol.Unavailable, protocol.OutOfMemory, protocol.Redirected:
		return history.Refused
	}
	var isValid bool
	switch r.command {
	case purchaseReadCommand:
		isValid = len(response.Elements) == g.getKeyCount(r)
	case getCommand, getThenSetCommand:
		isValid = response.Kind == protocol.KindBulk || response.Kind == protocol.KindNull
	case incrementCommand:
		isValid = response.Kind == protocol.KindInteger
	case setCommand, compareAndSetCommand:
		if r.command == compareAndSetCommand && response.Kind == protocol.KindNull {
			return history.Mismatched
		}
		isValid = response.Kind == protocol.KindStatus && string(response.Data) == "OK"
	}
	if isValid {
		return history.Succeeded
	}
	err = fmt.Errorf("unexpected reply of type %q to %s", response.Kind, commandFormats[r.command].name)
	if response.Kind == protocol.KindError {
		err = fmt.Errorf("%w: %q", err, response.Data)
	}
	g.addViolation(r.siteIndex, r.key, err)
	return history.Indeterminate
}

func (g *generator) recordReads(r request, response *protocol.Reply, now time.Duration) (result completion) {
	for offset := range g.getKeyCount(r) {
		key, element, kind := r.key+keyID(offset), response, history.Read
		if r.command == purchaseReadCommand {
			element = &response.Elements[offset]
		}
		if key.getField() == counterField {
			kind = history.ReadCounter
		}
		var err error
		result.value, err = decodeValue(element, g.runID, key)
		if err != nil {
			g.addViolation(r.siteIndex, key, err)
			if !r.isBulk { // A wrong value settles the read-back of its key: a retry would add nothing.
				result.outcome = history.Indeterminate
			}
			continue
		}
		g.recorder.Record(history.Operation{Key: uint64(key), Kind: kind, Value: result.value, Start: r.sentTime, End: now})
	}
	return result
}

func (g *generator) recordWrite(r request, response *protocol.Reply, outcome history.Outcome, now time.Duration) {
	if r.isBulk && !r.isOverload && g.options.Share != nil && !g.traffic.sampledCards[r.key.getCard()] {
		return // A share's history is partial anyway, and its preload may have more keys than fit in memory.
	}
	operation := history.Operation{
		Key: uint64(r.key), Kind: history.Write, Outcome: outcome,
		Value: r.value, Expected: r.expected, Start: r.sentTime, End: now,
	}
	if r.command == compareAndSetCommand {
		operation.Kind = history.CompareAndSet
	}
	if r.command == incrementCommand {
		operation.Kind, operation.Value = history.Increment, 0
		if outcome == history.Succeeded {
			operation.Value = uint64(response.Integer)
		}
	}
	g.recorder.Record(operation)
}
