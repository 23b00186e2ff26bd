package sim

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// internalDirectory is the base of mutation.file, relative to this package.
const internalDirectory = "../.."

// The tests that build the mutants need the tag "long". This one detects an outdated mutation without it.
func TestEachMutationMatchesItsSourceOnce(t *testing.T) {
	for _, next := range slices.Concat(append(slices.Collect(maps.Values(unitMutations)), mutations)...) {
		source, err := os.ReadFile(filepath.Join(internalDirectory, next.file))
		if assert.NoError(t, err, "mutation %s", next.name) {
			assert.Equal(t, 1, strings.Count(string(source), next.oldText), "mutation %s: occurrences of %q in %s", next.name, next.oldText, next.file)
		}
	}
}
