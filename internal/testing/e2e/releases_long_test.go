//go:build long

package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	previousRelease = "ef148fdb"
	// version8Release is the earliest from which an upgrade can be rolling.
	version8Release  = "b1d367f"
	statedClockFlags = "--clock stated --set clock.bound=1ms"
	sampleKeyCount   = 200
	sampleExpiresAt  = 4102444800000
)

// buildRelease returns the path of the binary of a commit. It needs the repository's history.
func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"git", "-C", "../../..", "archive", "--output", filepath.Join(directory, "source.tar"), commit},
		{"tar", "-C", directory, "-xf", filepath.Join(directory, "source.tar")},
		{"go", "build", "-C", directory, "-trimpath", "-o", "leasekv", "./cmd/leasekv"},
	} {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%q: %s", arguments, output)
	}
	return filepath.Join(directory, "leasekv")
}

func (d runningDeployment) connectApplication(t *testing.T, nodeName string) *redis.Client {
	t.Helper()
	return d.connectWithAccess(t, nodeName, d.loadAccess(t, security.ApplicationUserName))
}

func (d runningDeployment) stopNode(t *testing.T, name string) {
	t.Helper()
	d.signalNodes(t, syscall.SIGTERM, name)
	require.NoError(t, d.processes[name].Wait())
}

// upgradeNode restarts a node with this build, and waits until every node is ready.
func (d runningDeployment) upgradeNode(t *testing.T, name string) {
	t.Helper()
	d.stopNode(t, name)
	d.executable = executable
	d.restartNodes(t, name)
	d.waitUntilReady(t)
}

func (d runningDeployment) waitUntilReady(t *testing.T) {
	t.Helper()
	waitUntil(t, func() error {
		output, _ := d.newCommand(t, "status").CombinedOutput() // It fails while a node is not ready.
		return checkErrorText(fmt.Errorf("%s", output), fmt.Sprintf("%d of %[1]d nodes are ready", len(d.cluster.Nodes)))
	})
}

// getSample returns the state that writeSamples leaves, in the terms of GET and PEXPIRETIME.
func getSample(index int) (key, value string, expiresAt int64) {
	key, value = fmt.Sprint("sample:", index), strings.Repeat(fmt.Sprint(index, "\x00\xff"), 1+index*index%997)
	return key, []string{value, value, ""}[index%3], []int64{-1, sampleExpiresAt, -2}[index%3]
}

func writeSamples(t *testing.T, client *redis.Client) {
	t.Helper()
	for index := range sampleKeyCount {
		key, value, expiresAt := getSample(index)
		setValue(t, client, key, "overwritten")
		arguments := map[int64][]any{-1: {"SET", key, value}, sampleExpiresAt: {"SET", key, value, "PXAT", expiresAt}, -2: {"DEL", key}}[expiresAt]
		waitUntil(t, func() error { return client.Do(t.Context(), arguments...).Err() })
	}
}

func (d runningDeployment) requireSamples(t *testing.T) {
	t.Helper()
	for _, node := range d.cluster.Nodes {
		client := d.connectApplication(t, node.Name)
		for index := range sampleKeyCount {
			key, value, expectedExpiresAt := getSample(index)
			var expiresAt int64
			waitUntil(t, func() (err error) { expiresAt, err = client.Do(t.Context(), "PEXPIRETIME", key).Int64(); return err })
			require.Equal(t, expectedExpiresAt, expiresAt, "PEXPIRETIME %s at %s", key, node.Name)
			if value != "" {
				requireValue(t, client, key, value)
			}
		}
	}
}

func TestDataOfEveryReleaseOpensAfterAFullStop(t *testing.T) {
	for _, release := range []string{"35cd99b", "5fa2a26", "15a9483", version8Release, previousRelease} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			d := newSecureDeploymentOf(t, buildRelease(t, release), statedClockFlags).startCluster(t)
			writeSamples(t, d.connectApplication(t, "london-0"))
			d.upgradeWithFullStop(t, cmp.Or(map[string]int{previousRelease: 9}[release], 8))
		})
	}
}

func (d runningDeployment) upgradeWithFullStop(t *testing.T, expectedVersion int) {
	d.stopNode(t, "london-0")
	d.signalNodes(t, syscall.SIGKILL, "sydney-0", "tokyo-0")
	d.executable = executable
	d.restartNodes(t, "london-0", "sydney-0", "tokyo-0")
	d.waitUntilReady(t)
	d.requireSamples(t)
	require.Equal(t, fmt.Sprintln(expectedVersion), d.runTool(t, "config get cluster_version"))
	d.runTool(t, "user remove edge-reader")
	d.runTool(t, "backup create --to backup")
	d.runTool(t, "upgrade finish")
	require.Equal(t, "10\n", d.runTool(t, "config get cluster_version"))
	setValue(t, d.connectApplication(t, "tokyo-0"), "new", "value")
	d.requireSamples(t)
}

