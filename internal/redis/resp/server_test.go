package resp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestScripts(t *testing.T) {
	scripts := map[string]string{
		"connection": `
			PING => +PONG
			ping text => text
			PING a b => -ERR wrong number of arguments for 'ping' command
			NOSUCH a => -ERR unknown command 'NOSUCH', with args beginning with: 'a'...
			SELECT 0 => +OK
			SELECT 1 => -ERR DB index is out of range...
			HELLO 4 => -NOPROTO...
			HELLO 3 AUTH user password => -ERR AUTH...
			HELLO 3 SETNAME till => [server leasekv version 8.8.0 proto :3 id :1 mode cluster role master modules []]
			CLIENT GETNAME => till
			CLIENT SETINFO LIB-NAME library => +OK
			CLIENT SETNAME => -ERR wrong number of arguments for 'client|setname' command
			CLIENT MAINT_NOTIFICATIONS ON => -ERR unknown subcommand...
			RESET => +RESET
			CLIENT GETNAME => nil
			CONFIG GET append* => [appendonly yes]
			COMMAND INFO mset nosuch => [[mset :-3 [+write] :1 :-1 :2 [+@write] [] [] []] nil]
			INFO persistence => # Persistence...
			CLUSTER KEYSLOT foo => :12182
			CLUSTER INFO => cluster_state:ok...
			READONLY => +OK`,
		"several slots": `
			MSET a 1 b 2 => -CROSSSLOT...
			MSET a 1 {a}2 2 => +OK
			SET b 3 => +OK
			MGET b a c {a}2 a => [3 1 nil 2 1]
			EXISTS a b c a => :3
			DBSIZE => :...
			DEL a b c a => :2
			MGET a b {a}2 => [nil nil 2]`,
		"combined reads and writes": `
			MSETNX a 1 {a}2 2 => :1
			MSETNX a 3 {a}3 3 => :0
			GETSET a 4 => 1
			GETEX a EX 10 => 4
			GETEX a => 4
			TTL a => :10
			GETEX a PERSIST => 4
			TTL a => :-1
			GETEX a EX => -ERR syntax error
			GETEX a PXAT 1 => 4
			MGET a {a}2 {a}3 => [nil 2 nil]`,
		"transaction": `
			EXEC => -ERR EXEC without MULTI
			MULTI => +OK
			MULTI => -ERR MULTI calls can not be nested
			EXEC => -EXECABORT...
			MULTI => +OK
			SET a x => +QUEUED
			INCR a => +QUEUED
			SET a y EX 0 => +QUEUED
			PING => +QUEUED
			GET a => +QUEUED
			EXEC => [+OK -ERR value is not an integer or out of range -ERR invalid expire time in 'set' command +PONG x]
			MULTI => +OK
			SET a z => +QUEUED
			GET => -ERR wrong number...
			EXEC => -EXECABORT...
			MULTI => +OK
			SET a z => +QUEUED
			SET b z => +QUEUED
			EXEC => -CROSSSLOT...
			MULTI => +OK
			SET a z => +QUEUED
			DISCARD => +OK
			MULTI => +OK
			EXEC => []
			GET a => x`,
		"watch": `
			SET a 1 => +OK
			WATCH a {a}absent => +OK
			MULTI => +OK
			INCR a => +QUEUED
			EXEC => [:2]
			WATCH a => +OK
			SET a 2 => +OK
			WATCH a => +OK
			MULTI => +OK
			INCR a => +QUEUED
			EXEC => nil
			WATCH a b => -CROSSSLOT...
			MULTI => +OK
			INCR a => +QUEUED
			EXEC => nil
			WATCH a => +OK
			INCR a => :3
			UNWATCH => +OK
			MULTI => +OK
			INCR a => +QUEUED
			EXEC => [:4]`,
		"caching": `
			CLIENT TRACKING ON OPTIN => +OK
			CLIENT TRACKING ON => -ERR client-side caching...
			CLIENT CACHING YES => -ERR client-side caching...
			GET a => -ERR client-side caching...
			GET a => nil
			CLIENT CACHING YES => -ERR client-side caching...
			MULTI => +OK
			GET a => +QUEUED
			EXEC => -EXECABORT...`,
	}
	for name, script := range scripts {
		for serverIndex := range 2 {
			t.Run(fmt.Sprint(name, serverIndex), func(t *testing.T) {
				site := siteStarters[serverIndex](t, Options{})
				site.update(func() { site.hasNoLease = serverIndex == 1 })
				site.dialServer(t, serverIndex).runScript(script)
			})
		}
	}
}

func TestEveryCommandIsExecutable(t *testing.T) {
	for _, spec := range command.GetSpecs() {
		needsHandler := spec.FirstKey == 0 || spec.Flags&command.FlagTransaction != 0 || spec.Name == "eval" || spec.Name == "eval_ro" // These may have no keys.
		if hasHandler := handlers[spec.Name] != nil; hasHandler != needsHandler {
			t.Errorf("command %s: hasHandler is %t, expected %t", spec.Name, hasHandler, needsHandler)
		}
	}
}

