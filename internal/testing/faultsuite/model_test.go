package faultsuite

import (
	"slices"
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/model"
)

func TestModelAcceptsOnlyLinearizableHistories(t *testing.T) {
	write := operation{kind: writeOperation, value: 1, start: 0, end: 10}
	refusedWrite, indeterminateWrite, expiringWrite := write, write, write
	refusedWrite.outcome, indeterminateWrite.outcome, expiringWrite.minExpiryTime = history.Refused, history.Indeterminate, 100
	increment := operation{kind: incrementOperation, amount: 6, value: 6, appliedAmount: 6, end: 10}
	for name, test := range map[string]struct {
		operations     []operation
		isLinearizable bool
	}{
		"current read":             {[]operation{write, {value: 1, start: 20, end: 21}}, true},
		"stale read":               {[]operation{write, {start: 20, end: 21}}, false},
		"effect of a refusal":      {[]operation{refusedWrite, {value: 1, start: 20, end: 21}}, false},
		"late indeterminate write": {[]operation{indeterminateWrite, {start: 20, end: 21}, {value: 1, start: 30, end: 31}}, true},
		"reverted write":           {[]operation{indeterminateWrite, {value: 1, start: 20, end: 21}, {start: 30, end: 31}}, false},
		"expiry":                   {[]operation{expiringWrite, {start: 99, end: 100}}, true},
		"early expiry":             {[]operation{expiringWrite, {start: 98, end: 99}}, false},
		"reverted expiry":          {[]operation{expiringWrite, {start: 100, end: 101}, {value: 1, start: 102, end: 103}}, false},
		"two winners of a swap":    {[]operation{{kind: swapOperation, value: 1, end: 10}, {kind: swapOperation, value: 2, end: 10}}, false},
		"enforced limit":           {[]operation{increment, {kind: incrementOperation, amount: 6, value: 6, end: 10}}, true},
		"exceeded limit":           {[]operation{increment, {kind: incrementOperation, amount: 6, value: 12, appliedAmount: 6, end: 10}}, false},
		"increment applied twice":  {[]operation{{kind: incrementOperation, outcome: history.Indeterminate, amount: 2}, {value: 4, start: 20, end: 21}}, false},
	} {
		if actual := porcupine.CheckOperations(model.Slot, convertHistory(test.operations)); actual != test.isLinearizable {
			t.Errorf("%s: linearizable is %v, expected %v", name, actual, test.isLinearizable)
		}
	}
}

func TestOrderStateRejectsReorderedWrites(t *testing.T) {
	var state orderState
	state.recordWrite(1, history.Succeeded)
	state.recordWrite(2, history.Indeterminate)
	state.recordWrite(3, history.Refused)
	state.recordWrite(4, history.Indeterminate)
	for _, step := range []struct {
		value   int64
		isLegal bool
	}{{0, false}, {1, true}, {3, false}, {4, true}, {2, false}, {1, false}} {
		if actual := state.observeValue(step.value); actual != step.isLegal {
			t.Errorf("value %d: legal is %v, expected %v", step.value, actual, step.isLegal)
		}
	}
}

func FuzzReadValue(f *testing.F) {
	for _, seed := range []string{"*2\r\n$1\r\n7\r\n$-1\r\n", "-TRYAGAIN busy\r\n", "\n", "$9999999\r\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		var r reply
		if err := r.readValue(&protocol.Reader{Source: strings.NewReader(input)}); err == nil && r.unexpectedError != "" && r.outcome == history.Succeeded {
			t.Errorf("input %q gave a successful reply with error %q", input, r.unexpectedError)
		}
	})
}

func TestReadValueFlattensArrays(t *testing.T) {
	var r reply
	err := r.readValue(&protocol.Reader{Source: strings.NewReader("*3\r\n$1\r\n7\r\n$-1\r\n:4\r\n")})
	if expected := []string{"7", "", "4"}; err != nil || !slices.Equal(r.values, expected) {
		t.Errorf("values are %q with error %v, expected %q", r.values, err, expected)
	}
}

func TestMalformedReplyIsUnexpectedButTruncatedReplyIsNot(t *testing.T) {
	for input, isUnexpected := range map[string]bool{"?1\r\n": true, "$1\r\nabc\r\n": true, "$3\r\na": false} {
		var r reply
		err := r.readValue(&protocol.Reader{Source: strings.NewReader(input)})
		if err == nil || (r.unexpectedError != "") != isUnexpected {
			t.Errorf("input %q gave error %v and unexpectedError %q, expected isUnexpected = %t", input, err, r.unexpectedError, isUnexpected)
		}
	}
}
