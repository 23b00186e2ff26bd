package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test runs the program of docs/tutorial.md with each command of its console blocks.
func TestTutorialPrintsTheDocumentedOutput(t *testing.T) {
	page, err := os.ReadFile("../../../docs/tutorial.md")
	require.NoError(t, err)
	cluster := startFourSites(t)
	source := regexp.MustCompile("(?s)```go\n(.*?)```").FindStringSubmatch(string(page))[1]
	programPath := filepath.Join(t.TempDir(), "card")
	require.NoError(t, os.WriteFile(programPath+".go", []byte(strings.Replace(source, "127.0.0.1:7000", cluster.Nodes[0].ClientAddress, 1)), 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", programPath, programPath+".go").CombinedOutput()
	require.NoError(t, err, "%s", output)

	siteNames := map[string]string{"london": "a", "sydney": "d"}
	steps := regexp.MustCompile(`(?m)^\$ \./card (\w+) (.*)\n(.*) \(\d+ ms\)$`).FindAllStringSubmatch(string(page), -1)
	require.Len(t, steps, strings.Count(string(page), "\n$ "))
	for _, step := range steps {
		output, err := exec.CommandContext(t.Context(), programPath, strings.Fields(siteNames[step[1]]+" "+step[2])...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, `^`+regexp.QuoteMeta(step[3])+` \(\d+ ms\)\n$`, string(output))
	}
}
