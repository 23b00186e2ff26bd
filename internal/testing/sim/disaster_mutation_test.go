//go:build long

package sim

import (
	"bufio"
	"context"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Random seeds alone must find a wrong answer, since the scenarios cover only the known faults.
func TestDisasterSeedsDetectMutations(t *testing.T) {
	for name, expectedKinds := range map[string][]string{
		"r8-only-acceptors-vote":      {"split-epoch", "stale-read"},
		"r8-highest-position-resumed": {"lost-write", "not-linearizable"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutantPath := buildMutant(t, mutations[slices.IndexFunc(mutations, func(next mutation) bool { return next.name == name })], ".")
			ctx, cancel := context.WithCancel(t.Context())
			command := exec.CommandContext(ctx, mutantPath, "-test.run=^TestSeeds$", "-test.v", "-setting=disasters", "-seed-count=4000")
			defer func() { cancel(); _ = command.Wait() }() // The cancellation makes it fail.
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			for lines := bufio.NewScanner(output); lines.Scan(); {
				if detection := detectionPattern.FindStringSubmatch(lines.Text()); detection != nil && slices.Contains(expectedKinds, detection[2]) {
					t.Logf("%s is detected by %s as %s", name, detection[1], detection[2])
					return
				}
			}
			t.Errorf("no seed detects the mutation as one of %v", expectedKinds)
		})
	}
}
