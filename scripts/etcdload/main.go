// Command etcdload loads an etcd server with keys, or reads them and checks each value. compare-reads.sh uses it.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

var (
	address         = flag.String("address", "127.0.0.1:2379", "host:port of the server")
	bundlePath      = flag.String("ca", "", "CA certificate; selects TLS")
	isLoad          = flag.Bool("load", false, "write every key once instead of reading")
	keyCount        = flag.Int64("keys", 100_000, "number of keys")
	valueSize       = flag.Int("value-size", 2048, "bytes per value")
	readCount       = flag.Int64("reads", 100_000, "number of linearizable reads of random keys")
	connectionCount = flag.Int("connections", 50, "number of connections")
	pipelineDepth   = flag.Int("pipeline", 1, "requests in flight per connection")
)

func main() {
	flag.Parse()
	if err := runRequests(); err != nil {
		log.Fatal(err)
	}
}

func runRequests() (err error) {
	config := clientv3.Config{Endpoints: []string{*address}}
	if *bundlePath != "" {
		if config.TLS, err = (transport.TLSInfo{TrustedCAFile: *bundlePath}).ClientConfig(); err != nil {
			return err
		}
	}
	request, requestCount := readKey, *readCount
	if *isLoad {
		request, requestCount = writeKey, *keyCount
	}
	value := bytes.Repeat([]byte("v"), *valueSize)
	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(context.Background())
	for range *connectionCount {
		client, err := clientv3.New(config)
		if err != nil {
			return err
		}
		for range *pipelineDepth {
			group.Go(func() (err error) {
				for count := startedCount.Add(1); count <= requestCount && err == nil; count = startedCount.Add(1) {
					err = request(ctx, client, count-1, value)
				}
				return err
			})
		}
	}
	return group.Wait()
}

func formatKey(index int64) string { return fmt.Sprintf("etcdload:%07d", index) }

func writeKey(ctx context.Context, client *clientv3.Client, index int64, value []byte) error {
	_, err := client.Put(ctx, formatKey(index), string(value))
	return err
}

func readKey(ctx context.Context, client *clientv3.Client, _ int64, expected []byte) error {
	key := formatKey(rand.Int64N(*keyCount))
	response, err := client.Get(ctx, key)
	if err == nil && (len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, expected)) {
		return fmt.Errorf("key %s is absent or has a wrong value", key)
	}
	return err
}
