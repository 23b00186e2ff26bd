package rangelog

import (
	"iter"
	"slices"
	"sort"

	"github.com/leasekv/leasekv/internal/storage"
)

// IntentList is a set of intents, sorted by position. A copy is immutable, and shares the arrays.
//
// It consists of runs: non-empty slices of one term, which grow only at the end and shrink only at the start. So the intents
// of an earlier term, or those that one voter announces after another's later ones, cost no copy of the others.
type IntentList struct {
	lastRun     []Intent // Empty only if the list is.
	earlierRuns [][]Intent
}

// NewIntentList returns the list of intents, which may be in any order.
func NewIntentList(intents ...Intent) (l IntentList) {
	for _, announced := range intents {
		l.insertIntent(announced)
	}
	return l
}

func (l *IntentList) IsEmpty() bool { return len(l.lastRun) == 0 }

func (l *IntentList) GetLength() int {
	length := len(l.lastRun)
	for _, run := range l.earlierRuns {
		length += len(run)
	}
	return length
}

// GetFirst returns nil for an empty list.
func (l *IntentList) GetFirst() *Intent {
	if l.IsEmpty() {
		return nil
	}
	return &l.getRun(0)[0]
}

// GetLastRun returns the last intents, which are all of them unless terms overlap.
func (l *IntentList) GetLastRun() []Intent { return l.lastRun }

// getRun requires runIndex <= len(earlierRuns).
func (l *IntentList) getRun(runIndex int) []Intent {
	if runIndex < len(l.earlierRuns) {
		return l.earlierRuns[runIndex]
	}
	return l.lastRun
}

// IterateForward yields the intents by rising position.
func (l *IntentList) IterateForward() iter.Seq[*Intent] {
	return func(yield func(*Intent) bool) {
		for runIndex := range len(l.earlierRuns) + 1 {
			run := l.getRun(runIndex)
			for index := range run {
				if !yield(&run[index]) {
					return
				}
			}
		}
	}
}

// SearchBackward yields the intents by falling position. It may skip those that filter does not describe.
func (l *IntentList) SearchBackward(filter WriteFilter) iter.Seq[*Intent] {
	return func(yield func(*Intent) bool) {
		for runIndex := len(l.earlierRuns); runIndex >= 0; runIndex-- {
			run := l.getRun(runIndex)
			for index := len(run) - 1; index >= 0; index-- {
				if first := max(index-int(run[index].orderedCount), 0); filter.excludesTimes(run[first].VisibleAt, run[index].GetProposalTime()) {
					index = first
				} else if filter.excludesBlock(run[index].summary) {
					index -= blockLength - 1
				} else if !yield(&run[index]) {
					return
				}
			}
		}
	}
}

// HasPosition reports whether an intent announces the entry at position.
func (l *IntentList) HasPosition(position storage.Position) bool {
	_, _, isKnown := l.searchPosition(position)
	return isKnown
}

// HasIndexUpTo reports whether an intent has an index of at most index.
func (l *IntentList) HasIndexUpTo(index uint64) bool {
	isReached := func(run []Intent) bool { return len(run) > 0 && run[0].Index <= index }
	return isReached(l.lastRun) || slices.ContainsFunc(l.earlierRuns, isReached)
}

// searchPosition returns the last run that starts at or before position, or else the first, and the index of position in it.
func (l *IntentList) searchPosition(position storage.Position) (runIndex, index int, isKnown bool) {
	runIndex = sort.Search(len(l.earlierRuns), func(runIndex int) bool { return position.IsBefore(l.getRun(runIndex + 1)[0].Position) })
	run := l.getRun(runIndex)
	index = sort.Search(len(run), func(index int) bool { return !run[index].IsBefore(position) })
	return runIndex, index, index < len(run) && run[index].Position == position
}

// insertIntent reports whether announced is new.
func (l *IntentList) insertIntent(announced Intent) bool {
	if count := len(l.lastRun); count == 0 || l.lastRun[count-1].Term == announced.Term && l.lastRun[count-1].Index < announced.Index {
		l.lastRun = appendIntent(l.lastRun, announced)
		return true
	}
	runIndex, index, isKnown := l.searchPosition(announced.Position)
	if isKnown {
		return false
	}
	runs := l.copyRuns()
	run := runs[runIndex]
	if index == len(run) && run[0].Term == announced.Term {
		runs[runIndex] = appendIntent(run, announced)
	} else {
		runs = slices.Replace(runs, runIndex, runIndex+1, slices.Clip(run[:index]), appendIntent(nil, announced), run[index:])
	}
	l.setRuns(runs)
	return true
}

// removeIntents removes those for which isRemoved holds. In each term it must hold for a prefix.
func (l *IntentList) removeIntents(isRemoved func(storage.Position) bool) {
	trimRun := func(run []Intent) []Intent {
		for len(run) > 0 && isRemoved(run[0].Position) {
			run = run[1:]
		}
		return run
	}
	if len(l.earlierRuns) == 0 {
		if l.lastRun = trimRun(l.lastRun); l.IsEmpty() {
			l.lastRun = nil
		}
		return
	}
	runs := l.copyRuns()
	for runIndex, run := range runs {
		runs[runIndex] = trimRun(run)
	}
	l.setRuns(runs)
}

func (l *IntentList) copyRuns() [][]Intent {
	return append(append(make([][]Intent, 0, len(l.earlierRuns)+3), l.earlierRuns...), l.lastRun)
}

func (l *IntentList) setRuns(runs [][]Intent) {
	*l = IntentList{}
	if runs = slices.DeleteFunc(runs, func(run []Intent) bool { return len(run) == 0 }); len(runs) > 0 {
		l.lastRun = runs[len(runs)-1]
	}
	if len(runs) > 1 {
		l.earlierRuns = runs[:len(runs)-1]
	}
}
