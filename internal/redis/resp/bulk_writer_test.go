package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestOnlyBulkWritersGetTimeBeyondTheAnswerTimeout(t *testing.T) {
	var keys, reads, writes []string
	for index, isUsed := 0, map[topology.Slot]bool{}; len(keys) < 3000; index++ {
		if key := fmt.Sprint(index); !isUsed[topology.HashSlot([]byte(key))] {
			isUsed[topology.HashSlot([]byte(key))] = true
			keys, reads, writes = append(keys, key), append(reads, "GET "+key), append(writes, "DEL "+key)
		}
	}
	for name, test := range map[string]struct {
		commands     []string
		requestCount int
		isExtended   bool
	}{
		"DEL":               {[]string{"DEL " + strings.Join(keys[:200], " ")}, 200, false},
		"UNLINK over 2 MiB": {[]string{"UNLINK " + strings.Join(keys, " ")}, len(keys), false},
		"SET behind DEL":    {[]string{"DEL " + strings.Join(keys[:200], " "), "SET card 1"}, 201, false},
		"SET behind MGET":   {[]string{"MGET " + strings.Join(keys[:200], " "), "SET card 1"}, 201, false},
		"SET behind GETs":   {slices.Concat(reads[:200], []string{"SET card 1"}), 201, false},
		"pipeline of DELs":  {writes[:200], 200, true},
	} {
		t.Run(name, func(t *testing.T) {
			site := startSite(t, Options{AnswerTimeout: time.Minute})
			site.holdRequests()
			site.update(func() { site.hasNoLease = true })
			site.dialServer(t, 0).sendCommands(test.commands...)
			held := site.takeRequests(t, test.requestCount)
			index := len(held) - 1
			for held[index].request.IsReadOnly {
				index--
			}
			time.Sleep(200 * time.Millisecond)
			held[index].done(command.EncodeTryAgain("overloaded"), false)
			held[index] = site.takeRequests(t, 1)[0]
			resubmitted := held[index].request
			site.completeRequests(held...)
			require.Equal(t, test.isExtended, resubmitted.ExtraTimeout > 0 || resubmitted.Deadline.Sub(testElapsedTime) > time.Minute-200*time.Millisecond)
		})
	}
}

// A pause would restart the timeout of the later commands.
func TestShortPipelineOfSplitCommandsGetsNoBackpressure(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: time.Hour})
	site.holdRequests()
	defer site.releaseRequests()
	site.update(func() { site.isQueueing = true })
	deletion, slots := []string{"DEL"}, map[topology.Slot]bool{}
	for index := range 1000 {
		deletion, slots[topology.HashSlot([]byte(fmt.Sprint(index)))] = append(deletion, fmt.Sprint(index)), true
	}
	site.dialServer(t, 0).sendCommands(strings.Join(deletion, " "), "SET card 1")
	waitUntil(t, func() (isSubmitted bool) {
		site.update(func() { isSubmitted = len(site.held) == len(slots)+1 })
		return isSubmitted
	})
}
