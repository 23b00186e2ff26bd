package resp

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestThousandsOfWritesAreInFlight(t *testing.T) {
	const writeCount = 5000
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands(append([]string{"GET b"}, slices.Repeat([]string{"INCR a"}, writeCount)...)...)
	client.expectReplies("nil")
	site.completeRequests(site.takeRequests(t, writeCount)...)
	for count := range writeCount {
		client.expectReplies(fmt.Sprint(":", count+1))
	}
}

func TestPipelineDepthAppliesBackpressure(t *testing.T) {
	site := startSite(t, Options{MaxPipelineDepth: 4})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands(slices.Repeat([]string{"SET a 1"}, 12)...)
	for range 3 {
		site.completeRequests(site.takeRequests(t, 4)...)
		client.expectReplies("+OK", "+OK", "+OK", "+OK")
	}
}

func TestCommandsWaitOnlyForTheirKeys(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	site.update(func() { site.hasNoLease = true })
	client.sendCommands("GET a", "SET a 2", "SET {a}2 3", "SET b 4", "GET b", "GET c", "SET d 5")
	first := site.takeRequests(t, 4)
	site.update(func() { site.hasNoLease = false })
	site.completeRequests(first[3], first[2], first[1], first[0])
	client.expectReplies("nil")
	writes := site.takeRequests(t, 2)
	if key := string(writes[0].request.Keys[0]); key != "a" {
		t.Errorf("the write of %q was submitted before an earlier write to its slot", key)
	}
	site.completeRequests(writes...)
	client.expectReplies("+OK", "+OK", "+OK", "4", "nil", "+OK")
}

func TestFailuresAcrossSlots(t *testing.T) {
	success, refusal, unknown := []byte(":1\r\n"), command.EncodeTryAgain("test"), command.EncodeUncertain("test")
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	for _, test := range []struct {
		command  string
		parts    [2][]byte
		expected string
	}{
		{"DEL a b", [2][]byte{refusal, success}, "-UNCERTAIN..."},
		{"DEL a b", [2][]byte{refusal, unknown}, "-UNCERTAIN..."},
		{"DEL a b", [2][]byte{refusal, refusal}, "-TRYAGAIN test"},
		{"UNLINK a b", [2][]byte{success, success}, ":2"},
		{"EXISTS a b", [2][]byte{success, refusal}, "-TRYAGAIN test"},
	} {
		site.update(func() { site.hasNoLease = true })
		client.sendCommands(test.command)
		for index, s := range site.takeRequests(t, 2) {
			s.done(test.parts[index], false)
		}
		client.expectReplies(test.expected)
	}
}

func TestClientMaySendWholePipelineBeforeReading(t *testing.T) {
	const commandCount = 2000
	value := strings.Repeat("v", 10<<10)
	for _, start := range siteStarters {
		client := start(t, Options{}).dialServer(t, 0)
		client.sendText(strings.Repeat(encodeCommand("ECHO", value), commandCount))
		client.expectReplies(slices.Repeat([]string{value}, commandCount)...)
	}
}

// completeRandomRequest executes any held read, or the first held write of any slot.
func (b *fakeBackend) completeRandomRequest(random *rand.Rand) {
	b.hasNoLease = random.IntN(2) == 0
	if len(b.held) == 0 {
		return
	}
	index := random.IntN(len(b.held))
	if selected := b.held[index].request; !selected.IsReadOnly {
		index = slices.IndexFunc(b.held, func(s submission) bool { return !s.request.IsReadOnly && s.request.Slot == selected.Slot })
	}
	b.execute(b.held[index])
	b.held = slices.Delete(b.held, index, index+1)
}

