//go:build long

package proxy

import (
	"slices"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestPipelinedReadsOfLargeValuesSucceed(t *testing.T) {
	c := startProxy(t, withoutHedging)
	commands, value := slices.Repeat([]string{"GET bar"}, 2*maxSessionMemory/command.MaxValueSize+2), strings.Repeat("v", command.MaxValueSize)
	c.serveCommands(func(string) []byte { return command.AppendBulk(nil, value) })
	c.connectClient(commands...).expectReplies(slices.Repeat([]string{"$1048576 v"}, len(commands))...)
}
