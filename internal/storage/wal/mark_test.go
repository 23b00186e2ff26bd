package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

func buildSoleVoterUpdates(index uint64) []storage.LogUpdate {
	updates := []storage.LogUpdate{{Entries: []storage.LogEntry{{Position: storage.Position{Term: 1, Index: index}, Data: []byte("frozen")}}}}
	if index == 1 {
		updates[0].Base = &storage.LogBase{Voters: []topology.NodeID{1}}
	}
	return updates
}

func TestSoleVoterDetectsLostEndAfterPowerLoss(t *testing.T) {
	for name, damageLog := range map[string]func(h *harness, last segment) error{
		"damaged last frame": func(h *harness, last segment) error {
			file, err := h.fileSystem.OpenFile(h.log.getSegmentPath(last.number), 0)
			require.NoError(h.t, err)
			_, err = file.WriteAt(make([]byte, 8), last.byteCount-8)
			return err
		},
		"missing last segment": func(h *harness, last segment) error { return h.fileSystem.Remove(h.log.getSegmentPath(last.number)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			require.NoError(t, h.log.Append(buildSoleVoterUpdates(1)))
			h.Restart(true)
			require.NoError(t, h.log.Append(buildSoleVoterUpdates(2)))
			h.fileSystem = h.fileSystem.DiscardUnsynced()
			require.NoError(t, damageLog(h, h.log.segments[len(h.log.segments)-1]))
			require.ErrorIs(t, h.openLog(), storage.ErrCorrupt)
		})
	}
}

func TestSoleVoterDiscardsTornFrame(t *testing.T) {
	h, random, entryCount := newHarness(t), rand.New(rand.NewPCG(0, 0)), 1
	require.NoError(t, h.log.Append(buildSoleVoterUpdates(1)))
	for range 100 {
		if h.CrashDuringAppend(random, buildSoleVoterUpdates(uint64(entryCount+1)), random.IntN(4) == 0) {
			entryCount++
		}
		ranges, err := h.log.LoadRanges()
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(ranges[0].Entries), entryCount)
		entryCount = len(ranges[0].Entries)
	}
}
