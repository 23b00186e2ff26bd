package client_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// The tests and examples share a cluster with TLS. The sites are those of topologyPath, with two copies each.
var (
	executable, topologyPath, configPath string
	sharedCluster                        *devcluster.Cluster
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	directory, err := os.MkdirTemp("", "leasekv-client-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	executable, topologyPath = filepath.Join(directory, "leasekv"), filepath.Join("testdata", "topology.json")
	if output, err := exec.Command("go", "build", "-o", executable, "github.com/leasekv/leasekv/cmd/leasekv").CombinedOutput(); err != nil {
		return fmt.Errorf("build the binary: %w: %s", err, output)
	}
	if sharedCluster, err = startCluster(filepath.Join(directory, "cluster")); err != nil {
		return err
	}
	configPath = sharedCluster.GetConfigPath()
	m.Run()
	return sharedCluster.Remove()
}

// startCluster runs the binary that the environment variable NODE_BINARY names, or else that of this source tree.
func startCluster(directory string) (*devcluster.Cluster, error) {
	if release := os.Getenv("NODE_BINARY"); release != "" {
		if err := createCluster(release, directory); err != nil {
			return nil, err
		}
	}
	return devcluster.Start(context.Background(), devcluster.Options{
		Executable: cmp.Or(os.Getenv("NODE_BINARY"), executable), Directory: directory, Topology: topologyPath, NodesPerSite: 2, RangeCount: 8, UsesTLS: true,
		Settings: []string{"copies_per_site=2"},
	})
}

// createCluster leaves a stopped cluster in directory, with the file formats of the binary release.
func createCluster(release, directory string) error {
	command := exec.Command(release, "dev", "--data-dir", directory, "--topology", topologyPath,
		"--nodes-per-site=2", "--ranges=8", "--tls", "--base-port=0", "--set=copies_per_site=2")
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			err = command.Process.Signal(os.Interrupt)
		}
	}
	return errors.Join(err, command.Wait())
}

func connectClient(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	if options.ConfigPath == "" && options.Addresses == nil {
		options.ConfigPath = configPath
	}
	connected, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

// createPrefix returns a hash tag that no other test uses.
func createPrefix() string { return "{" + rand.Text() + "}" }

// getValue returns the value of a call that must not fail.
func getValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
