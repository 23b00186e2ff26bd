package clients

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// rerouteTimeout is shorter than any library's default interval between reloads of the slot map.
const rerouteTimeout = 30 * time.Second

var measuresReads = flag.Bool("measure-reads", false, "time only the readers, with a timeout of 2 s, and add a stuttering node")

// roundKeys has keys of every node.
var roundKeys = listScannedKeys()[:20]

// roundRunner writes value to each of roundKeys unless the previous round did, and reads it back.
// It returns the first error, or else the
// numbers of nodes in the slot maps of the reader and of the writer. A wrong value fails the test.
type roundRunner func(value string) string

func newGoRoundRunner(t *testing.T, write func(key, value string) error, read func(key string) (string, error), countNodes func() (int, int)) roundRunner {
	if *measuresReads { // go-redis reloads its map only when a command starts, as one always does in an application.
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				go func() { _, _ = read(roundKeys[0]) }()
			}
		}()
	}
	var storedValue string
	return func(value string) string {
		for _, key := range roundKeys {
			if value != storedValue {
				if err := write(key, value); err != nil {
					return err.Error()
				}
			}
			actual, err := read(key)
			if err != nil {
				return err.Error()
			}
			assert.Equal(t, value, actual)
		}
		storedValue = value
		return fmt.Sprint(countNodes())
	}
}

func startGoRedisRounds(t *testing.T, target endpoint) roundRunner {
	ctx, reader, writer := t.Context(), connectGoRedis(target, true), connectGoRedis(target, false)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	countNodes := func(client redis.UniversalClient) int {
		var nodeCount atomic.Int32
		_ = client.(*redis.ClusterClient).ForEachMaster(ctx, func(context.Context, *redis.Client) error { nodeCount.Add(1); return nil })
		return int(nodeCount.Load())
	}
	return newGoRoundRunner(t, func(key, value string) error {
		return writer.Set(ctx, target.Prefix+key, value, 0).Err()
	}, func(key string) (string, error) {
		return reader.Get(ctx, target.Prefix+key).Result()
	}, func() (int, int) { return countNodes(reader), countNodes(writer) })
}

func startValkeyGoRounds(t *testing.T, target endpoint) roundRunner {
	reader, writer := connectValkeyGo(t, target, true), connectValkeyGo(t, target, true)
	return newGoRoundRunner(t, func(key, value string) error {
		return writer.Do(context.WithoutCancel(t.Context()), writer.B().Set().Key(target.Prefix+key).Value(value).Build()).Error()
	}, func(key string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(target.ReadTimeoutSeconds)*time.Second)
		defer cancel()
		return reader.Do(ctx, reader.B().Get().Key(target.Prefix+key).Build()).ToString()
	}, func() (int, int) { return len(reader.Nodes()), len(writer.Nodes()) })
}

// startLineScript returns a function that sends a value and keys to the script, and returns its next line.
func startLineScript(t *testing.T, library, checkName string, target endpoint) func(value string, keys []string) string {
	process := newScriptCommand(t, library, checkName, target)
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	lines := bufio.NewScanner(output)
	return func(value string, keys []string) string {
		fmt.Fprintln(input, strings.Join(append([]string{value}, keys...), " "))
		defer time.AfterFunc(rerouteTimeout, func() { _ = process.Process.Kill() }).Stop()
		if !lines.Scan() {
			return "the script has exited"
		}
		return lines.Text()
	}
}

func listRoundKeys(prefix string) (keys []string) {
	for _, key := range roundKeys {
		keys = append(keys, prefix+key)
	}
	return keys
}

func startScriptRounds(t *testing.T, target endpoint) roundRunner {
	runRound := startLineScript(t, target.Prefix, "rounds", target)
	return func(value string) string { return runRound(value, listRoundKeys(target.Prefix)) }
}

func TestClusterClientsFollowTheSlotMap(t *testing.T) {
	t.Parallel()
	executable := buildExecutable(t)
	target := startCluster(t, executable, siteLayout{nodeCount: 3, copyCount: 2, rangeCount: 16}).selectClientKind(true)
	if *measuresReads {
		target.ReadTimeoutSeconds = 2
	}
	runners := map[string]roundRunner{}
	for name, start := range map[string]func(*testing.T, endpoint) roundRunner{
		"go-redis": startGoRedisRounds, "valkey-go": startValkeyGoRounds,
		"ioredis": startScriptRounds, "node-redis": startScriptRounds, "redis-py": startScriptRounds,
	} {
		target.Prefix = name
		runners[name] = start(t, target)
	}
	runCommand := func(step string) {
		arguments := append(strings.Fields(step), "--config", filepath.Join(target.directory, "cluster.toml"))
		if arguments[0] == "fault" {
			arguments = append(strings.Fields(step), "--data-dir", target.directory)
		}
		output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runStep := func(expectedNodeCount int, step string) {
		runCommand(step)
		var group sync.WaitGroup
		for name, runRound := range runners {
			group.Go(func() {
				startedAt, expected := time.Now(), fmt.Sprint(expectedNodeCount, expectedNodeCount)
				if *measuresReads {
					expected = fmt.Sprint(expectedNodeCount)
				}
				var result string
				for ; result != expected && time.Since(startedAt) < rerouteTimeout; time.Sleep(20 * time.Millisecond) {
					if *measuresReads {
						result, _, _ = strings.Cut(runRound("constant"), " ")
					} else {
						result = runRound(fmt.Sprint(time.Now().UnixNano()))
					}
				}
				assert.Equal(t, expected, result, "%s after %s", name, step)
				t.Logf("%s: %s: %.1f s", step, name, time.Since(startedAt).Seconds())
			})
		}
		if group.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	runStep(3, "node list")
	runStep(2, "fault kill london-0")
	runStep(3, "fault start london-0")
	runStep(2, "fault pause london-1")
	runStep(3, "fault resume london-1")
	if *measuresReads {
		for range 2 {
			time.Sleep(time.Second)
			runCommand("fault pause london-2")
			time.Sleep(300 * time.Millisecond)
			runCommand("fault resume london-2")
		}
		runStep(2, "node list")
		runStep(3, "node list")
	}
	for index := range 3 {
		runStep(2, fmt.Sprint("fault stop london-", index))
		runStep(3, fmt.Sprint("fault start london-", index))
	}
	runStep(2, "node drain london-0")
}
