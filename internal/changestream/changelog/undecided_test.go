package changelog

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestRecordsFromBeforeTheDecisionToRetainReachTheArchive(t *testing.T) {
	archive, err := OpenArchive(t.TempDir(), 0, slog.Default())
	require.NoError(t, err)
	log := NewLog(1, make([]byte, 4<<10), archive)
	appendRecords := func(count int) {
		for range count {
			log.Append(0, []Record{{Data: make([]byte, 200)}}, func() clock.Interval { return clock.Interval{} })
		}
	}
	archive.SetUndecided(true)
	appendRecords(3)
	require.NoError(t, archive.ExtendRetention(time.Now().Add(time.Hour)))
	archive.SetUndecided(false)
	appendRecords(1)
	require.Len(t, archive.files, 4, "each record fills a block")
}
