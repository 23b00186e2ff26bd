package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

type commandKind uint8

const (
	purchaseReadCommand commandKind = iota // MGET of a card's keys.
	controlCommand                         // ECHO of a key's name, at the nodes of that key.
	getCommand
	getThenSetCommand // GET, whose reply starts a compareAndSetCommand.
	setCommand
	compareAndSetCommand
	incrementCommand
	loadCommand       // MSET of a card's keys.
	massFreezeCommand // MSET of the freeze flags in batch.
)

func (k commandKind) isRead() bool { return k <= getThenSetCommand }

// request is one command in flight.
type request struct {
	command       commandKind
	isBulk        bool
	isMeasured    bool
	isOverload    bool
	isPoll        bool
	isTakenOver   bool // The request belongs to the share of a machine that has failed.
	siteIndex     int
	node          *nodeClient // Set by sendRequest, unless the request is routed.
	fixedNode     *nodeClient // If not nil, no other node gets the request.
	remoteSite    *siteClient // For a site whose load another process generates.
	key           keyID       // For a check, the first key of the card.
	batch         *[]keyID    // The keys of a massFreezeCommand, which share the slot of key.
	burst         readBurst   // If not nil, it takes a routed read.
	value         uint64
	expected      uint64
	scheduledTime time.Duration
	sentTime      time.Duration
	done          chan<- completion // If set, the channel must have capacity for the completion.
}

type completion struct {
	outcome history.Outcome
	value   uint64 // The value read or written. For a check, a hash of its values.
	failure string // The cause, if the outcome is not a success.
}

var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// getKey returns the key at index of a request.
func (r *request) getKey(index int) keyID {
	if r.batch != nil {
		return (*r.batch)[index]
	}
	return r.key + keyID(index)
}

func (k commandKind) isMultiSet() bool { return k >= loadCommand }

func (g *generator) getKeyCount(r request) int {
	switch {
	case r.batch != nil:
		return len(*r.batch)
	case r.command == loadCommand && r.key.getCard().getKey(tokenField).isAbsent():
		return keysPerCard - 1
	case r.command == loadCommand:
		return keysPerCard
	case r.command != purchaseReadCommand:
		return 1
	case r.key.getCard() == hotCard && g.options.IsHotCounter:
		return keysPerCard + 1
	}
	return keysPerCard
}

// sendRequest encodes and sends a request without blocking. expectedValue is the operand of a compare-and-set.
func (g *generator) sendRequest(r request, expectedValue []byte) {
	routed := g.routedSites[r.siteIndex]
	// The freeze probe, the read-back and the bulk writes go directly to a node, so that no other copy answers for it.
	isRouted := routed != nil && !r.isBulk && r.done == nil
	class := readClass
	r.sentTime = g.getTime()
	if !r.command.isRead() {
		class = writeClass
	}
	if class == writeClass && r.command != loadCommand {
		r.value = g.createWriteID(r.sentTime, isRouted)
		for index := range g.getKeyCount(r) {
			g.writtenKeys.addKey(r.getKey(index))
		}
	}
	g.inFlight.Add(1)
	if isRouted {
		routed.sendRequest(r, expectedValue)
		return
	}
	if r.command.isMultiSet() && g.options.LoadRate == 0 {
		class = bulkModeClass
	} else if r.isBulk {
		class = bulkClass
	} else if r.isPoll {
		class = pollClass
	}
	payload := payloadPool.Get().(*[]byte)
	*payload = g.appendCommand((*payload)[:0], r, expectedValue, false)
	r.node = cmp.Or(r.remoteSite, g.sites[r.siteIndex]).selectNode(r.key.getCard().getSlot())
	if r.isTakenOver && !g.shareNode.isDown.Load() {
		r.node = g.shareNode
	} else if r.fixedNode != nil {
		r.node = r.fixedNode
	}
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
	extraArgumentCount int // For each key.
}{
	purchaseReadCommand: {"MGET", 0}, getCommand: {"GET", 0}, getThenSetCommand: {"GET", 0},
	setCommand: {"SET", 1}, compareAndSetCommand: {"SET", 3}, incrementCommand: {"INCRBY", 1},
	controlCommand: {"ECHO", 0}, loadCommand: {"MSET", 1}, massFreezeCommand: {"MSET", 1},
}

