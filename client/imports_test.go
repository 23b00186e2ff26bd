package client_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The client shares with the server only the formats of commands, of cluster.toml, of credentials and of changes.
const allowedPackages = `^(client|internal/(base/.*|redis/(protocol|routing|residency|slotmap|glob|hashvalue)|cluster/(topology|config|security)|` +
	`changestream|admin/adminhttp))$`

func TestClientImportsNoPartOfTheServer(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "redis/routing")
	for path := range strings.FieldsSeq(string(output)) {
		if relativePath, isOwn := strings.CutPrefix(path, "github.com/leasekv/leasekv/"); isOwn {
			assert.Regexp(t, allowedPackages, relativePath)
		} else {
			assert.Regexp(t, `^(golang.org/x/|github.com/(pelletier/go-toml|zeebo/xxh3|klauspost/cpuid))`, path)
		}
	}
}
