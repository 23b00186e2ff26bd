// Command clientbench sends purchase checks to one site of a "leasekv dev" cluster, through the Go client or go-redis, and
// reports their latency and its own CPU time. Run its writes and pauses as separate processes. journal/go-client.md has results.
package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const (
	cardCount     = 20_000
	valueSize     = 2048
	zipfExponent  = 0.99
	proxyPoolSize = 512
)

type options struct {
	Mode      string        `arg:"" enum:"load,client,go-redis,idle,write,write-once,pause" help:"load stores the cards; idle measures the generator alone; pause stops a node for 16% of the time."`
	Directory string        `name:"data-dir" required:"" help:"Directory of the cluster."`
	Node      string        `required:"" help:"Node to pause, and whose site to use."`
	Rate      float64       `default:"5000" help:"Requests per second."`
	Duration  time.Duration `default:"10s"`
	Warmup    time.Duration `help:"Time before --duration whose latencies do not count."`
	Proxy     string        `placeholder:"ADDRESS" help:"Proxy to which go-redis connects, instead of the nodes."`
}

func main() {
	var parsed options
	kong.Parse(&parsed).FatalIfErrorf(runMode(context.Background(), &parsed))
}

// card has the keys of one check. Each value starts with its key.
type card []string

// buildValue fills the rest with random bytes, which the cluster cannot compress.
func buildValue(key string) []byte {
	value := make([]byte, valueSize)
	_, _ = cryptorand.Read(value[copy(value, key):]) // It never fails.
	return value
}

func checkValues[T string | []byte](keys card, getValue func(index int) T) error {
	for index, key := range keys {
		if value := getValue(index); len(value) != valueSize || string(value[:len(key)]) != key {
			return fmt.Errorf("the value of %s is %.40q", key, value)
		}
	}
	return nil
}

func runMode(ctx context.Context, o *options) error {
	manifest, err := devcluster.LoadManifest(o.Directory)
	if err != nil {
		return err
	}
	if o.Mode == "pause" {
		ctx, cancel := context.WithTimeout(ctx, o.Duration)
		defer cancel()
		return manifest.RepeatPauses(ctx, o.Node, 10*time.Millisecond, 52500*time.Microsecond)
	}
	node, err := manifest.FindNode(o.Node)
	if err != nil {
		return err
	}
	cards := make([]card, cardCount)
	for index := range cards {
		for _, field := range []string{"freeze", "limit", "token"} {
			cards[index] = append(cards[index], fmt.Sprintf("{card:%d}:%s", index, field))
		}
	}
	switch o.Mode {
	case "idle":
		return measureRequests(o, cards, func(card) error { return nil })
	case "go-redis":
		access, err := manifest.LoadClientAccess("app")
		if err != nil {
			return err
		}
		redisOptions := &redis.UniversalOptions{
			Addrs: []string{node.ClientAddress}, IsClusterMode: o.Proxy == "", Username: access.UserName, Password: access.Password, TLSConfig: access.TLSConfig,
		}
		if o.Proxy != "" {
			redisOptions.Addrs, redisOptions.TLSConfig, redisOptions.PoolSize = []string{o.Proxy}, nil, proxyPoolSize
		}
		store := redis.NewUniversalClient(redisOptions)
		defer store.Close()
		return measureRequests(o, cards, func(keys card) error {
			values, err := store.MGet(ctx, keys...).Result()
			if err != nil {
				return err
			}
			return checkValues(keys, func(index int) string { text, _ := values[index].(string); return text })
		})
	}
	store, err := client.Connect(ctx, client.Options{ConfigPath: manifest.GetConfigPath(), Site: node.Site, ResendsAllWrites: o.Mode == "write-once"})
	if err != nil {
		return err
	}
	defer store.Close()
	switch o.Mode {
	case "load":
		return loadCards(ctx, store, cards)
	case "client":
		defer func() { fmt.Printf("  %+v\n", store.GetStatistics()) }()
		return measureRequests(o, cards, func(keys card) error {
			values, err := store.GetMany(ctx, keys...)
			if err != nil {
				return err
			}
			return checkValues(keys, func(index int) []byte { return values[index] })
		})
	default:
		return measureRequests(o, cards, func(keys card) error { return store.Set(ctx, keys[1], buildValue(keys[1]), 0) })
	}
}

func loadCards(ctx context.Context, store *client.Client, cards []card) error {
	for batch := range slices.Chunk(cards, 1000) {
		var commands []client.Command
		for _, key := range slices.Concat(batch...) {
			commands = append(commands, client.NewSet(key, buildValue(key), 0))
		}
		if _, err := store.RunPipeline(ctx, commands...); err != nil {
			return err
		}
	}
	return nil
}

// drawZipfIndex inverts the continuous distribution.
func drawZipfIndex(count int) int {
	const power = 1 - zipfExponent
	return min(int(math.Pow(1+rand.Float64()*(math.Pow(float64(count+1), power)-1), 1/power))-1, count-1)
}

// measureRequests sends Poisson arrivals in an open loop, and times each from its scheduled start.
func measureRequests(o *options, cards []card, sendRequest func(card) error) error {
	warmupCount := int(o.Rate * o.Warmup.Seconds())
	latencies := make([]time.Duration, warmupCount+max(int(o.Rate*o.Duration.Seconds()), 1))
	var requests errgroup.Group
	startCPUTime, dueAt := readCPUTime(), time.Now()
	for index := range latencies {
		scheduledAt := dueAt.Add(time.Duration(rand.ExpFloat64() / o.Rate * float64(time.Second)))
		if dueAt = scheduledAt; time.Until(dueAt) > 0 {
			timer.Sleep(time.Until(dueAt))
		}
		requests.Go(func() error {
			err := sendRequest(cards[drawZipfIndex(len(cards))])
			latencies[index] = time.Since(scheduledAt)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	cpuTime := (readCPUTime() - startCPUTime) / time.Duration(len(latencies))
	latencies = latencies[warmupCount:]
	slices.Sort(latencies)
	getQuantile := func(share float64) float64 { return 1000 * latencies[int(share*float64(len(latencies)-1))].Seconds() }
	fmt.Printf("%s: p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f ms; %.1f µs of CPU each\n",
		o.Mode, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1), 1e6*cpuTime.Seconds())
	return nil
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
