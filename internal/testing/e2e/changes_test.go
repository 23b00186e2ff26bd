package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// changesProcess is a running leasekv changes.
type changesProcess struct {
	*testing.T
	command *exec.Cmd
	lines   *bufio.Scanner
}

func buildDataCommand(t *testing.T, cluster *devcluster.Cluster, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, executable, append(arguments, "--config", cluster.GetConfigPath())...)
}

func startChanges(t *testing.T, cluster *devcluster.Cluster, arguments ...string) *changesProcess {
	command := buildDataCommand(t, cluster, append([]string{"changes"}, arguments...)...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	reports, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	firstReport, _ := bufio.NewReader(reports).ReadString('\n')
	require.Contains(t, firstReport, "msg=ready")
	return &changesProcess{t, command, bufio.NewScanner(output)}
}

// requireChange compares the next line, without its time and position.
func (p *changesProcess) requireChange(expected string) {
	p.Helper()
	require.True(p, p.lines.Scan(), "the output has ended")
	var fields map[string]any
	require.NoError(p, json.Unmarshal(p.lines.Bytes(), &fields))
	changedAt, err := time.Parse(time.RFC3339, fields["time"].(string))
	require.NoError(p, err)
	require.WithinRange(p, changedAt, time.Now().Add(-5*time.Minute), time.Now())
	for _, name := range []string{"time", "range", "index", "expires_at"} {
		delete(fields, name)
	}
	actual, _ := json.Marshal(fields)
	require.JSONEq(p, expected, string(actual))
}

func (p *changesProcess) stopProcess() {
	require.NoError(p, p.command.Process.Signal(os.Interrupt))
	require.False(p, p.lines.Scan(), "unexpected line %s", p.lines)
	require.NoError(p, p.command.Wait())
}

func requireDataCommandError(t *testing.T, cluster *devcluster.Cluster, expected string, arguments ...string) {
	t.Helper()
	output, err := buildDataCommand(t, cluster, arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), expected)
}

