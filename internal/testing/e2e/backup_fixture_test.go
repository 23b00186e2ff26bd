package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const distantExpiry = 4_102_444_800_123

// dataCommand is a running leasekv command.
type dataCommand struct {
	*exec.Cmd
	output, errorOutput bytes.Buffer
}

func startDataCommand(t *testing.T, cluster *devcluster.Cluster, input string, arguments ...string) *dataCommand {
	t.Helper()
	c := &dataCommand{Cmd: buildDataCommand(t, cluster, arguments...)}
	c.Stdin, c.Stdout, c.Stderr = strings.NewReader(input), &c.output, &c.errorOutput
	require.NoError(t, c.Start())
	return c
}

func (c *dataCommand) requireSuccess(t *testing.T) (output string) {
	t.Helper()
	require.NoError(t, c.Wait(), "%v\n%s", c.Args, &c.errorOutput)
	return c.output.String()
}

func (c *dataCommand) requireFailure(t *testing.T, expectedCauses ...string) (output string) {
	t.Helper()
	require.Error(t, c.Wait(), "%v\n%s", c.Args, &c.output)
	for _, cause := range expectedCauses {
		require.Contains(t, c.errorOutput.String(), cause)
	}
	return c.output.String()
}

func runDataCommand(t *testing.T, cluster *devcluster.Cluster, arguments ...string) (output string) {
	t.Helper()
	return startDataCommand(t, cluster, "", arguments...).requireSuccess(t)
}

func runJSONCommand[T any](t *testing.T, cluster *devcluster.Cluster, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(runDataCommand(t, cluster, append(arguments, "--json")...)), &result))
	return result
}

func importLines(t *testing.T, cluster *devcluster.Cluster, lines ...string) {
	t.Helper()
	startDataCommand(t, cluster, strings.Join(lines, ""), "import", "-", "--overwrite").requireSuccess(t)
}

func requireExport(t *testing.T, cluster *devcluster.Cluster, expectedLines ...string) {
	t.Helper()
	expected, actual := slices.Sorted(slices.Values(expectedLines)), slices.Sorted(strings.Lines(runDataCommand(t, cluster, "export")))
	for index := range min(len(expected), len(actual)) {
		require.True(t, expected[index] == actual[index], "line %d of %d is %.200s, expected %.200s", index, len(actual), actual[index], expected[index])
	}
	require.Equal(t, len(expected), len(actual))
}

func formatRecordLine(key, value string, expiresAt changestream.Time) string {
	return string(jsonlines.AppendRecord(nil, changestream.Record{Key: []byte(key), Value: []byte(value), ExpiresAt: expiresAt, Exists: true}))
}

// buildSampleLines returns keyCount records, which start with the unusual ones.
func buildSampleLines(keyCount int) []string {
	lines := []string{formatRecordLine("\xff\x00", "\xfe\r\n", 0), formatRecordLine("", "", 0), formatRecordLine("large", strings.Repeat("x", 1<<20), distantExpiry)}
	for index := len(lines); index < keyCount; index++ {
		lines = append(lines, formatRecordLine(fmt.Sprintf("{card:%d}:limit", index), fmt.Sprint(index), changestream.Time(index%2*distantExpiry)))
	}
	return lines
}

// startOneSite starts a cluster with another shape than that of startFourSites.
func startOneSite(t *testing.T, usesTLS bool) *devcluster.Cluster {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"sites":[{"name":"a","region":"a","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	return startCluster(t, devcluster.Options{Topology: path, NodesPerSite: 2, RangeCount: 16, UsesTLS: usesTLS})
}

// checkObjectStore tests the contract of objectstore.Store at an empty location.
func checkObjectStore(t *testing.T, location string) {
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	ctx := t.Context()
	_, err = store.GetObject(ctx, "counter")
	require.ErrorIs(t, err, fs.ErrNotExist)
	var group errgroup.Group
	for range 4 {
		group.Go(func() error {
			return store.UpdateObject(ctx, "counter", func(content []byte) ([]byte, error) { return append(content, '1'), nil })
		})
	}
	require.NoError(t, group.Wait())
	content, err := store.GetObject(ctx, "counter")
	require.NoError(t, err)
	require.Len(t, content, 4)
	require.NoError(t, store.PutObject(ctx, "other", content))
	require.NoError(t, store.DeleteObject(ctx, "counter"))
	require.NoError(t, store.DeleteObject(ctx, "counter"))
	names, err := store.ListObjects(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"other"}, names)
}
