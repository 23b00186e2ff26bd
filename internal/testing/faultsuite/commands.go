package faultsuite

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	writeShare       = 0.15
	expiryWriteShare = 0.003 // Low enough for most values to expire.
	minTimeToLive    = 400 * time.Millisecond
	maxTimeToLive    = 1500 * time.Millisecond
)

// parseIntegers returns the expectedCount integers of a reply, with zero for null. Any other successful reply is a
// violation, and becomes indeterminate.
func (w *worker) parseIntegers(command string, r reply, expectedCount int) ([]int64, history.Outcome) {
	integers := make([]int64, expectedCount)
	if r.outcome != history.Succeeded {
		return integers, r.outcome
	}
	isValid := len(r.values) == expectedCount
	for index := 0; isValid && index < expectedCount; index++ {
		var err error
		integers[index], err = strconv.ParseInt(cmp.Or(r.values[index], "0"), 10, 64)
		isValid = err == nil
	}
	if !isValid {
		w.reportReply(command, r.values)
		return integers, history.Indeterminate
	}
	return integers, history.Succeeded
}

// readIdleKeys reads keys of several ranges that no client ever writes.
func (w *worker) readIdleKeys(ctx context.Context) {
	const keyCount = 4
	command := "MGET"
	for range keyCount {
		command += fmt.Sprintf(" %sidle:%d", w.getKeyPrefix(), w.random.Uint32())
	}
	values, _ := w.parseIntegers(command, w.runCommands(ctx, idleKeySample, command)[0], keyCount)
	if slices.Max(values) != 0 {
		w.reportReply(command, values)
	}
}

// readKey reads the key or pair of h, after the commands of prefix, and records the read.
func (w *worker) readKey(ctx context.Context, h *keyHistory, prefix ...string) (value int64, isSuccess bool) {
	command, keyCount := "GET "+h.key, 1
	switch h.kind {
	case pairKeys:
		command, keyCount = fmt.Sprintf("MGET %s:a %[1]s:b", h.key), 2
	case hashKeys:
		command, keyCount = w.formatHashRead(h.key), 2
	}
	start := w.samples.getTime()
	replies := w.runCommands(ctx, consistencySample, append(prefix, command)...)
	values, outcome := w.parseIntegers(command, replies[len(prefix)], keyCount)
	if values[0] != values[keyCount-1] {
		w.reportReply(command, fmt.Sprint(values))
	}
	w.recordOperation(h, operation{kind: readOperation, outcome: outcome, value: values[0], start: start})
	return values[0], outcome == history.Succeeded && !slices.ContainsFunc(replies, func(r reply) bool { return r.outcome != history.Succeeded })
}

func (w *worker) writeKey(ctx context.Context, h *keyHistory, o operation, command string) {
	r := w.runCommands(ctx, consistencySample, command)[0]
	o.outcome = r.outcome
	if r.outcome == history.Succeeded && !slices.Equal(r.values, []string{"OK"}) {
		w.reportReply(command, r.values)
	}
	w.recordOperation(h, o)
}

func (w *worker) usePair(ctx context.Context) {
	h, _ := w.selectHistory(pairKeys)
	switch fraction := w.random.Float64(); {
	case fraction < writeShare/4:
		o := operation{kind: writeOperation, value: w.lastValue.Add(1), start: w.samples.getTime()}
		w.writeKey(ctx, h, o, fmt.Sprintf("MSET %s:a %d %[1]s:b %[2]d", h.key, o.value))
	case fraction < writeShare:
		w.swapPair(ctx, h)
	default:
		w.readKey(ctx, h)
	}
}