func TestChangesAndExportCommands(t *testing.T) {
	t.Parallel()
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites":[{"name":"a","region":"a","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	cluster := startCluster(t, devcluster.Options{Topology: topologyPath, RangeCount: 8, UsesTLS: true, Settings: []string{"lease_period=1s", "memory_limit=128MiB"}})
	access, err := cluster.LoadClientAccess(security.ApplicationUserName)
	require.NoError(t, err)
	node, ctx, cursorPath := cluster.Nodes[0], t.Context(), filepath.Join(t.TempDir(), "cursor.json")
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, TLSConfig: access.TLSConfig, Username: access.UserName, Password: access.Password, MaxRetries: -1, ClientName: "no-resends", ReadTimeout: 10 * time.Second})
	defer client.Close()
	restartNode := func(whileStopped func()) {
		require.NoError(t, cluster.KillNode(ctx, node.Name))
		whileStopped()
		require.NoError(t, cluster.StartNode(ctx, node.Name))
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}

	setValue(t, client, "before", "old")
	changes := startChanges(t, cluster, "--cursor-file", cursorPath)
	setValue(t, client, "card:1", "frozen\n\"")
	changes.requireChange(`{"key":"card:1","value":"frozen\n\"","user":"app"}`)
	setValue(t, client, "\xff", "\xfe")
	changes.requireChange(`{"key_base64":"/w==","value_base64":"/g==","user":"app"}`)
	require.NoError(t, client.Del(ctx, "card:1").Err())
	changes.requireChange(`{"key":"card:1","value":null,"user":"app"}`)
	require.NoError(t, client.Set(ctx, "hold", "1", 100*time.Millisecond).Err())
	changes.requireChange(`{"key":"hold","value":"1","user":"app"}`)
	changes.requireChange(`{"key":"hold","value":null,"user":null}`)
	changes.stopProcess()

	// The history outlasts the reader and the process.
	setValue(t, client, "card:2", "frozen")
	setValue(t, client, "card:2", "active")
	restartNode(func() {
		output, err := buildDataCommand(t, cluster, "user", "add", "fraud", "--role=read-only", "--keys=card:*").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	changes = startChanges(t, cluster, "--cursor-file", cursorPath, "--match", "*:2")
	changes.requireChange(`{"key":"card:2","value":"frozen","user":"app"}`)
	changes.requireChange(`{"key":"card:2","value":"active","user":"app"}`)
	limitedArguments := []string{"changes", "--user", "fraud", "--cursor-file", cursorPath + ".fraud"}
	limited := startChanges(t, cluster, limitedArguments[1:]...)
	waitUntil(t, func() error { return client.Echo(t.Context(), "reconnected").Err() })
	require.NoError(t, client.MSet(ctx, "secret:{3}", "1", "card:{3}", "").Err())
	limited.requireChange(`{"key":"card:{3}","value":"","user":"app"}`)
	limited.stopProcess()
	changes.stopProcess()

	exportLines := func(arguments ...string) []string {
		output, err := buildDataCommand(t, cluster, append([]string{"export"}, arguments...)...).Output()
		require.NoError(t, err)
		return slices.Sorted(strings.FieldsSeq(string(output)))
	}
	require.NoError(t, client.PExpireAt(ctx, "before", time.UnixMilli(4102444800001)).Err())
	cards := []string{`{"key":"card:2","value":"active"}`, `{"key":"card:{3}","value":""}`}
	require.ElementsMatch(t, append([]string{
		`{"key":"before","value":"old","expires_at":"2100-01-01T00:00:00.001Z"}`, `{"key":"secret:{3}","value":"1"}`, `{"key_base64":"/w==","value_base64":"/g=="}`,
	}, cards...), exportLines())
	require.Equal(t, cards, exportLines("--user", "fraud"))
	require.Equal(t, cards[:1], exportLines("--match", "*:2"))

	// A change of the patterns between two runs fails one run.
	runDataCommand(t, cluster, "user", "change", "fraud", "--role=read-only", "--keys=token:*")
	requireDataCommandError(t, cluster, `the key patterns of user "fraud" have changed from ["card:*"] to ["token:*"]`, limitedArguments...)
	startChanges(t, cluster, limitedArguments[1:]...).stopProcess()

	requireDataCommandError(t, cluster, `user "admin" has role admin, expected read-only or read-write`, "export", "--user", "admin")
	requireDataCommandError(t, cluster, `site "b" is not in the cluster`, "changes", "--site", "b")
	content, err := os.ReadFile(cursorPath)
	require.NoError(t, err)
	for expected, damaged := range map[string][]byte{
		"--cursor-file": content[:len(content)/2], "an index for every range": []byte("{}"),
		"not in the cluster's history": fmt.Appendf(nil, `{"cluster_id":"1",%s`, content[bytes.Index(content, []byte(`"site"`)):]),
	} {
		require.NoError(t, os.WriteFile(cursorPath+".damaged", damaged, 0o600))
		requireDataCommandError(t, cluster, expected, "changes", "--cursor-file", cursorPath+".damaged")
	}

	setValue(t, client, "card:4", "frozen")
	exportLines() // It waits for the store, so the restart does not apply the write again.
	restartNode(func() { require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "changes"))) })
	requireDataCommandError(t, cluster, "no longer retained", "changes", "--cursor-file", cursorPath)
	// No matching write is missing.
	changes = startChanges(t, cluster, "--cursor-file", cursorPath, "--match", "{card:4}*")
	resumedAt := changestream.Time(time.Now().UnixMilli())
	require.Eventually(t, func() bool {
		var cursor changestream.Cursor
		content, err := os.ReadFile(cursorPath)
		return err == nil && json.Unmarshal(content, &cursor) == nil && cursor.GetCompleteTime() > resumedAt
	}, time.Minute, 20*time.Millisecond)
	setValue(t, client, "{card:4}:limit", "5")
	changes.requireChange(`{"key":"{card:4}:limit","value":"5","user":"app"}`)

	// Nothing reads the output while these writes exceed the sockets' buffers and the history in memory.
	const writeCount = 800
	padding := strings.Repeat("x", 40_000)
	for index := range writeCount {
		require.NoError(t, client.Set(ctx, fmt.Sprint("{card:4}:", index), padding, 0).Err())
	}
	for index := range writeCount {
		require.True(t, changes.lines.Scan())
		require.True(t, strings.HasPrefix(changes.lines.Text(), fmt.Sprintf(`{"key":"{card:4}:%d","value":"%s"`, index, padding)), "line %d", index)
	}
	changes.stopProcess()
}
