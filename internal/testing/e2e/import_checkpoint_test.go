package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportFailsAfterLossOfItsWrites(t *testing.T) {
	t.Parallel()
	c, path := &recoveryCluster{startFourSites(t), t}, filepath.Join(t.TempDir(), "checkpoint")
	input, voters := strings.Join(buildSampleLines(100_000), ""), []string{"a-0", "b-0", "c-0"}
	c.applyToNodes(c.StopNode, "d-0")
	var position string
	for range 2 { // The second run resumes the first.
		run := startDataCommand(t, c.Cluster, input, "import", "-", "--checkpoint-file", path, "--max-rate", "1000")
		waitUntil(t, func() error {
			content, _ := os.ReadFile(path)
			var current struct{ Position string }
			if json.Unmarshal(content, &current) != nil || current.Position == position {
				return errors.New("the checkpoint has not advanced")
			}
			position = current.Position
			return nil
		})
		require.NoError(t, run.Process.Kill())
		run.requireFailure(t)
	}
	running, errorOutput := buildDataCommand(t, c.Cluster, "import", "-"), new(strings.Builder)
	pipe, err := running.StdinPipe()
	require.NoError(t, err)
	running.Stderr = errorOutput
	require.NoError(t, running.Start())
	_, err = io.WriteString(pipe, formatRecordLine("running", "1", 0)+strings.Join(buildSampleLines(2000), ""))
	require.NoError(t, err)
	client := connectToNode(t, c.Cluster, "a-0")
	waitUntil(t, func() error { return client.Get(t.Context(), "running").Err() })

	c.applyToNodes(c.eraseDisk, voters...)
	c.applyToNodes(c.StartNode, append(voters, "d-0")...)
	waitUntil(t, func() error { return c.buildCommand("recover", "--accept-data-loss").Run() })
	require.NoError(t, c.WaitUntilReady(t.Context(), voters...))
	startDataCommand(t, c.Cluster, input, "import", "-", "--checkpoint-file", path).requireFailure(t, "the cluster may lack records", "history")
	require.NoError(t, pipe.Close())
	require.Error(t, running.Wait())
	require.Contains(t, errorOutput.String(), "forced recovery")
}
