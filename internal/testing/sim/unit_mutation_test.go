//go:build long

package sim

import (
	"os/exec"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnitMutations(t *testing.T) {
	for testName, list := range unitMutations {
		for _, next := range list {
			t.Run(next.name, func(t *testing.T) {
				t.Parallel()
				mutantPath := buildMutant(t, next, path.Join(internalDirectory, path.Dir(next.file)))
				output, _ := exec.CommandContext(t.Context(), mutantPath, "-test.run=^"+testName+"$").CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: "+testName)
			})
		}
	}
}
