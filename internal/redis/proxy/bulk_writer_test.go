package proxy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestBulkLoadNeedsTheDocumentedCountOrSizeOfCommands(t *testing.T) {
	var split, pipelined writeWindow
	now := time.Now()
	for index := range topology.SlotCount {
		split.addWrite(request{index: index, payload: protocol.AppendCommand(nil, "UNLINK", fmt.Sprint(index))}, now)
	}
	assert.False(t, split.isBulk, "the parts of one command")
	write := request{payload: protocol.AppendCommand(nil, "SET", "key", strings.Repeat("v", 4000))}
	for range 63 {
		pipelined.addWrite(write, now)
	}
	assert.False(t, pipelined.isBulk, "63 writes below 256 KiB")
	pipelined.addWrite(write, now)
	assert.True(t, pipelined.isBulk)
}

func TestWindowPausesOnlyAfterTheDocumentedCountOfCommands(t *testing.T) {
	var writes writeWindow
	payload := protocol.AppendCommand(nil, "DEL", "key")
	for commandCount := 1; commandCount <= 64; commandCount++ {
		for index := range 100 {
			writes.addWrite(request{index: index, payload: payload}, time.Now())
		}
		assert.Equal(t, commandCount < 64, writes.hasRoom(), "after %d commands", commandCount)
	}
	writes.removeWrite(request{payload: payload}, true)
	assert.True(t, writes.hasRoom())
}
