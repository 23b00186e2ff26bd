//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangeReportsItsEffectIfConfigurationIsUnwritable(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a"})
	// The name of its temporary file exceeds NAME_MAX, which unlike a permission also fails for root.
	unwritableName := strings.Repeat("c", 250) + ".toml"
	require.NoError(t, os.Link(filepath.Join(d.directory, "cluster.toml"), filepath.Join(d.directory, unwritableName)))
	d.requireRefusal("the change is not undone; make the directory of that file writable, and run leasekv node resume",
		"site", "add", "b", "--region=b", d.allocateHost(), "--config="+unwritableName)
	d.changeMembership([]string{"b-0"}, "node", "resume")
	d.requireRefusal("writable, and repeat this command", "recover", "--if-lossless", "--config="+unwritableName)
}
