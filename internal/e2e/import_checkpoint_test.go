package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportCheckpointIsRefusedAfterLossOfItsWrites(t *testing.T) {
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
	c.applyToNodes(c.eraseDisk, voters...)
	c.applyToNodes(c.StartNode, append(voters, "d-0")...)
	waitUntil(t, func() error { return c.buildCommand("recover", "--accept-data-loss").Run() })
	require.NoError(t, c.WaitUntilReady(t.Context(), voters...))
	startDataCommand(t, c.Cluster, input, "import", "-", "--checkpoint-file", path).requireFailure(t, "the cluster may lack records", "history")
}
