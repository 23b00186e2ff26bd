package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartRelocatesEntriesOnlyWithSpace(t *testing.T) {
	h := newHarness(t)
	appendEntries(t, h.log, 1, 8)
	h.fileSystem.AvailableBytes = testSegmentBytes / 2
	for range 20 {
		h.Restart(true)
		require.Less(t, h.log.segments[len(h.log.segments)-1].byteCount, h.fileSystem.AvailableBytes)
	}
	h.fileSystem.AvailableBytes = 1 << 30
	h.Restart(true)
	require.Len(t, h.log.openedRanges[0].Entries, 8)
	require.Less(t, len(h.log.segments), 10)
}
