// Command writes keeps a number of writes to random keys in flight, at etcd or at a Redis protocol server, and prints
// the successful and the failed writes per second. compare-writes.sh uses it.
package main

import (
	"bufio"
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

var (
	protocol        = flag.String("protocol", "etcd", "etcd or resp")
	addresses       = flag.String("addresses", "127.0.0.1:2379", "comma-separated host:port of the servers")
	keyCount        = flag.Int("keys", 200_000, "number of keys")
	valueSize       = flag.Int("value-size", 2048, "bytes per value")
	connectionCount = flag.Int("connections", 4, "connections per server")
	inFlightCount   = flag.Int("in-flight", 1500, "writes in flight on all connections together")
	warmUp          = flag.Duration("warm-up", 10*time.Second, "time before the measurement")
	duration        = flag.Duration("duration", 10*time.Second, "duration of the measurement")

	successCount, failureCount atomic.Int64
)

func main() {
	flag.Parse()
	startWriters := map[string]func(address, value string, depth int) error{"etcd": startEtcdWriters, "resp": startRESPWriter}[*protocol]
	if startWriters == nil {
		log.Fatalf("-protocol is %q, expected etcd or resp", *protocol)
	}
	value, servers := make([]byte, *valueSize), strings.Split(*addresses, ",")
	_, _ = cryptorand.Read(value) // It never fails.
	for _, address := range servers {
		for range *connectionCount {
			if err := startWriters(address, string(value), max(*inFlightCount/len(servers) / *connectionCount, 1)); err != nil {
				log.Fatal(err)
			}
		}
	}
	time.Sleep(*warmUp)
	successCount.Store(0)
	failureCount.Store(0)
	time.Sleep(*duration)
	fmt.Printf("%.0f %.0f\n", float64(successCount.Load())/duration.Seconds(), float64(failureCount.Load())/duration.Seconds())
}

func drawKey() string { return fmt.Sprintf("key:%07d", rand.IntN(*keyCount)) }

func recordResult(isSuccess bool) {
	if isSuccess {
		successCount.Add(1)
	} else {
		failureCount.Add(1)
	}
}

func startEtcdWriters(address, value string, depth int) error {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
	if err != nil {
		return err
	}
	for range depth {
		go func() {
			for {
				_, err := client.Put(context.Background(), drawKey(), value)
				recordResult(err == nil)
			}
		}()
	}
	return nil
}

func startRESPWriter(address, value string, depth int) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	inFlight := make(chan struct{}, depth)
	go func() {
		for writer := bufio.NewWriterSize(connection, 64<<10); ; {
			if len(inFlight) == depth {
				_ = writer.Flush() // The reader reports a closed connection.
			}
			inFlight <- struct{}{}
			key := drawKey()
			_, _ = fmt.Fprintf(writer, "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(key), key, len(value), value)
		}
	}()
	go func() {
		for reader := bufio.NewReader(connection); ; <-inFlight {
			reply, err := reader.ReadSlice('\n')
			if err != nil {
				log.Fatalf("read a reply from %s: %v", address, err)
			}
			recordResult(string(reply) == "+OK\r\n")
		}
	}()
	return nil
}