func TestPipelineEqualsSequentialExecution(t *testing.T) {
	keys := []string{"a", "{a}1", "{a}2", "b", "c", "d"}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		counters := map[string]int{}
		formatCounter := func(key string) string {
			if counters[key] == 0 {
				return "nil"
			}
			return fmt.Sprint(counters[key])
		}
		var script strings.Builder
		for range 1000 {
			key, otherKey := keys[random.IntN(len(keys))], keys[random.IntN(len(keys))]
			switch random.IntN(6) {
			case 0, 1:
				fmt.Fprintf(&script, "GET %s => %s\n", key, formatCounter(key))
			case 2:
				fmt.Fprintf(&script, "MGET %s %s => [%s %s]\n", key, otherKey, formatCounter(key), formatCounter(otherKey))
			case 3:
				previousCount := len(counters)
				delete(counters, key)
				delete(counters, otherKey)
				fmt.Fprintf(&script, "DEL %s %s => :%d\n", key, otherKey, previousCount-len(counters))
			default:
				counters[key]++
				fmt.Fprintf(&script, "INCR %s => :%d\n", key, counters[key])
			}
		}
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			site := siteStarters[seed%2](t, Options{MaxPipelineDepth: 4 << (2 * seed)})
			site.holdRequests()
			var group sync.WaitGroup
			t.Cleanup(group.Wait)
			group.Go(func() {
				for t.Context().Err() == nil {
					site.update(func() { site.completeRandomRequest(random) })
					runtime.Gosched() // With one processor, each request would otherwise wait for a preemption.
				}
			})
			site.dialServer(t, 0).runScript(script.String())
		})
	}
}

func TestWaitingReadsShareOneRequest(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	site.update(func() { site.hasNoLease = true })
	client := site.dialServer(t, 0)
	reads := slices.Repeat([]string{"GET a", "MGET a {a}2", "TTL a", "TYPE {a}2"}, 100)
	client.sendCommands(append(reads, "SET b 1")...)
	first := site.takeRequests(t, 2)
	site.completeRequests(first...)
	client.expectReplies("nil")
	site.update(func() { site.records["a"] = storage.Record{Value: []byte("new"), Exists: true} })
	site.completeRequests(site.takeRequests(t, 1)...)
	client.expectReplies(slices.Repeat([]string{"new", "[new nil]", ":-1", "+none"}, 100)[1:]...)
}

// Another client increments the keys, and the backend executes the reads in any order.
func TestPipelinedReadsAreMonotonic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	keys := []string{"a", "{a}1", "{a}2", "b"}
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	version := 0
	incrementKeys := func() {
		version++
		for _, key := range keys {
			site.records[key] = storage.Record{Value: fmt.Append(nil, version), Exists: true}
		}
	}
	site.update(incrementKeys)
	var commands []string
	for range 3000 {
		commands = append(commands, fmt.Sprint("MGET ", keys[random.IntN(len(keys))], " ", keys[random.IntN(len(keys))]))
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for t.Context().Err() == nil {
			site.update(func() { incrementKeys(); site.completeRandomRequest(random) })
		}
	})
	client := site.dialServer(t, 0)
	client.sendCommands(commands...)
	lastVersions := map[string]int{}
	for _, line := range commands {
		var versions [2]int
		_, err := fmt.Sscanf(client.readReply(), "[%d %d]", &versions[0], &versions[1])
		require.NoError(t, err)
		for index, key := range strings.Fields(line)[1:] {
			if versions[index] < lastVersions[key] {
				t.Fatalf("key %s has version %d after version %d", key, versions[index], lastVersions[key])
			}
			lastVersions[key] = versions[index]
		}
	}
}

func TestOverdueCommandsAreAnswered(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: 200 * time.Millisecond})
	site.holdRequests()
	client := site.dialServer(t, 0)
	site.update(func() { site.hasNoLease = true })
	client.runScript("SET a 1 => -UNCERTAIN...\nGET a => -TRYAGAIN...\nGET b => -TRYAGAIN...\nSET b 2 => -TRYAGAIN...")
	site.releaseRequests()
	waitUntil(t, func() bool {
		client.sendCommands("MGET a b")
		return client.readReply() == "[1 nil]"
	})
}

func TestReadOnlyTransactionAndWatchAreLocalUnlessTheyMustWait(t *testing.T) {
	site := startSite(t, Options{})
	client := site.dialServer(t, 0)
	client.runScript("SET a 1 => +OK")
	site.holdRequests()
	client.sendCommands("MULTI", "STRLEN a", "EXEC", "WATCH a", "UNWATCH")
	client.expectReplies("+OK", "+QUEUED", "[:1]", "+OK", "+OK")

	client.sendCommands("SET a 22", "MULTI", "STRLEN a", "EXEC")
	site.completeRequests(site.takeRequests(t, 1)...)
	client.expectReplies("+OK", "+OK", "+QUEUED", "[:2]")

	site.update(func() { site.hasNoLease = true })
	client.sendCommands("MULTI", "STRLEN a", "EXEC", "WATCH a")
	for range 2 {
		site.completeRequests(site.takeRequests(t, 1)...)
	}
	client.expectReplies("+OK", "+QUEUED", "[:2]", "+OK")
}
