// Package clients tests stock Redis clients against the leasekv binary, with the settings of docs/clients.md.
package clients

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const clusterClientPortOffset = 500

// endpoint is what a client needs to connect.
type endpoint struct {
	// Addresses has the client ports of the site, or its cluster client ports if IsCluster is set.
	Addresses []string `json:"addresses"`
	CAFile    string   `json:"caFile"`
	Username  string   `json:"username"`
	Password  string   `json:"password"`
	IsCluster bool     `json:"isCluster"`
	// ReadTimeoutSeconds applies to readers.
	ReadTimeoutSeconds int `json:"readTimeoutSeconds"`
	// AllowsDuplicates lets a scan list a key more than once.
	AllowsDuplicates bool `json:"allowsDuplicates"`
	// Prefix makes the keys of a test unique.
	Prefix string `json:"prefix"`

	tlsConfig              *tls.Config
	directory              string
	clusterClientAddresses []string
	// isDropArmed makes a connection lose the reply to an INCR, once.
	isDropArmed *atomic.Bool
}

func (e endpoint) selectClientKind(isCluster bool) endpoint {
	if e.IsCluster, e.isDropArmed = isCluster, new(atomic.Bool); isCluster {
		e.Addresses = e.clusterClientAddresses
	}
	return e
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

// startServer returns the last word of the line with which the command reports that it is ready.
func startServer(t *testing.T, executable string, arguments ...string) string {
	process := exec.CommandContext(t.Context(), executable, arguments...)
	process.Stderr, process.Cancel = os.Stderr, func() error { return process.Process.Signal(os.Interrupt) }
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	lines := bufio.NewScanner(output)
	for !strings.HasPrefix(lines.Text(), "ready") {
		if !lines.Scan() {
			t.Fatalf("leasekv %s exited before it was ready", arguments[0])
		}
	}
	return lines.Text()[strings.LastIndex(lines.Text(), " ")+1:]
}

// startCluster starts the voter site paris, and returns the endpoint of the site london.
func startCluster(t *testing.T, executable string, layout siteLayout) endpoint {
	directory, runtimeDirectory := filepath.Join(t.TempDir(), "cluster"), ""
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(runtimeDirectory)) }) // dev keeps it, as it keeps --data-dir.
	startServer(t, executable, "dev", "--topology=testdata/two-sites.json", "--base-port=0", "--data-dir="+directory,
		fmt.Sprint("--nodes-per-site=", layout.nodeCount), fmt.Sprint("--set=copies_per_site=", layout.copyCount),
		fmt.Sprint("--ranges=", layout.rangeCount), fmt.Sprint("--tls=", layout.usesTLS))
	var manifest struct {
		Nodes []struct {
			Site             string
			Address          string `json:"client_addr"`
			RuntimeDirectory string `json:"runtime_dir"`
		}
		TLS struct {
			CAFile        string            `json:"ca_file"`
			PasswordFiles map[string]string `json:"password_files"`
		}
	}
	require.NoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, "cluster.json")), &manifest))
	require.NotEmpty(t, manifest.Nodes[0].RuntimeDirectory)
	runtimeDirectory = filepath.Dir(manifest.Nodes[0].RuntimeDirectory)
	target := endpoint{CAFile: manifest.TLS.CAFile, directory: directory, ReadTimeoutSeconds: 1}
	for _, node := range manifest.Nodes {
		if node.Site == "london" {
			target.Addresses = append(target.Addresses, node.Address)
			address := netip.MustParseAddrPort(node.Address)
			target.clusterClientAddresses = append(target.clusterClientAddresses, netip.AddrPortFrom(address.Addr(), address.Port()+clusterClientPortOffset).String())
		}
	}
	if layout.usesTLS {
		target.Username, target.Password = "app", string(bytes.TrimSpace(readFile(t, manifest.TLS.PasswordFiles["app"])))
		target.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		target.tlsConfig.RootCAs.AppendCertsFromPEM(readFile(t, target.CAFile))
	}
	return target
}

