//go:build long

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The module comes from the last commit of this repository, and its dependencies from the module cache.
func TestBinaryInstalledByModulePathRunsDemo(t *testing.T) {
	const modulePath = "github.com/leasekv/leasekv"
	environment := os.Environ()
	runProgram := func(name string, arguments ...string) string {
		var errorOutput strings.Builder
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Env, command.Stderr = environment, &errorOutput
		output, err := command.Output()
		require.NoError(t, err, "%v: %s", command, &errorOutput)
		return strings.TrimSpace(string(output))
	}
	runProgram("go", "mod", "download")
	commit, binaryDirectory := runProgram("git", "rev-parse", "HEAD"), t.TempDir()
	// Go finds only the commits of branches and tags, and HEAD may be detached.
	repository := t.TempDir()
	runProgram("git", "clone", "--bare", "--shared", runProgram("git", "rev-parse", "--show-toplevel"), repository)
	runProgram("git", "--git-dir", repository, "update-ref", "refs/heads/installed", commit)

	environment = append(environment,
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+modulePath, "GIT_ALLOW_PROTOCOL=file",
		"GOPRIVATE="+modulePath, "GOPROXY=file://"+runProgram("go", "env", "GOMODCACHE")+"/cache/download", "GOSUMDB=off",
		"GOMODCACHE="+t.TempDir(), "GOFLAGS=-modcacherw", "GOBIN="+binaryDirectory)
	runProgram("go", "install", modulePath+"/cmd/leasekv@"+commit)

	installed := filepath.Join(binaryDirectory, "leasekv")
	require.Regexp(t, `^leasekv v\d`, runProgram(installed, "--version"))
	requireSuccessfulDemo(t, installed)
}
