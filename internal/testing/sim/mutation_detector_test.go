//go:build long

package sim

import (
	"encoding/json"
	"flag"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var updatesDetectors = flag.Bool("update-detectors", false, "write the scenario or seed that detects each mutation to "+detectorPath)

const detectorPath = "testdata/mutation_detectors.json"

// detectorCache maps a mutation's name to the "scenario NAME" or "seed NUMBER" that last detected it. That one runs first, so a missing or
// outdated entry costs only time.
type detectorCache struct {
	mutex     sync.Mutex
	detectors map[string]string
}

// loadDetectorCache saves the cache at the end of t if -update-detectors is set.
func loadDetectorCache(t *testing.T) *detectorCache {
	content, err := os.ReadFile(detectorPath)
	require.NoError(t, err)
	var stored map[string]string
	require.NoError(t, json.Unmarshal(content, &stored))
	cache := &detectorCache{detectors: map[string]string{}}
	for _, next := range mutations {
		if detector, isFound := stored[next.name]; isFound {
			cache.detectors[next.name] = detector
		}
	}
	t.Cleanup(func() {
		if *updatesDetectors {
			content, err := json.MarshalIndent(cache.detectors, "", "  ")
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(detectorPath, append(content, '\n'), 0o600))
		}
	})
	return cache
}

// listRuns returns the test arguments of the mutation's cached detector, if it has one.
func (c *detectorCache) listRuns(mutationName string) [][]string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch kind, name, _ := strings.Cut(c.detectors[mutationName], " "); kind {
	case "scenario":
		return [][]string{{"-test.run=^TestScenarios$/^" + name + "$"}}
	case "seed":
		return [][]string{{"-test.run=^TestSeeds$", "-first-seed=" + name, "-seed-count=1"}}
	default:
		return nil
	}
}

func (c *detectorCache) setDetector(mutationName, detector string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectors[mutationName] = detector
}
