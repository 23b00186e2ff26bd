package resp

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const initialUnknownWorkCount = MinBulkWindowSize / unknownWorkOverhead

func getWorkKindOfText(text string) WorkKind { return GetWorkKind(bytes.Fields([]byte(text))) }

// loadPhase is a run of equal commands, each of which occupies the cluster for serviceTime.
type loadPhase struct {
	text        string
	count       int
	serviceTime time.Duration
}

// simulateLoad passes a load through a BulkWindow to a first-in, first-out server.
func simulateLoad(roundTrip time.Duration, phases ...loadPhase) (duration, maxLatency time.Duration) {
	type sentWrite struct {
		ticket     WindowTicket
		answeredAt time.Time
	}
	var window BulkWindow
	var sent []sentWrite
	startedAt := time.Unix(1, 0)
	now, idleAt := startedAt, startedAt
	for _, phase := range phases {
		for range phase.count {
			for ; !window.HasCapacity(); sent = sent[1:] {
				now = sent[0].answeredAt
				window.FinishWrite(now, sent[0].ticket, protocol.AnswerTimeout)
			}
			idleAt = slices.MaxFunc([]time.Time{now, idleAt}, time.Time.Compare).Add(phase.serviceTime)
			sent = append(sent, sentWrite{window.AddWrite(now, getWorkKindOfText(phase.text), len(phase.text)), idleAt.Add(roundTrip)})
			maxLatency = max(maxLatency, idleAt.Add(roundTrip).Sub(now))
		}
	}
	return idleAt.Sub(startedAt), maxLatency
}

func TestBulkWindowKeepsTheClusterBusyAndEveryWriteWithinItsTimeout(t *testing.T) {
	fastScripts := loadPhase{"EVAL return(1) 1 a", 50_000, 20 * time.Microsecond}
	for name, phases := range map[string][]loadPhase{
		"large values":         {{"EXPIRE a 60", 1500, 30 * time.Millisecond}},
		"largest values":       {{"GETDEL a", 200, 320 * time.Millisecond}},
		"old values of SET":    {{"SET a 1 get", 1500, 30 * time.Millisecond}},
		"nested command":       {{"ONCE {a}id 60 EXPIRE a 60", 1500, 30 * time.Millisecond}},
		"after other commands": {{"SET a 1", 50_000, 20 * time.Microsecond}, {"EXPIRE a 60", 1500, 30 * time.Millisecond}},
		"after another script": {fastScripts, {"EVAL return(2) 1 a", 16_000, 2 * time.Millisecond}},
		"fast scripts":         {fastScripts},
	} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 600 * time.Millisecond} {
			var busyTime time.Duration
			for _, phase := range phases {
				busyTime += time.Duration(phase.count) * phase.serviceTime
			}
			duration, maxLatency := simulateLoad(roundTrip, phases...)
			require.Less(t, maxLatency, 2*protocol.AnswerTimeout, "%s at %v", name, roundTrip)
			require.LessOrEqual(t, duration, busyTime+8*roundTrip*time.Duration(len(phases)), "%s at %v", name, roundTrip)
		}
	}
}

func TestBulkWindowLimitsScriptsWithDistinctSources(t *testing.T) {
	var phases []loadPhase
	for index := range 5000 {
		phases = append(phases, loadPhase{fmt.Sprintf("EVAL return(%d) 1 a", index), 1, 10 * time.Millisecond})
	}
	_, maxLatency := simulateLoad(time.Millisecond, phases...)
	require.Less(t, maxLatency, 2*protocol.AnswerTimeout)
}

func TestBulkWindowStaysFullUntilItsOldestWriteFinishes(t *testing.T) {
	var window BulkWindow
	now, kind := time.Unix(1, 0), getWorkKindOfText("PERSIST a")
	oldest := window.AddWrite(now, kind, 0)
	for writeCount := 1; window.HasCapacity(); writeCount++ {
		require.Less(t, writeCount, initialUnknownWorkCount)
		ticket := window.AddWrite(now, kind, 0)
		now = now.Add(time.Second)
		window.FinishWrite(now, ticket, protocol.AnswerTimeout)
	}
	window.FinishWrite(now, oldest, protocol.AnswerTimeout)
	require.True(t, window.HasCapacity())
}

func TestBulkConnectionReadsSmallCommandsOnlyAsTheyComplete(t *testing.T) {
	const laterCount = maxWindowGrowth * initialUnknownWorkCount / 2
	for _, format := range []string{"EXPIRE key%d 3600", "EVAL return(0) 1 key%d"} {
		site := startSite(t, Options{AnswerTimeout: testTimeout})
		client := site.dialInBulkMode(t)
		site.holdRequests()
		client.sendCommands(formatCommands(format, initialUnknownWorkCount+laterCount)...)
		held := site.takeRequests(t, initialUnknownWorkCount)
		site.waitUntilPaused(t, 1)
		site.completeRequests(held...)
		site.completeRequests(site.takeRequests(t, laterCount)...)
		client.expectReplies(slices.Repeat([]string{":0"}, initialUnknownWorkCount+laterCount)...)
	}
}
