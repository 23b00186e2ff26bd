package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// submitCommands submits text, with the index for each %d, commandCount times. The result counts the replies by their
// error code, or as "success".
func (s *simulation) submitCommands(origin *node, priority command.Priority, commandCount int, text string) map[string]int {
	p, replyCounts := origin.process, map[string]int{}
	for index := range commandCount {
		request, err := command.Parse(2, bytes.Fields(bytes.ReplaceAll([]byte(text), []byte("%d"), []byte(strconv.Itoa(3600+index)))))
		s.requireNoError(err)
		request.Priority = priority
		p.callEngine(localSource, func() {
			p.engine.Submit(request, func(reply []byte, _ bool) {
				code, _, _ := bytes.Cut(reply, []byte(" "))
				replyCounts[chooseValue(reply[0] == '-', string(code[1:]), "success")]++
			})
		})
	}
	return replyCounts
}

func TestEntriesThatExceedTheirRequestsDoNotFillASlowUplink(t *testing.T) {
	const bytesPerSecond = 2_500_000
	for _, burst := range []struct {
		text                    string
		commandCount, valueSize int
	}{
		{"EXPIRE large %d", 200, 100_000},
		{"EXPIRE large %d", 3000, 3000},
		{"GETEX large EX %d", 30, largeWriteSize},
		{"SET large 1 NX GET", 200, 100_000},
	} {
		t.Run(fmt.Sprint(burst), func(t *testing.T) {
			runLargeWriteScript(t, func(s *simulation) {
				origin := s.getNode(4)
				reply := s.submitSet(origin, burst.valueSize)
				s.runFor(time.Second)
				assert.Equal(t, "+OK\r\n", *reply)
				s.getNode(1).uplink.bytesPerSecond = bytesPerSecond
				replyCounts := s.submitCommands(origin, command.PipelinedPriority, burst.commandCount, burst.text)
				s.runFor(time.Second)
				otherReplyCounts := s.submitCommands(s.getNode(2), command.UnpipelinedPriority, 1, "INCR counter")
				s.runFor(answerTimeout)
				assert.Positive(t, replyCounts["success"])
				assert.Equal(t, burst.commandCount, replyCounts["success"]+replyCounts["TRYAGAIN"], "replies: %v", replyCounts)
				assert.Equal(t, map[string]int{"success": 1}, otherReplyCounts)
			})
		})
	}
}

func TestExpireBurstOnFastLinksIsNotRefused(t *testing.T) {
	const commandCount = 500
	runLargeWriteScript(t, func(s *simulation) {
		s.submitSet(s.getNode(4), 2<<10)
		s.runFor(6 * time.Second)
		replyCounts := s.submitCommands(s.getNode(4), command.PipelinedPriority, commandCount, "EXPIRE large %d")
		s.runFor(answerTimeout)
		assert.Equal(t, map[string]int{"success": commandCount}, replyCounts)
	})
}

func TestIdleClusterAcceptsAShortPipelineOnLargeValues(t *testing.T) {
	const commandCount = 12
	for _, text := range []string{"EXPIRE large %d", "SET large 1 NX GET"} {
		runDistantWriteScript(t, func(s *simulation) {
			s.submitSet(s.getNode(4), largeWriteSize)
			s.runFor(10 * time.Second)
			replyCounts := s.submitCommands(s.getNode(4), command.PipelinedPriority, commandCount, text)
			s.runFor(answerTimeout)
			assert.Equal(t, map[string]int{"success": commandCount}, replyCounts, text)
		})
	}
}

// runDistantWriteScript is runLargeWriteScript with round trips of 250 ms.
func runDistantWriteScript(t *testing.T, script func(*simulation)) {
	t.Helper()
	chosen := getScenarioSettings(3, 1)
	chosen.getLatency = func(_, _ int) time.Duration { return 125 * time.Millisecond }
	result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(2 * s.leasePeriod)
		script(s)
	})
	require.Nil(t, result.Violation)
}

// SET NX GET of an existing key has the entry of a logged read: a reply, and no writes.
func TestSmallRepliesAreNotRefusedBesideAnOverloadOfExpires(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, roundCount = 6_000_000, 40
	for _, overload := range []struct{ commandsPerRound, valueSize int }{{10, 100_000}, {300, 3000}} {
		runLargeWriteScript(t, func(s *simulation) {
			s.submitSet(s.getNode(4), overload.valueSize)
			s.submitCommands(s.getNode(4), command.PipelinedPriority, 1, "SET small "+strings.Repeat("x", 2000))
			s.runFor(time.Second)
			s.getNode(1).uplink.bytesPerSecond = bytesPerSecond
			var rounds []map[string]int
			for range roundCount {
				s.submitCommands(s.getNode(4), command.UnpipelinedPriority, overload.commandsPerRound, "EXPIRE large %d")
				rounds = append(rounds, s.submitCommands(s.getNode(2), command.PipelinedPriority, 1, "SET small 1 NX GET"))
				s.runFor(100 * time.Millisecond)
			}
			s.runFor(answerTimeout)
			assert.Equal(t, slices.Repeat([]map[string]int{{"success": 1}}, roundCount), rounds, "%+v", overload)
		})
	}
}
