package restorecheck

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func newStampedChecker(t *testing.T, directory string) *Checker {
	checker := &Checker{Directory: directory, CounterPath: filepath.Join(directory, "counter")}
	require.NoError(t, os.Mkdir(checker.getStampDirectory(), 0o700))
	checker.replaceStampFiles()
	return checker
}

// cp fails if a listed name vanishes, or if a name has another inode at open than at stat.
func TestCopySucceedsDuringStampRenewal(t *testing.T) {
	root, destination := t.TempDir(), t.TempDir()
	checker := newStampedChecker(t, root)
	copyDirectory := func() ([]byte, error) {
		command := exec.Command("cp", "-a", root, destination)
		command.Env = append(os.Environ(), "LC_ALL=C")
		return command.CombinedOutput()
	}
	output, err := copyDirectory()
	require.NoError(t, err, "%s", output)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ctx.Err() == nil {
			checker.replaceStampFiles()
		}
	})
	for err == nil && ctx.Err() == nil {
		output, err = copyDirectory()
	}
	cancel()
	renewal.Wait()
	if err != nil {
		require.Regexp(t, `^(cp: .*/stamp(\.new)?\b.*(No such file or directory|replaced while being copied)\n)+$`, string(output))
	}
	assert.NoError(knownissue.ExpectIntermittentFailure(t, "copy-of-running-voter-fails"), err, "%s", output)
}

// A backup without a stamp file leaves the current one in place when it is restored.
func TestStampFilesAreValidDuringTheirReplacement(t *testing.T) {
	checker := newStampedChecker(t, t.TempDir())
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		for range 100 {
			checker.replaceStampFiles()
		}
	}()
	var invalidCount int
	for !isDone.Load() {
		for _, path := range checker.listStampPaths() {
			if data, err := os.ReadFile(path); err != nil || !hasValidStamp(data) {
				invalidCount++
			}
		}
	}
	require.Zero(t, invalidCount)
}

// Some file systems release preallocated blocks at a close or an unmount, and change no time.
func TestReleasedPreallocationAloneIsNoRestore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
	require.False(t, hasLostPreallocation(path, readFileID(path)^preallocationFlag))
}