func TestRollingUpgradeNeedsThePreviousOneFinished(t *testing.T) {
	for release, clusterVersion := range map[string]int{"5fa2a26": 6, "15a9483": 7} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			previousExecutable, names := buildRelease(t, version8Release), []string{"london-0", "sydney-0", "tokyo-0"}
			d := newSecureDeploymentOf(t, buildRelease(t, release), statedClockFlags).startCluster(t)
			writeSamples(t, d.connectApplication(t, "london-0"))
			for _, expectedRefusal := range []string{"no common wire version", fmt.Sprint("peer's cluster version is ", clusterVersion)} {
				d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
				d.executable = executable
				d.restartNodes(t, "tokyo-0")
				d.waitForLog(t, "tokyo-0", expectedRefusal)
				d.waitForLog(t, "tokyo-0", "starts from release b1d367f after leasekv upgrade finish")

				d.signalNodes(t, syscall.SIGKILL, names...)
				d.executable = previousExecutable
				d.restartNodes(t, names...)
				d.waitUntilReady(t)
			}
			d.upgradeWithFullStop(t, 8)
		})
	}
}

// upgradeLoad reads and increments counters at every node, and creates a key for each acknowledged increment.
type upgradeLoad struct {
	recorder    history.Recorder
	startedAt   time.Time
	createdKeys sync.Map
	writeCount  atomic.Int64
}

const upgradeCounterCount = 8

func (l *upgradeLoad) runOperation(ctx context.Context, client *redis.Client, counter int, kind history.Kind) history.Operation {
	operation := history.Operation{Key: uint64(counter), Kind: kind, Start: time.Since(l.startedAt)}
	value, err := client.Do(ctx, map[history.Kind]string{history.ReadCounter: "GET", history.Increment: "INCR"}[kind], fmt.Sprint("counter:", counter)).Uint64()
	operation.Value, operation.End = value, time.Since(l.startedAt)
	switch {
	case redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "CLUSTERDOWN") || redis.HasErrorPrefix(err, "LOADING") || errors.Is(err, syscall.ECONNREFUSED):
		operation.Outcome = history.Refused
	case err != nil && !errors.Is(err, redis.Nil):
		operation.Outcome = history.Indeterminate
	}
	l.recorder.Record(operation)
	return operation
}

func (l *upgradeLoad) runClient(ctx context.Context, client *redis.Client, counter int) {
	for commandContext := context.WithoutCancel(ctx); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		l.runOperation(commandContext, client, counter, history.ReadCounter)
		increment := l.runOperation(commandContext, client, counter, history.Increment)
		if key := fmt.Sprint("receipt:", counter, ":", increment.Value); increment.Outcome == history.Succeeded && client.Set(commandContext, key, key, 0).Err() == nil {
			l.createdKeys.Store(key, nil)
			l.writeCount.Add(1)
		}
	}
}

func (l *upgradeLoad) waitForWrites(t *testing.T) {
	t.Helper()
	expectedCount := l.writeCount.Load() + 200
	require.Eventually(t, func() bool { return l.writeCount.Load() >= expectedCount }, time.Minute, 10*time.Millisecond)
}

// requireContent reads every key at one node, and checks the history with those reads.
func (l *upgradeLoad) requireContent(t *testing.T, client *redis.Client) {
	t.Helper()
	for key := range l.createdKeys.Range {
		requireValue(t, client, key.(string), key.(string))
	}
	for counter := range upgradeCounterCount {
		require.Eventually(t, func() bool {
			return l.runOperation(t.Context(), client, counter, history.ReadCounter).Outcome == history.Succeeded
		}, time.Minute, 10*time.Millisecond)
	}
	require.Empty(t, history.Check(l.recorder.GetOperations(), history.Options{}))
}

// readChanges runs "changes" with a cursor file until its output is complete, and returns that.
func (d runningDeployment) readChanges(t *testing.T, isComplete func(output string) bool) string {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "changes"))
	require.NoError(t, err)
	defer output.Close()
	readOutput := func() string {
		content, _ := os.ReadFile(output.Name()) // An error leaves the output incomplete.
		return string(content)
	}
	command := d.newCommand(t, "changes --match receipt:* --cursor-file cursor")
	command.Stdout, command.Stderr = output, t.Output()
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool { return isComplete(readOutput()) }, time.Minute, 200*time.Millisecond)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	return readOutput()
}

