package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestLateClockOfAnotherKeyspaceHidesNoEntry(t *testing.T) {
	log, records := NewLog(1, make([]byte, testMemoryBytes), nil), []Record{{Data: make([]byte, 300)}}
	log.Append(0, records, func() clock.Interval { return clock.Interval{Earliest: 1000, Latest: 1000} })
	for range 4 {
		log.Append(1, records, func() clock.Interval { return clock.Interval{Earliest: 10, Latest: 10} })
	}
	require.Zero(t, log.FindOffset(999))
	require.Positive(t, log.FindOffset(1000))
}