func TestLocalReadDoesNotAllocate(t *testing.T) {
	site := startSite(t, Options{Users: createUsers(t)})
	client := site.dialServer(t, 0)
	client.runScript("AUTH default-password => +OK\nSET a 1 => +OK\nHSET h f 2 => :1")
	request := protocol.EncodePipeline("GET a", "MGET a b", "TTL a", "HGET h f", "HMGET h f g")
	const expected = "$1\r\n1\r\n*2\r\n$1\r\n1\r\n$-1\r\n:-1\r\n$1\r\n2\r\n*2\r\n$1\r\n2\r\n$-1\r\n"
	reply := make([]byte, len(expected))
	const runCount = 500
	// AllocsPerRun counts the whole process, so this covers the server from the socket to the socket.
	allocationCount := testing.AllocsPerRun(runCount, func() {
		_, writeError := client.socket.Write(request)
		_, readError := io.ReadFull(client.socket, reply)
		if writeError != nil || readError != nil || string(reply) != expected {
			t.Fatalf("read %q with errors %v and %v", reply, writeError, readError)
		}
	})
	if allocationCount != 0 {
		t.Errorf("a batch of local reads makes %v allocations", allocationCount)
	}
	if count := site.servers[0].GetLocalReadCount(); count != 5*(runCount+1) {
		t.Errorf("local read count is %d, expected %d", count, 5*(runCount+1))
	}
}

func TestInputErrors(t *testing.T) {
	site := startSite(t, Options{})
	client := site.dialServer(t, 0)
	largestValue := strings.Repeat("v", command.MaxValueSize)
	client.sendText(encodeCommand("SET", "a", largestValue) + encodeCommand("SET", "a", largestValue+"v") +
		encodeCommand("GET", strings.Repeat("k", command.MaxKeySize+1)) + "\r\nSTRLEN 'a'\nMGET" + strings.Repeat(" a", 17) + "\n")
	client.expectReplies("+OK", "-ERR value size 1048577 exceeds the limit of 1048576",
		"-ERR key size 4097 exceeds the limit of 4096", ":1048576", "-ERR reply size 17825792 exceeds the limit of 16777216")

	for input, expected := range map[string]string{
		"*x\r\n":              "-ERR Protocol error: invalid multibulk length",
		"*65537\r\n":          "-ERR Protocol error: invalid multibulk length: argument count 65537 exceeds...",
		"*1\r\n$99999999\r\n": "-ERR Protocol error: invalid bulk length: request size...",
		"*1\r\n:1\r\n":        "-ERR Protocol error: expected '$', got ':'",
		"*1\r\n$1\r\nabc":     "-ERR Protocol error: expected CRLF...",
		"GET \"a\r\n":         "-ERR Protocol error: unbalanced quotes in request",
		"POST / HTTP/1.1\r\n": "-ERR Protocol error: this port serves...",
		"*-1\r\n\x00\r\n":     "-ERR Protocol error: NUL byte in inline request",
		"QUIT\r\nPING\r\n":    "+OK",
	} {
		client := site.dialServer(t, 0)
		client.sendText("SET b 1\r\n" + input)
		client.expectReplies("+OK", expected)
		client.expectEOF()
	}
}

// The FIN often arrives together with the command, and then causes no readiness event of its own.
func TestHalfCloseEndsConnection(t *testing.T) {
	sites := []*testSite{startSite(t, Options{}), startTLSSite(t, Options{})}
	for index := range 100 {
		client := sites[index%2].dialServer(t, 0)
		client.sendCommands("GET a")
		require.NoError(t, client.socket.CloseWrite())
		client.expectReplies("nil")
		client.expectEOF()
	}
}

func TestConnectionLimit(t *testing.T) {
	for _, start := range siteStarters {
		site := start(t, Options{MaxConnections: 1})
		first := site.dialServer(t, 0)
		first.runScript("PING => +PONG")
		site.dialServer(t, 0).runScript("PING => -ERR max number of clients reached: the limit is 1")
		require.EqualValues(t, 1, site.servers[0].GetStatistics().RejectedConnectionCount)
		require.NoError(t, first.socket.Close())
		waitUntil(t, func() bool { return site.servers[0].GetStatistics().ClientConnections == 0 })
		site.dialServer(t, 0).runScript("PING => +PONG")
	}
}

func TestMemoryLimits(t *testing.T) {
	site := startSite(t, Options{MaxConnectionMemory: 64 << 10, MaxTotalMemory: 512 << 10})
	client := site.dialServer(t, 0)
	value := strings.Repeat("v", 100<<10)
	client.runScript("SET a " + value + " => +OK")
	client.runScript("GET a => " + value)
	client.runScript("MGET a a a a a a => -TRYAGAIN the reply was discarded (total client memory...")
	site.update(func() { site.hasNoLease = true })
	client.runScript("MGET a a => -TRYAGAIN the reply was discarded (ERR connection memory...")
	client.runScript("SET a " + strings.Repeat("v", 600<<10) + " => -TRYAGAIN the command was not executed (total client memory...")
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	site := startSite(t, Options{WriteTimeout: time.Millisecond, MaxConnectionMemory: 1 << 20})
	client := site.dialServer(t, 0)
	client.runScript("PING => +PONG")
	client.sendText(encodeCommand("SET", "a", strings.Repeat("v", 1<<20)) + strings.Repeat("GET a\n", 100))
	waitUntil(t, func() bool { return site.servers[0].GetStatistics().ClientConnections == 0 })
}

func TestShutdownAnswersWritesInFlight(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	for index, server := range site.servers {
		idle, writer := site.dialServer(t, index), site.dialServer(t, index)
		idle.runScript("PING => +PONG")
		writer.sendCommands("SET a 1")
		writes := site.takeRequests(t, 1)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := server.Shutdown(ctx); !errors.Is(err, context.Canceled) {
			t.Fatalf("Shutdown returned %v with a write in flight", err)
		}
		idle.expectEOF()
		site.completeRequests(writes...)
		writer.expectReplies("+OK")
		writer.expectEOF()
	}
}
