//go:build long

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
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

func TestUserCommandReportsItsEffectIfFilesAreUnwritable(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t).startCluster(t)
	// A directory with an entry can be neither replaced nor removed, even by root.
	require.NoError(t, os.MkdirAll(filepath.Join(security.GetPasswordPath(d.operatorDirectory, "fraud"), "entry"), 0o700))
	for _, action := range []string{"add", "remove"} {
		command := exec.CommandContext(t.Context(), executable, "user", action, "fraud")
		command.Dir = d.operatorDirectory
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, "(?s)user "+action+" fraud.*: in force at 3 of 3 nodes.*the change is not undone", string(output))
		require.NotContains(t, string(output), "The password is in")
		require.Equal(t, action == "add", strings.Contains(d.runTool(t, "user list"), "fraud"))
	}
}