// droppingConnection closes in place of delivering the reply to an INCR that it sends while isArmed is set.
type droppingConnection struct {
	net.Conn
	isArmed        *atomic.Bool
	losesNextReply atomic.Bool
}

func (c *droppingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(bytes.ToUpper(data), []byte("\r\nINCR\r\n")) && c.isArmed.Swap(false) {
		c.losesNextReply.Store(true)
	}
	return c.Conn.Write(data)
}

// refusedValue is a value whose reply a droppingConnection replaces with a refusal of the same size.
const refusedValue = "replaced by refusal"

// Read delivers the reply to valkey-go's periodic PING, which does not wait for the commit of a later INCR.
func (c *droppingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.losesNextReply.Load() && string(buffer[:size]) != "+PONG\r\n" {
		_ = c.Close()
		return 0, io.EOF
	}
	return copy(buffer, bytes.ReplaceAll(buffer[:size], []byte("$19\r\n"+refusedValue), []byte("-TRYAGAIN_PIPELINED test"))), err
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
	return &droppingConnection{Conn: connection, isArmed: e.isDropArmed}, nil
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
		for _, isCluster := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/cluster=", isCluster), func(t *testing.T) {
				target := target.selectClientKind(isCluster)
				target.Prefix = t.Name()
				check(t, target)
			})
		}
	}
}

func runChecksThroughProxy(t *testing.T, executable string, target endpoint, checks map[string]func(*testing.T, endpoint)) {
	address := startServer(t, executable, "proxy", "--site=london", "--listen=127.0.0.1:0", "--config", filepath.Join(target.directory, "cluster.toml"))
	target.Addresses, target.CAFile, target.tlsConfig = []string{address}, "", nil
	for name, check := range checks {
		target.Prefix = name
		t.Run(name+"/proxy", func(t *testing.T) { check(t, target.selectClientKind(false)) })
	}
}

func TestClients(t *testing.T) {
	t.Parallel()
	executable := buildExecutable(t)
	checks := map[string]func(*testing.T, endpoint){
		"go-redis": checkGoRedis, "valkey-go": checkValkeyGo,
		"ioredis": newScriptCheck("ioredis", "commands"), "node-redis": newScriptCheck("node-redis", "commands"),
		"redis-py": newScriptCheck("redis-py", "commands"),
	}
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			target := startCluster(t, executable, siteLayout{nodeCount: 3, copyCount: 2, rangeCount: 16, usesTLS: usesTLS})
			runChecks(t, target, checks)
			if usesTLS {
				runChecksThroughProxy(t, executable, target, checks)
			}
		})
	}
}

// The burst overloads the node, which refuses some writes and applies their successors.
func TestBurstOfClusterClientKeepsOrderOfWrites(t *testing.T) {
	target := startCluster(t, buildExecutable(t), siteLayout{nodeCount: 1, copyCount: 1, rangeCount: 16}).selectClientKind(true)
	target.ReadTimeoutSeconds = 5
	for _, library := range []string{"redis-py", "ioredis", "node-redis"} {
		target.Prefix = library
		t.Run(library, func(t *testing.T) { newScriptCheck(library, "burst")(t, target) })
	}
}

// newScriptCommand needs node on the PATH, npm ci in this directory, and redis-py in the interpreter $PYTHON or python3.
func newScriptCommand(t *testing.T, library, checkName string, target endpoint) *exec.Cmd {
	encoded, err := json.Marshal(target)
	require.NoError(t, err)
	process := exec.CommandContext(t.Context(), "node", "check.mjs", library, string(encoded), checkName)
	if library == "redis-py" {
		process = exec.CommandContext(t.Context(), cmp.Or(os.Getenv("PYTHON"), "python3"), "check.py", string(encoded), checkName)
	}
	process.Stderr = t.Output()
	return process
}

func newScriptCheck(library, checkName string) func(*testing.T, endpoint) {
	return func(t *testing.T, target endpoint) {
		require.NoError(t, newScriptCommand(t, library, checkName, target).Run())
	}
}
