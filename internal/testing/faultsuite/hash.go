package faultsuite

import (
	"context"
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// swapSource has empty comments in place of spaces, at which commands are split.
var swapSource = strings.ReplaceAll(
	"if (redis.call('HGET',KEYS[1],'a') or '0')~=ARGV[1] then return 0 end redis.call('HSET',KEYS[1],'a',ARGV[2]) redis.call('HSET',KEYS[1],'b',ARGV[2]) return 1",
	" ", "--[[]]")

func (w *worker) formatHashRead(key string) string {
	if w.random.IntN(2) == 0 {
		return "EVAL_RO return{redis.call('HGET',KEYS[1],'a'),redis.call('HGET',KEYS[1],'b')} 1 " + key
	}
	return "HMGET " + key + " a b"
}

func (w *worker) useHash(ctx context.Context) {
	h, _ := w.selectHistory(hashKeys)
	switch fraction := w.random.Float64(); {
	case fraction < writeShare/4:
		o := operation{kind: writeOperation, value: w.lastValue.Add(1), start: w.samples.getTime()}
		w.writeKey(ctx, h, o, fmt.Sprintf("HMSET %s a %d b %[2]d", h.key, o.value))
	case fraction < writeShare:
		w.swapFields(ctx, h)
	default:
		w.readKey(ctx, h)
	}
}

// swapFields replaces both fields in a script that compares one of them. A failed comparison has no effect.
func (w *worker) swapFields(ctx context.Context, h *keyHistory) {
	expected, isSuccess := w.readKey(ctx, h)
	if !isSuccess {
		return
	}
	o := operation{kind: swapOperation, expected: expected, value: w.lastValue.Add(1), start: w.samples.getTime()}
	command := fmt.Sprintf("EVAL %s 1 %s %d %d", swapSource, h.key, expected, o.value)
	values, outcome := w.parseIntegers(command, w.runCommands(ctx, consistencySample, command)[0], 1)
	if o.outcome = outcome; outcome == history.Succeeded && values[0] == 0 {
		o.outcome = history.Refused
	}
	w.recordOperation(h, o)
}