func (g *generator) appendCommand(buffer []byte, r request, expectedValue []byte, isOnce bool) []byte {
	format, keyCount := commandFormats[r.command], g.getKeyCount(r)
	if argumentCount := 1 + keyCount*(1+format.extraArgumentCount); isOnce {
		buffer = g.appendOnceArguments(protocol.AppendHeader(buffer, protocol.KindArray, onceArgumentCount+argumentCount), r)
	} else {
		buffer = protocol.AppendHeader(buffer, protocol.KindArray, argumentCount)
	}
	buffer = protocol.AppendBulk(buffer, format.name)
	var name [64]byte
	for index := range keyCount {
		key := r.getKey(index)
		buffer = protocol.AppendBulk(buffer, key.appendName(name[:0], g.runID))
		switch r.command {
		case loadCommand:
			buffer = g.options.ValueSizes.appendArgument(buffer, g.getLoadVersion(), key)
		case massFreezeCommand:
			buffer = g.options.ValueSizes.appendArgument(buffer, valueVersion{g.runID, r.value}, key)
		default:
		}
	}
	switch {
	case r.command.isRead(), r.command.isMultiSet():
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
	switch {
	case r.command == loadCommand, r.command == controlCommand:
	case !r.command.isRead():
		g.recordWrite(r, response, result.outcome, now)
	case result.outcome == history.Succeeded:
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
	} else if r.isMeasured && r.command == controlCommand {
		g.statistics[r.siteIndex].addLatency(controlLatency, now-r.scheduledTime, result.outcome == history.Succeeded)
	} else if r.isMeasured {
		g.recordMeasurement(r, result.outcome, now)
		g.reportObservation(r, result.outcome, now)
	}
	if r.done != nil {
		if err != nil {
			result.failure = r.node.address + ": " + err.Error()
		} else if response.Kind == protocol.KindError {
			result.failure = fmt.Sprintf("%s: %q", r.node.address, response.Data)
		}
		r.done <- result
	}
}

func (g *generator) classifyReply(r request, response *protocol.Reply, err error) history.Outcome {
	switch {
	case errors.Is(err, errNotSent), errors.Is(err, routing.ErrRefused):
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
	case controlCommand:
		var name [64]byte
		isValid = response.Kind == protocol.KindBulk && bytes.Equal(response.Data, r.key.appendName(name[:0], g.runID))
	case getCommand, getThenSetCommand:
		isValid = response.Kind == protocol.KindBulk || response.Kind == protocol.KindNull
	case incrementCommand:
		isValid = response.Kind == protocol.KindInteger
	case setCommand, compareAndSetCommand, loadCommand, massFreezeCommand:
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
		key, element := r.key+keyID(offset), response
		if r.command == purchaseReadCommand {
			element = &response.Elements[offset]
		}
		version, err := decodeValue(element, g.runID, key)
		if r.isPoll && element.Kind == protocol.KindNull { // The history has this read as one of the initial value.
			err = nil
		}
		if err == nil && g.hasLoadedAllKeys && key.getCard() < g.traffic.cardCount && !key.isAbsent() && version.runID != g.runID && version != g.getLoadVersion() {
			err = errors.New("stale read or lost write: the value is neither that of the preload nor one of this run")
		}
		if err != nil {
			g.addViolation(r.siteIndex, key, err)
			if !r.isBulk { // A wrong value settles the read-back of its key: a retry would add nothing.
				result.outcome = history.Indeterminate
			}
			continue
		}
		result.value = bits.RotateLeft64(result.value, 21) + version.getHistoryValue(g.runID)
		if r.command != purchaseReadCommand || g.isCheckRecorded(key, version) {
			g.recordRead(key, version, r.sentTime, now)
		}
	}
	return result
}

// fullyRecordedCardCount is the number of cards, from the most read, of which the history has every read.
const fullyRecordedCardCount = 1 << 17

// isCheckRecorded keeps the history from growing with the key count. It omits reads of other cards that no write of this
// process precedes. A process that makes all writes keeps each value of its run, in case that was never written.
func (g *generator) isCheckRecorded(key keyID, version valueVersion) bool {
	card := key.getCard()
	return card < fullyRecordedCardCount || g.writtenKeys.hasKey(key) || g.traffic.sampledCards[card] || g.options.Share == nil && version.runID == g.runID
}

func (g *generator) newReadOperation(key keyID, version valueVersion, start, end time.Duration) history.Operation {
	read := history.Operation{Key: uint64(key), Kind: history.Read, Value: version.getHistoryValue(g.runID), Start: start, End: end}
	if key.getField() == counterField {
		read.Kind = history.ReadCounter
	}
	return read
}

func (g *generator) addReadToHistory(key keyID, version valueVersion, start, end time.Duration) {
	g.recorder.Record(g.newReadOperation(key, version, start, end))
}

func (g *generator) recordWrite(r request, response *protocol.Reply, outcome history.Outcome, now time.Duration) {
	operation := history.Operation{
		Kind: history.Write, Outcome: outcome,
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
	for index := range g.getKeyCount(r) {
		operation.Key = uint64(r.getKey(index))
		g.recorder.Record(operation)
	}
}
