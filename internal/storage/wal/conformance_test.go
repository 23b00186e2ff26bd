package wal

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

const testSegmentBytes = 2048

// harness runs a log on a file system in memory, which can lose unsynced writes.
type harness struct {
	t            *testing.T
	fileSystem   *storagetest.FileSystem
	log          *Log
	bootID       uint64
	isSpaceShort func() bool
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, fileSystem: storagetest.NewFileSystem()}
	require.NoError(t, h.openLog())
	return h
}

func (h *harness) openLog() (err error) {
	h.log, err = Open("/data/wal", "/run", Options{SegmentBytes: testSegmentBytes, FileSystem: h.fileSystem, bootID: h.bootID, IsSpaceShort: h.isSpaceShort})
	return err
}

func (h *harness) GetLog() storage.Log { return h.log }

func (h *harness) Restart(isIntact bool) {
	require.NoError(h.t, h.log.Close())
	if !isIntact {
		if err := h.fileSystem.Remove("/run/" + counterFileName); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(h.t, err)
		}
	}
	require.NoError(h.t, h.openLog())
}

// CrashDuringAppend kills the process if isIntact, and otherwise cuts the power. It then interrupts the restart too.
func (h *harness) CrashDuringAppend(random *rand.Rand, updates []storage.LogUpdate, isIntact bool) bool {
	isAcknowledged := h.interruptOperation(random, isIntact, func() { require.NoError(h.t, h.log.Append(updates)) })
	h.interruptOperation(random, isIntact, func() { h.Restart(isIntact) })
	h.Restart(isIntact)
	return isAcknowledged
}

// interruptOperation continues with the file system as it was at a random point during or after runOperation.
func (h *harness) interruptOperation(random *rand.Rand, isIntact bool, runOperation func()) (isComplete bool) {
	var clones []*storagetest.FileSystem
	addClone := func(string, string) error {
		if isIntact {
			clones = append(clones, h.fileSystem.Clone())
		} else {
			clones = append(clones, h.fileSystem.Crash(random))
		}
		return nil
	}
	h.fileSystem.BeforeChange = addClone
	runOperation()
	h.fileSystem.BeforeChange = nil
	require.NoError(h.t, addClone("", ""))
	index := random.IntN(len(clones))
	h.fileSystem = clones[index]
	return index == len(clones)-1
}

func TestLogConformance(t *testing.T) {
	storagetest.RunLogSuite(t, func(t *testing.T) storagetest.LogHarness { return newHarness(t) })
}

func TestLogConformanceWithIntermittentShortage(t *testing.T) {
	storagetest.RunLogSuite(t, func(t *testing.T) storagetest.LogHarness {
		appendCount := 0
		h := &harness{t: t, fileSystem: storagetest.NewFileSystem(), isSpaceShort: func() bool { appendCount++; return appendCount%40 < 20 }}
		require.NoError(t, h.openLog())
		return h
	})
}
