package transport

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransportDependsOnNeitherEmulationNorStorage(t *testing.T) {
	t.Parallel()
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.NotRegexp(t, `leasekv/internal/(dev/wan|storage)`, string(dependencies))
}
