package replica

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

const expandedValueSize, expandingWriteCount, expansionMemoryBytes = 1_000_000, 40, 16 << 20

// measureAcceptedValueBytes submits a burst of writes that each create a value of expandedValueSize bytes, and returns the
// total size of those that the origin does not refuse at once. format has a verb for the number of the key.
func measureAcceptedValueBytes(t *testing.T, format string) (size int) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	origin := c.nodes[testVoterCount]
	origin.engine.options.MemoryBytes = expansionMemoryBytes
	var replies []*string
	for index := range expandingWriteCount {
		replies = append(replies, origin.submitCommand(bytes.Fields(fmt.Appendf(nil, format, index))...))
	}
	for _, reply := range replies {
		if !strings.HasPrefix(*reply, "-TRYAGAIN too many commands") {
			size += expandedValueSize
		}
	}
	require.Equal(t, fmt.Sprintf(":%d\r\n", expandedValueSize), c.awaitReply(replies[0]))
	return size
}

func TestOriginCountsTheValueOfSetRange(t *testing.T) {
	assert.Less(t, measureAcceptedValueBytes(t, "SETRANGE key%d 999999 x"), expansionMemoryBytes)
}

func TestOriginLimitsScriptsThatWriteLargeValues(t *testing.T) {
	size := measureAcceptedValueBytes(t, "EVAL return(redis.call('SETRANGE',KEYS[1],999999,'x')) 1 key%d")
	assert.Less(knownissue.ExpectFailure(t, "expanding-scripts-overload-voters"), size, expansionMemoryBytes)
}
