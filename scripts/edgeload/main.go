// Command edgeload sends open-loop purchase checks or writes over TLS to leasekv or Valkey, and checks every reply.
// scripts/compare-edge.sh runs it.
package main

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sort"
	"time"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/cardrecord"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const valueSize = 2048

type options struct {
	Mode         string        `arg:"" enum:"load,write,check" help:"load stores the cards; write ends at SIGTERM; check occupies one CPU."`
	Addresses    []string      `required:"" help:"Connections use these in turn."`
	Credentials  string        `required:"" help:"Directory that leasekv init has written."`
	IsValkey     bool          `name:"valkey" help:"Omit AUTH."`
	IsProxy      bool          `name:"proxy" help:"Omit TLS."`
	Values       string        `default:"random" enum:"random,cards" help:"cards are JSON records, which leasekv compresses."`
	CardCount    int           `default:"50000"`
	ZipfExponent float64       `default:"0.99" help:"0 selects uniform keys."`
	Rate         float64       `default:"12500" help:"Commands per second."`
	Duration     time.Duration `default:"10s" help:"Length of the checks."`
	ServerID     int           `help:"Process whose CPU time during the checks is printed after the latencies, in microseconds."`
	WarmUp       time.Duration `help:"Time in which the writes' latencies do not count."`
}

// card has the keys of one check. Each value is its key, followed by random bytes or a card record.
type card [3]string

type generator struct {
	options
	cards             []card
	cumulativeWeights []float64
	randomBytes       []byte
}

func main() {
	g := &generator{randomBytes: make([]byte, 16<<20)}
	parser := kong.Parse(&g.options)
	_, _ = rand.Read(g.randomBytes) // It never fails.
	totalWeight := 0.0
	for index := range g.CardCount {
		prefix := fmt.Sprintf("{card:%d}:", index)
		totalWeight += math.Pow(float64(index+1), -g.ZipfExponent)
		g.cards, g.cumulativeWeights = append(g.cards, card{prefix + "freeze", prefix + "limit", prefix + "token"}), append(g.cumulativeWeights, totalWeight)
	}
	parser.FatalIfErrorf(map[string]func() error{"load": g.loadCards, "write": g.sendWrites, "check": g.sendChecks}[g.Mode]())
}

func (g *generator) drawCard() *card {
	return &g.cards[sort.SearchFloat64s(g.cumulativeWeights, mathrand.Float64()*g.cumulativeWeights[len(g.cards)-1])]
}

func drawInterval(rate float64) time.Duration {
	return time.Duration(mathrand.ExpFloat64() / rate * float64(time.Second))
}

func (g *generator) appendSet(buffer []byte, key string) []byte {
	buffer = protocol.AppendBulk(protocol.AppendBulk(protocol.AppendHeader(buffer, protocol.KindArray, 3), "SET"), key)
	if g.Values == "cards" {
		var value [2 * valueSize]byte
		return protocol.AppendBulk(buffer, cardrecord.AppendRecord(append(value[:0], key...), cardrecord.Kind(mathrand.IntN(len(card{}))), mathrand.Uint64(), false))
	}
	buffer = append(protocol.AppendHeader(buffer, protocol.KindBulk, valueSize), key...)
	return append(append(buffer, g.randomBytes[mathrand.IntN(len(g.randomBytes)-valueSize):][:valueSize-len(key)]...), "\r\n"...)
}

type connection struct {
	net.Conn
	socket *pollableSocket
	reader protocol.Reader
	reply  protocol.Reply
}

// openConnections returns connections that stay open until the process exits.
func (g *generator) openConnections(count int) ([]*connection, error) {
	access, err := security.LoadClientAccess(g.Credentials, "app")
	if err != nil {
		return nil, err
	}
	login := protocol.AppendCommand(nil, "AUTH", access.UserName, access.Password)
	if g.IsValkey {
		login = protocol.EncodePipeline("PING")
	}
	connections := make([]*connection, count)
	for index := range connections {
		address, config := g.Addresses[index%len(g.Addresses)], access.TLSConfig.Clone()
		transport, err := net.Dial("tcp", address)
		if err != nil {
			return nil, err
		}
		config.ServerName, _, _ = net.SplitHostPort(address) // Dial has parsed it.
		config.DynamicRecordSizingDisabled = true
		c := &connection{socket: &pollableSocket{TCPConn: transport.(*net.TCPConn)}}
		if c.Conn = c.socket; !g.IsProxy {
			c.Conn = tls.Client(c.socket, config)
		}
		c.reader.Source, connections[index] = c.Conn, c
		if err := c.runPipeline(login, 1); err != nil {
			return nil, err
		}
	}
	return connections, nil
}

func (c *connection) runPipeline(payload []byte, commandCount int) error {
	_, err := c.Write(payload)
	for ; err == nil && commandCount > 0; commandCount-- {
		if err = c.reader.ReadReply(&c.reply); err == nil && c.reply.Kind == protocol.KindError {
			err = fmt.Errorf("%s replied %s", c.RemoteAddr(), c.reply.Data)
		}
	}
	return err
}

// printLatencies prints the count, and p50, p99 and p99.9 in milliseconds.
func printLatencies(latencies []time.Duration) error {
	if len(latencies) == 0 {
		return errors.New("no latency was measured")
	}
	slices.Sort(latencies)
	getQuantile := func(share float64) float64 { return 1000 * latencies[int(share*float64(len(latencies)-1))].Seconds() }
	_, err := fmt.Printf("%d %.2f %.2f %.2f", len(latencies), getQuantile(0.5), getQuantile(0.99), getQuantile(0.999))
	return err
}
