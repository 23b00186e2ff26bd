package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/client"
)

// requestKind is a row of the matrix.
type requestKind struct {
	name string
	// startRate is well below the capacity, in requests a second.
	startRate, manyKeyCount int
	// buildCommands returns one request for a hash tag. Several commands are a transaction.
	buildCommands func(tag string) [][]string
	// isRead selects the tags that loadCards has stored.
	isRead bool
}

const (
	purchaseScript = `if redis.call('EXISTS', KEYS[1]) == 1 then return 0 end return redis.call('INCRBY', KEYS[2], ARGV[1])`
	checkScript    = `local length = 0 for _ = 1, 20 do length = length + #redis.call('GET', KEYS[1]) end return length`
	largeValueSize = 256 << 10
)

func listRequestKinds() []requestKind {
	// parse replaces @ with the tag, and an argument of $ with a value of size bytes.
	parse := func(size int, templates ...string) func(string) [][]string {
		return func(tag string) (commands [][]string) {
			for _, template := range templates {
				arguments := strings.Split(strings.ReplaceAll(template, "@", tag), "|")
				if index := slices.Index(arguments, "$"); index >= 0 {
					arguments[index] = randomText[rand.IntN(len(randomText)-size):][:size]
				}
				commands = append(commands, arguments)
			}
			return commands
		}
	}
	return []requestKind{
		{"reads", 40_000, cardCount, parse(0, "MGET"+strings.Repeat("|@:freeze|@:limit|@:token", 8)), true},
		{"read-scripts", 2000, cardCount, parse(0, "EVAL_RO|"+checkScript+"|1|@:limit"), true},
		{"writes", 3000, 50_000, parse(valueSize, "SET|@:value|$"), false},
		{"conditional-writes", 3000, 50_000, parse(0, "INCREX|@:spent|BYINT|1|UBOUND|1000000000"), false},
		{"transactions", 2000, 50_000, parse(valueSize, "INCR|@:count", "SET|@:value|$"), false},
		{"scripts", 1000, 50_000, parse(0, "EVAL|"+purchaseScript+"|2|@:freeze|@:spent|1"), false},
		{"hashes", 2000, 50_000, parse(valueSize, "HSET|@:hash|status|active|token|$"), false},
		{"expiring-keys", 3000, 50_000, parse(valueSize, "SET|@:value|$|PX|3000"), false},
		{"large-values", 30, 1000, parse(largeValueSize, "SET|@:value|$"), false},
	}
}

// cell is one kind of request, through one path, on one key or on many.
type cell struct {
	name, path string
	kind       requestKind
	keyCount   int
}

func listCells() (cells []cell) {
	for _, path := range []string{"port", "all-ports", "client", "proxy"} {
		for _, kind := range listRequestKinds() {
			prefix := kind.name + "/" + path
			cells = append(cells, cell{prefix + "/many", path, kind, kind.manyKeyCount}, cell{prefix + "/one", path, kind, 1})
		}
	}
	return cells
}

// prepareRequests builds them in advance, so that the generator can outpace a node.
func (c cell) prepareRequests() (drawCommands func() [][]string) {
	tagFormat, requests := "{load:%d}", make([][][]string, max(c.keyCount, 1000))
	if c.kind.isRead {
		tagFormat = "{card:%d}"
	}
	for index := range requests {
		requests[index] = c.kind.buildCommands(fmt.Sprintf(tagFormat, index%c.keyCount))
	}
	return func() [][]string { return requests[rand.IntN(len(requests))] }
}

// newSender sends the requests of drawCommands to addresses in turn, or through the Go client if there is none.
func (r *run) newSender(addresses []string, connectionCount, batchSize int, drawCommands func() [][]string) (sender, error) {
	if len(addresses) == 0 {
		return func(finish func(error)) { go func() { finish(r.runClientCommands(drawCommands())) }() }, nil
	}
	c, err := r.openConnections(addresses, connectionCount)
	if err != nil {
		return nil, err
	}
	c.batchSize = int64(batchSize)
	return func(finish func(error)) {
		commands := drawCommands()
		if len(commands) > 1 {
			commands = slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
		}
		c.sendRequest(request{commands, "", finish})
	}, nil
}

func (r *run) runClientCommands(arguments [][]string) (err error) {
	commands := make([]client.Command, len(arguments))
	for index, words := range arguments {
		commands[index] = client.NewCommand(words[0], words[1:]...)
	}
	if len(commands) > 1 {
		_, err = r.edgeClient.RunTransaction(r.ctx, commands...)
	} else {
		_, err = r.edgeClient.RunCommand(r.ctx, commands[0])
	}
	return err
}

func drawCheck() [][]string { return [][]string{append([]string{"MGET"}, drawCardKeys()...)} }

func drawFreeze() [][]string {
	return [][]string{{"SET", fmt.Sprintf("{unused:%d}:freeze", rand.IntN(unusedKeyCount)), "1"}}
}
