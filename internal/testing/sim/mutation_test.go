//go:build long

package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var mutationSeedCount = flag.Int("mutation-seed-count", 1000, "number of seeds that may run to detect one mutation")

var detectionPattern = regexp.MustCompile(`(seed \d+|scenario [\w-]+): ([a-z-]+) at `)

// TestMutations builds this package once for each mutation, and logs the scenario or seed that detects it.
func TestMutations(t *testing.T) {
	cache := loadDetectorCache(t)
	for _, next := range mutations {
		t.Run(next.name, func(t *testing.T) {
			t.Parallel()
			mutantPath := buildMutant(t, next, ".")
			for _, arguments := range slices.Concat(cache.listRuns(next.name), [][]string{
				{"-test.run=^TestScenarios$", "-test.failfast"},
				{"-test.run=^TestScenarios$"}, // The first failure may be that of a precondition.
				{"-test.run=^TestSeeds$", "-test.failfast", "-seed-count=" + strconv.Itoa(*mutationSeedCount)},
			}) {
				command := exec.CommandContext(t.Context(), mutantPath, arguments...)
				command.Env = append(os.Environ(), "GOMAXPROCS=1")
				output, _ := command.CombinedOutput() // A detection makes it fail.
				for _, detection := range detectionPattern.FindAllStringSubmatch(string(output), -1) {
					// A script that takes another course proves nothing about the rule.
					if detection[2] != "precondition" {
						t.Logf("%s is detected by %s as %s", next.name, detection[1], detection[2])
						cache.setDetector(next.name, detection[1])
						return
					}
				}
			}
			t.Errorf("no scenario and none of %d seeds detects the mutation", *mutationSeedCount)
		})
	}
}

// buildMutant returns the path of the test binary. An overlay applies the mutation, so no source file changes.
func buildMutant(t *testing.T, applied mutation, packagePath string) string {
	sourcePath, err := filepath.Abs(filepath.Join(internalDirectory, applied.file))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	if count := strings.Count(string(source), applied.oldText); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once: update the mutation", applied.file, applied.oldText, count)
	}
	directory := t.TempDir()
	mutantPath, overlayPath, binaryPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "sim.test")
	require.NoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(string(source), applied.oldText, applied.newText, 1)), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: mutantPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s", "-overlay", overlayPath, "-o", binaryPath, packagePath)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the mutant: %v\n%s", err, output)
	}
	return binaryPath
}
