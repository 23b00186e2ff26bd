package storagetest

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// LogHarness controls one log, which is initially empty and open.
type LogHarness interface {
	GetLog() storage.Log
	// Restart closes the log and opens it again, with or without proof that the disk is intact.
	Restart(isIntact bool)
	// CrashDuringAppend interrupts an Append of updates and restarts. It reports whether the Append had returned.
	CrashDuringAppend(random *rand.Rand, updates []storage.LogUpdate, isIntact bool) (isAcknowledged bool)
}

// RunLogSuite tests the contract of storage.Log.
func RunLogSuite(t *testing.T, newHarness func(*testing.T) LogHarness) {
	t.Run("model", func(t *testing.T) {
		runSeeds(t, 16, func(t *testing.T, random *rand.Rand) {
			harness, model := newHarness(t), logModel{}
			for range 400 {
				model = runLogStep(t, random, harness, model)
			}
		})
	})
	t.Run("invalid", func(t *testing.T) { checkInvalidUpdates(t, newHarness(t)) })
}

// logModel is immutable: each change returns a copy.
type logModel map[topology.RangeID]storage.RangeLog

func runLogStep(t *testing.T, random *rand.Rand, harness LogHarness, model logModel) logModel {
	prefixes := []logModel{model}
	var updates []storage.LogUpdate
	for range random.IntN(4) {
		var update storage.LogUpdate
		model, update = model.generateUpdate(random)
		prefixes, updates = append(prefixes, model), append(updates, update)
	}
	isIntact, isAcknowledged := random.IntN(3) > 0, true
	if operation := random.IntN(20); operation < 2 {
		isAcknowledged = harness.CrashDuringAppend(random, updates, isIntact)
	} else {
		require.NoError(t, harness.GetLog().Append(updates))
		for _, update := range updates { // The log must not have retained this memory.
			clear(update.Metadata)
			for _, entry := range update.Entries {
				clear(entry.Data)
			}
		}
		if operation > 2 {
			return model
		}
		harness.Restart(isIntact)
	}
	if isAcknowledged {
		prefixes = prefixes[len(updates):]
	}
	actual := loadLog(t, harness.GetLog())
	for _, prefix := range prefixes {
		expected := logModel{}
		for rangeID, state := range prefix {
			state.IsRecovering = state.IsRecovering || !isIntact
			expected[rangeID] = state
		}
		if reflect.DeepEqual(actual, expected) {
			return expected
		}
	}
	t.Fatalf("the state after a restart is none of the %d allowed prefixes", len(prefixes))
	return logModel{}
}

func (m logModel) generateUpdate(random *rand.Rand) (logModel, storage.LogUpdate) {
	// The minimum of three draws makes the last ranges mostly idle, so their entries outlive segments.
	const rangeCount = 8
	update := storage.LogUpdate{Range: topology.RangeID(min(random.IntN(rangeCount), random.IntN(rangeCount), random.IntN(rangeCount)))}
	next := maps.Clone(m)
	state := m[update.Range]
	update.Clear = random.IntN(30) == 0
	if update.Clear {
		state = storage.RangeLog{}
	}
	if random.IntN(4) == 0 {
		state.Metadata = generateBytes(random)
		update.Metadata = append([]byte{}, state.Metadata...)
	}
	hasBase := state.Base.Voters != nil
	if !hasBase && random.IntN(2) == 0 {
		next[update.Range] = state
		if state.Metadata == nil {
			delete(next, update.Range)
		}
		return next, update
	}
	if !hasBase || random.IntN(5) == 0 {
		state.Base = storage.LogBase{
			Position: storage.Position{Term: random.Uint64N(9), Index: state.Base.Index + random.Uint64N(uint64(len(state.Entries))+3)},
			Voters:   []topology.NodeID{1, topology.NodeID(random.Uint32())},
		}
		update.Base = new(state.Base)
	}
	firstIndex := state.Base.Index + 1
	state.Entries = slices.DeleteFunc(slices.Clone(state.Entries), func(entry storage.LogEntry) bool { return entry.Index < firstIndex })
	if entryCount := random.IntN(4); entryCount > 0 {
		state.Entries = state.Entries[:min(len(state.Entries), random.IntN(4*len(state.Entries)+1))]
		for range entryCount {
			entry := storage.LogEntry{
				Position: storage.Position{Term: random.Uint64(), Index: firstIndex + uint64(len(state.Entries))},
				Data:     generateBytes(random),
			}
			state.Entries = append(state.Entries, entry)
			entry.Data = slices.Clone(entry.Data)
			update.Entries = append(update.Entries, entry)
		}
	}
	if len(state.Entries) == 0 {
		state.Entries = nil
	}
	update.HardState = storage.HardState{Term: random.Uint64N(3), Vote: topology.NodeID(random.Uint32()), Commit: random.Uint64()}
	if update.HardState.Term != 0 {
		state.HardState = update.HardState
	}
	next[update.Range] = state
	return next, update
}

func loadLog(t *testing.T, log storage.Log) logModel {
	ranges, err := log.LoadRanges()
	require.NoError(t, err)
	if _, err := log.LoadRanges(); err == nil {
		t.Fatal("a second LoadRanges succeeded")
	}
	content := logModel{}
	for rangeID, state := range ranges {
		content[rangeID] = *state
	}
	return content
}

func checkInvalidUpdates(t *testing.T, harness LogHarness) {
	getEntries := func(indexes ...uint64) (entries []storage.LogEntry) {
		for _, index := range indexes {
			entries = append(entries, storage.LogEntry{Position: storage.Position{Term: 1, Index: index}})
		}
		return entries
	}
	base := storage.LogBase{Position: storage.Position{Term: 1, Index: 5}}
	// Entries up to the base are dropped, and a range without a base is not loaded.
	require.NoError(t, harness.GetLog().Append([]storage.LogUpdate{
		{Base: &base, Entries: getEntries(4, 5, 6)}, {Range: 1, HardState: storage.HardState{Term: 1}},
	}))
	for name, invalid := range map[string]storage.LogUpdate{
		"a gap before the entries": {Entries: getEntries(8)},
		"a gap between entries":    {Entries: getEntries(6, 8)},
		"a gap after the base":     {Base: &storage.LogBase{}},
		"an invalid range ID":      {Range: topology.SlotCount, Base: &base},
	} {
		if harness.GetLog().Append([]storage.LogUpdate{invalid}) == nil {
			t.Fatalf("Append accepted %s", name)
		}
		if harness.GetLog().Append([]storage.LogUpdate{{Entries: getEntries(7)}}) == nil {
			t.Fatalf("Append succeeded after the error for %s", name)
		}
		harness.Restart(true)
		RequireEqual(t, "content", loadLog(t, harness.GetLog()), logModel{0: {Base: base, Entries: getEntries(6)}})
	}
}
