package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"leasekv/internal/storage"
	"leasekv/internal/storage/storagetest"
)

const testSegmentBytes = 2048

// harness runs a log on a file system in memory, which can lose unsynced writes.
type harness struct {
	t          *testing.T
	fileSystem *vfs.MemFS
	log        *Log
	// beforeOperation, unless nil, is called before each file system operation, and may fail it.
	beforeOperation errorfs.InjectorFunc
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, fileSystem: vfs.NewCrashableMem()}
	storagetest.RequireNoError(t, h.openLog())
	return h
}

func (h *harness) openLog() (err error) {
	wrapped := errorfs.Wrap(h.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if h.beforeOperation == nil {
			return nil
		}
		return h.beforeOperation(operation)
	}))
	h.log, err = openOnFileSystem(wrapped, "/data/wal", "/run", Options{SegmentBytes: testSegmentBytes})
	return err
}

func (h *harness) GetLog() storage.Log { return h.log }

func (h *harness) Restart(isIntact bool) {
	storagetest.RequireNoError(h.t, h.log.Close())
	if !isIntact {
		storagetest.RequireNoError(h.t, h.fileSystem.RemoveAll("/run"))
	}
	storagetest.RequireNoError(h.t, h.openLog())
}

// CrashDuringAppend kills the process if isIntact, and otherwise cuts the power. It then interrupts the restart too.
func (h *harness) CrashDuringAppend(random *rand.Rand, updates []storage.LogUpdate, isIntact bool) bool {
	isAcknowledged := h.interruptOperation(random, isIntact, func() { storagetest.RequireNoError(h.t, h.log.Append(updates)) })
	h.interruptOperation(random, isIntact, func() { h.Restart(isIntact) })
	h.Restart(isIntact)
	return isAcknowledged
}

// interruptOperation continues with the file system as it was at a random point during or after runOperation.
func (h *harness) interruptOperation(random *rand.Rand, isIntact bool, runOperation func()) (isComplete bool) {
	configuration := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}
	if !isIntact {
		configuration.UnsyncedDataPercent = 50 * random.IntN(2)
	}
	var clones []*vfs.MemFS
	h.beforeOperation = func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clones = append(clones, h.fileSystem.CrashClone(configuration))
		}
		return nil
	}
	runOperation()
	h.beforeOperation = nil
	clones = append(clones, h.fileSystem.CrashClone(configuration))
	index := random.IntN(len(clones))
	h.fileSystem = clones[index]
	return index == len(clones)-1
}

func TestLogConformance(t *testing.T) {
	storagetest.RunLogSuite(t, func(t *testing.T) storagetest.LogHarness { return newHarness(t) })
}
