package wal

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// cp fails if a listed name vanishes, or if a name has another inode at open than at stat.
func TestCopySucceedsDuringStampRenewal(t *testing.T) {
	root, destination := t.TempDir(), t.TempDir()
	log := reopenLog(t, root, true)
	copyDirectory := func() ([]byte, error) { return exec.Command("cp", "-a", root, destination).CombinedOutput() }
	output, err := copyDirectory()
	require.NoError(t, err, "%s", output)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ctx.Err() == nil {
			log.replaceStampFiles()
		}
	})
	for err == nil && ctx.Err() == nil {
		output, err = copyDirectory()
	}
	cancel()
	renewal.Wait()
	assert.NoError(knownissue.ExpectIntermittentFailure(t, "copy-of-running-voter-fails"), err, "%s", output)
}