// swapPair replaces both values in a transaction that watches one of the keys. An aborted transaction has no effect.
func (w *worker) swapPair(ctx context.Context, h *keyHistory) {
	expected, isSuccess := w.readKey(ctx, h, "UNWATCH", "WATCH "+h.key+":a")
	if !isSuccess {
		return
	}
	o := operation{kind: swapOperation, expected: expected, value: w.lastValue.Add(1), start: w.samples.getTime()}
	r := w.runCommands(ctx, consistencySample, "MULTI", fmt.Sprintf("SET %s:a %d", h.key, o.value), fmt.Sprintf("SET %s:b %d", h.key, o.value), "EXEC")[3]
	switch o.outcome = r.outcome; {
	case r.outcome != history.Succeeded, slices.Equal(r.values, []string{"OK", "OK"}):
	case slices.Equal(r.values, []string{""}):
		o.outcome = history.Refused
	default:
		w.reportReply("EXEC on "+h.key, r.values)
	}
	w.recordOperation(h, o)
}

func (w *worker) useLimit(ctx context.Context) { w.useCounter(ctx, limitKeys) }

func (w *worker) useOnce(ctx context.Context) { w.useCounter(ctx, onceKeys) }

func (w *worker) useCounter(ctx context.Context, kind string) {
	h, _ := w.selectHistory(kind)
	if w.random.Float64() >= writeShare {
		w.readKey(ctx, h)
		return
	}
	amounts := []int64{1, 2, 3, 5, -4}
	o := operation{kind: incrementOperation, amount: amounts[w.random.IntN(len(amounts))], start: w.samples.getTime()}
	command := fmt.Sprintf("INCREX %s BYINT %d LBOUND 0 UBOUND %d", h.key, o.amount, spendingLimit)
	var r reply
	if kind == onceKeys {
		r = w.runOnce(ctx, h.key, command)
	} else {
		r = w.runCommands(ctx, consistencySample, command)[0]
	}
	values, outcome := w.parseIntegers(command, r, 2)
	o.value, o.appliedAmount, o.outcome = values[0], values[1], outcome
	w.recordOperation(h, o)
}

func (w *worker) useExpiry(ctx context.Context) { w.useExpiringKey(ctx, expiryKeys, 0) }

// useSealedExpiry writes keys that live long enough for a seal (rule R10).
func (w *worker) useSealedExpiry(ctx context.Context) {
	w.useExpiringKey(ctx, sealedKeys, 2*time.Second)
}

func (w *worker) useExpiringKey(ctx context.Context, kind string, extraTimeToLive time.Duration) {
	h, isNew := w.selectHistory(kind)
	if !isNew && w.random.Float64() >= expiryWriteShare {
		w.readKey(ctx, h)
		return
	}
	timeToLive := (extraTimeToLive + minTimeToLive + time.Duration(w.random.Int64N(int64(maxTimeToLive-minTimeToLive)))).Truncate(time.Millisecond)
	o := operation{kind: writeOperation, value: w.lastValue.Add(1), start: w.samples.getTime()}
	o.minExpiryTime = o.start + timeToLive
	w.writeKey(ctx, h, o, fmt.Sprintf("SET %s %d PX %d", h.key, o.value, timeToLive.Milliseconds()))
}

// usePipeline sends writes and reads of a new key in one pipeline. Each reply shows the value that preceded it.
func (w *worker) usePipeline(ctx context.Context) {
	const commandCount, readShare = 5, 0.25
	h, _ := w.selectHistory(pipelineKeys)
	commands := make([]string, commandCount)
	for index := range commands {
		commands[index] = fmt.Sprintf("SET %s %d GET", h.key, index+1)
		if w.random.Float64() < readShare {
			commands[index] = "GET " + h.key
		}
	}
	replies := w.runCommands(ctx, pipelineSample, commands...)
	for index, command := range commands {
		values, outcome := w.parseIntegers(command, replies[index], 1)
		if outcome == history.Succeeded {
			h.answeredCount++
			if !h.order.observeValue(values[0]) {
				w.reportReply(fmt.Sprintf("command %d of pipeline %q", index+1, commands), fmt.Sprint(replies))
			}
		}
		if strings.HasPrefix(command, "SET") {
			h.order.recordWrite(int64(index+1), outcome)
		}
	}
}