// startIncrements runs testdata/increments with the Go client of the module in sourceDirectory. Its result stops the
// program, and requires that no call has failed.
func (d runningDeployment) startIncrements(t *testing.T, sourceDirectory, site, prefix string) (stopProgram func()) {
	source, err := filepath.Abs("testdata/increments/main.go")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "increments")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-C", sourceDirectory, "-trimpath", "-o", path, source).CombinedOutput()
	require.NoError(t, err, "%s", output)
	var count strings.Builder
	command := exec.CommandContext(t.Context(), path, site, prefix)
	command.Dir, command.Stdout, command.Stderr = d.operatorDirectory, &count, t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	return func() {
		require.NoError(t, errors.Join(input.Close(), command.Wait()), prefix)
		require.NotEqual(t, "0", count.String(), prefix)
		t.Logf("%s made %s increments", prefix, &count)
	}
}

func TestRollingUpgradeFromThePreviousReleaseUnderLoad(t *testing.T) {
	for _, release := range []string{previousRelease, version8Release} {
		t.Run(release, func(t *testing.T) { checkRollingUpgrade(t, release) })
	}
}

func checkRollingUpgrade(t *testing.T, release string) {
	releasedExecutable := buildRelease(t, release)
	d := newSecureDeploymentOf(t, releasedExecutable, statedClockFlags+" --voters london,sydney,tokyo",
		"london europe 127.0.0.1", "sydney oceania 127.0.0.1", "paris europe 127.0.0.1").startCluster(t)
	writeSamples(t, d.connectApplication(t, "paris-0"))
	removedAccess := d.loadAccess(t, security.ReaderUserName)
	d.runTool(t, "user remove "+security.ReaderUserName)
	d.runTool(t, "user add fraud")

	load := &upgradeLoad{startedAt: time.Now()}
	var clients sync.WaitGroup
	defer clients.Wait()
	running, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for index := range 3 * upgradeCounterCount {
		client := d.connectApplication(t, d.cluster.Nodes[index%len(d.cluster.Nodes)].Name)
		clients.Go(func() { load.runClient(running, client, index%upgradeCounterCount) })
	}
	earlierChanges := d.readChanges(t, func(output string) bool { return output != "" })
	isPrinted := map[any]bool{} // The keys up to now may precede the cursor.
	load.waitForWrites(t)
	for key := range load.createdKeys.Range {
		isPrinted[key] = true
	}
	d.runTool(t, "backup create --to backup")

	programs := []func(){d.startIncrements(t, ".", "paris", "current-client")}
	if release == previousRelease { // The first with a Go client.
		programs = append(programs, d.startIncrements(t, filepath.Dir(releasedExecutable), "sydney", "released-client"))
	}
	for _, node := range d.cluster.Nodes {
		d.upgradeNode(t, node.Name)
		load.waitForWrites(t)
	}
	d.runTool(t, "upgrade finish")
	load.waitForWrites(t)
	for _, stopProgram := range programs {
		stopProgram()
	}
	stopLoad()
	clients.Wait()

	d.requireSamples(t)
	for _, node := range d.cluster.Nodes {
		load.requireContent(t, d.connectWithAccess(t, node.Name, d.loadAccess(t, "fraud")))
		require.ErrorContains(t, d.connectWithAccess(t, node.Name, removedAccess).Ping(t.Context()).Err(), "WRONGPASS")
	}
	d.readChanges(t, func(output string) bool {
		for field := range strings.SplitSeq(earlierChanges+output, `"`) {
			isPrinted[field] = true
		}
		for key := range load.createdKeys.Range {
			if !isPrinted[key] {
				return false
			}
		}
		return true
	})

	restored := newSecureDeploymentOf(t, executable, statedClockFlags).startCluster(t)
	restoreArguments := "restore --overwrite --checkpoint-file checkpoint --from " + filepath.Join(d.operatorDirectory, "backup")
	require.Equal(t, release == version8Release, strings.Contains(restored.runTool(t, restoreArguments), "an earlier release recorded this time"))
	restored.requireSamples(t)
	d.runTool(t, "backup create --to backup")
	require.NotContains(t, restored.runTool(t, restoreArguments), "earlier release")
	load.requireContent(t, restored.connectApplication(t, "tokyo-0"))
	t.Logf("%d increments and as many new keys were acknowledged", load.writeCount.Load())
}
