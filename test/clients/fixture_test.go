// Package clients tests stock Redis clients against the leasekv binary, with the settings of docs/clients.md.
package clients

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// endpoint is what a client needs to connect. Only Address is set without TLS.
type endpoint struct {
	Address   string `json:"address"`
	CAFile    string `json:"caFile"`
	Username  string `json:"username"`
	Password  string `json:"password"`
	IsCluster bool   `json:"isCluster"`
	// Prefix makes the keys of a test unique.
	Prefix string `json:"prefix"`

	tlsConfig *tls.Config
	// isDropArmed makes a connection close right after it has sent an INCR, once.
	isDropArmed *atomic.Bool
}

// requireResult takes the results of a call, so that it can be written requireResult(t, expected)(call()).
func requireResult(t *testing.T, expected string) func(any, error) {
	return func(actual any, err error) {
		t.Helper()
		if err != nil || fmt.Sprint(actual) != expected {
			t.Fatalf("result is %v with error %v, expected %s", actual, err, expected)
		}
	}
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

type siteLayout struct {
	nodeCount, copyCount, rangeCount int
	usesTLS                          bool
}

// startCluster starts one site.
func startCluster(t *testing.T, executable string, layout siteLayout) endpoint {
	directory := filepath.Join(t.TempDir(), "cluster")
	process := exec.CommandContext(t.Context(), executable, "dev", "--topology=testdata/one-site.json", "--base-port=0", "--data-dir="+directory,
		fmt.Sprint("--nodes-per-site=", layout.nodeCount), fmt.Sprint("--set=copies_per_site=", layout.copyCount),
		fmt.Sprint("--ranges=", layout.rangeCount), fmt.Sprint("--tls=", layout.usesTLS))
	process.Stderr, process.Cancel = os.Stderr, func() error { return process.Process.Signal(os.Interrupt) }
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			t.Fatal("leasekv dev exited before it was ready")
		}
	}
	var manifest struct {
		Nodes []struct {
			Address string `json:"client_addr"`
		}
		TLS struct {
			CAFile        string            `json:"ca_file"`
			PasswordFiles map[string]string `json:"password_files"`
		}
	}
	require.NoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, "cluster.json")), &manifest))
	target := endpoint{Address: manifest.Nodes[0].Address, CAFile: manifest.TLS.CAFile}
	if layout.usesTLS {
		target.Username, target.Password = "app", string(bytes.TrimSpace(readFile(t, manifest.TLS.PasswordFiles["app"])))
		target.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		target.tlsConfig.RootCAs.AppendCertsFromPEM(readFile(t, target.CAFile))
	}
	return target
}

type droppingConnection struct {
	net.Conn
	isArmed *atomic.Bool
}

func (c droppingConnection) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	if bytes.Contains(bytes.ToUpper(data), []byte("\r\nINCR\r\n")) && c.isArmed.CompareAndSwap(true, false) {
		_ = c.Close()
	}
	return size, err
}

// dialAddress connects as the libraries do, and adds the connection loss that isDropArmed asks for.
func (e endpoint) dialAddress(ctx context.Context, address string, tlsConfig *tls.Config) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if tlsConfig != nil {
		dial = (&tls.Dialer{Config: tlsConfig}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return droppingConnection{connection, e.isDropArmed}, nil
}

func buildExecutable(t *testing.T) string {
	executable := filepath.Join(t.TempDir(), "leasekv")
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", executable, "./cmd/leasekv").CombinedOutput(); err != nil {
		t.Fatalf("build the binary: %v\n%s", err, output)
	}
	return executable
}

// runChecks runs each check with a standalone client and with a cluster client.
func runChecks(t *testing.T, target endpoint, checks map[string]func(*testing.T, endpoint)) {
	for name, check := range checks {
		for _, target.IsCluster = range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/cluster=", target.IsCluster), func(t *testing.T) {
				target.Prefix, target.isDropArmed = t.Name(), new(atomic.Bool)
				check(t, target)
			})
		}
	}
}

func TestClients(t *testing.T) {
	executable := buildExecutable(t)
	checks := map[string]func(*testing.T, endpoint){
		"go-redis": checkGoRedis, "valkey-go": checkValkeyGo,
		"ioredis": newNodeCheck("ioredis", "commands"), "node-redis": newNodeCheck("node-redis", "commands"),
	}
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			runChecks(t, startCluster(t, executable, siteLayout{nodeCount: 3, copyCount: 2, rangeCount: 16, usesTLS: usesTLS}), checks)
		})
	}
}

// newNodeCheck needs node on the PATH, and npm ci in this directory.
func newNodeCheck(library, checkName string) func(*testing.T, endpoint) {
	return func(t *testing.T, target endpoint) {
		encoded, err := json.Marshal(target)
		require.NoError(t, err)
		if output, err := exec.CommandContext(t.Context(), "node", "check.mjs", library, string(encoded), checkName).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
}
