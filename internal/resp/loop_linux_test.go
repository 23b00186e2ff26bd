package resp

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// startLoopSite has one loop, which runs at any load until the test raises MinLoopReadRate.
func startLoopSite(t *testing.T, start func(testing.TB, Options) *testSite) (*testSite, *loopGroup) {
	site := start(t, Options{})
	group := site.servers[0].loops
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.loops, group.options.MinLoopReadRate, group.isLoadHigh = group.loops[:1], 0, true
	return site, group
}

func (g *loopGroup) countConnections() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.loops[0] == nil {
		return 0
	}
	g.loops[0].mutex.Lock()
	defer g.loops[0].mutex.Unlock()
	return len(g.loops[0].connections)
}

// joinLoop reads until the loop has connectionCount connections.
func (c *testClient) joinLoop(group *loopGroup, connectionCount int) {
	c.t.Helper()
	waitUntil(c.t, func() bool {
		if group.countConnections() == connectionCount {
			return true
		}
		c.sendCommands(slices.Repeat([]string{"GET absent"}, 100)...)
		c.expectReplies(slices.Repeat([]string{"nil"}, 100)...)
		return false
	})
}

func TestLoopIsNotBlockedByOneConnection(t *testing.T) {
	for _, start := range siteStarters {
		site, group := startLoopSite(t, start)
		reader, blocked := site.dialServer(t, 0), site.dialServer(t, 0)
		large := strings.Repeat("v", 60<<10)
		reader.runScript("SET large " + large + " => +OK")
		reader.joinLoop(group, 1)
		checkReader := func(commands ...string) {
			t.Helper()
			blocked.joinLoop(group, 2)
			blocked.sendCommands(commands...)
			waitUntil(t, func() bool { return group.countConnections() == 1 })
			reader.runScript("GET absent => nil")
		}

		site.diskMutex.Lock()
		checkReader("GET absent", "GET disk", "STRLEN absent")
		site.diskMutex.Unlock()
		blocked.expectReplies("nil", "nil", ":0")

		site.holdRequests()
		checkReader("GET key", "SET key 1", "GET key")
		site.releaseRequests()
		blocked.expectReplies("nil", "+OK", "1")

		checkReader(slices.Repeat([]string{"GET large"}, 200)...)
		blocked.expectReplies(slices.Repeat([]string{large}, 200)...)

		checkReader("WATCH key", "MULTI", "GET key", "EXEC")
		blocked.expectReplies("+OK", "+OK", "+QUEUED", "[1]")

		blocked.joinLoop(group, 2)
		site.update(func() { site.hasNoLease = true })
		blocked.runScript("GET key => 1")
	}
}

func TestLoopAnswersArbitrarySegmentsInOrder(t *testing.T) {
	for _, start := range siteStarters {
		site, group := startLoopSite(t, start)
		client, random, counter := site.dialServer(t, 0), rand.New(rand.NewPCG(1, 2)), 0
		client.runScript("SET counter 0 => +OK")
		for range 50 {
			client.joinLoop(group, 1)
			var text string
			var expectations []string
			for range 1 + random.IntN(400) {
				request, expected := encodeCommand("GET", "counter"), fmt.Sprint(counter)
				switch random.IntN(300) {
				case 0:
					counter++
					request, expected = encodeCommand("INCR", "counter"), fmt.Sprint(":", counter)
				case 1:
					request = "GET \"\\x63ounter\"\r\n"
				case 2:
					request, expected = encodeCommand("GET", "disk"), "nil"
				}
				text, expectations = text+request, append(expectations, expected)
			}
			for len(text) > 0 {
				size := min(len(text), 1+random.IntN(1<<random.IntN(14)))
				client.sendText(text[:size])
				text = text[size:]
			}
			client.expectReplies(expectations...)
		}
	}
}

func TestLoopReturnsConnections(t *testing.T) {
	for _, start := range siteStarters {
		site, group := startLoopSite(t, start)
		client := site.dialServer(t, 0)
		client.joinLoop(group, 1)
		client.sendCommands("GET absent")
		requireNoError(t, client.socket.CloseWrite())
		client.expectReplies("nil")
		client.expectEOF()

		client = site.dialServer(t, 0)
		client.joinLoop(group, 1)
		setRate := func(rate int) {
			group.mutex.Lock()
			defer group.mutex.Unlock()
			group.options.MinLoopReadRate = rate
		}
		setRate(1e9)
		waitUntil(t, func() bool { return group.countConnections() == 0 })
		client.runScript("GET absent => nil")

		setRate(0)
		client.joinLoop(group, 1)
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		requireNoError(t, site.servers[0].Shutdown(ctx))
		cancel()
		client.expectEOF()
	}
}
