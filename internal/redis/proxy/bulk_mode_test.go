package proxy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestBulkLoadLimitsTheWritesThatANodeRunsSerially(t *testing.T) {
	for name, commands := range map[string][]string{
		"ONCE":        {"ONCE {bar}INDEX 60 INCR bar"},
		"transaction": {"MULTI", "SET {bar}INDEX 1", "INCR bar", "EXEC"},
		"many keys":   {"DEL" + strings.Repeat(" bar", command.MaxKeyCount)},
	} {
		t.Run(name, func(t *testing.T) {
			c := startProxy(t, withoutHedging)
			const sentCount = maxSerialWriteCount + 2 // The keys of the first write are not tracked, so the second repeats none.
			var pipeline []string
			for index := range sentCount + 1 {
				for _, text := range commands {
					pipeline = append(pipeline, strings.ReplaceAll(text, "INDEX", fmt.Sprint(index)))
				}
			}
			client := c.connectBulkUser(pipeline...)
			last := c.nodes[0].expectCommands(pipeline[:sentCount*len(commands)]...)
			c.expectNoCommand()
			last.sendReplies(slices.Repeat([]string{"+OK"}, 3*len(commands))...)
			c.nodes[0].expectCommands(pipeline[sentCount*len(commands):]...)
			last.sendReplies(slices.Repeat([]string{"+OK"}, len(pipeline)-3*len(commands))...)
			client.expectReplies(slices.Repeat([]string{"+"}, len(pipeline))...)
		})
	}
}

func TestBulkLoadPipelinesIndependentAndCombinableWritesOfOneSlot(t *testing.T) {
	for _, format := range []string{"ONCE {bar}id%[1]d 60 INCR {bar}%[1]d", "SET bar %d"} {
		c := startProxy(t, withoutHedging)
		var pipeline []string
		for index := range 10 * maxSerialWriteCount {
			pipeline = append(pipeline, fmt.Sprintf(format, index))
		}
		client, replies := c.connectBulkUser(pipeline...), slices.Repeat([]string{"+OK"}, len(pipeline))
		c.nodes[0].expectCommands(pipeline...).sendReplies(replies...)
		client.expectReplies(replies...)
	}
}

func TestBulkLoadSendsFewWritesOfUnknownWorkUntilSomeComplete(t *testing.T) {
	const initialCount = 16
	c := startProxy(t, withoutHedging)
	var pipeline []string
	for index := range 2 * initialCount {
		pipeline = append(pipeline, fmt.Sprintf("EXPIRE {bar}%d 60", index))
	}
	client, replies := c.connectBulkUser(pipeline...), slices.Repeat([]string{":1"}, initialCount)
	link := c.nodes[0].expectCommands(pipeline[:initialCount]...)
	c.expectNoCommand()
	link.sendReplies(replies...)
	c.nodes[0].expectCommands(pipeline[initialCount:]...).sendReplies(replies...)
	client.expectReplies(slices.Repeat(replies, 2)...)
}
