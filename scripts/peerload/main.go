// Command peerload measures the transport's CPU time at one node that exchanges small lease messages with many peers, as an
// edge node of a large cluster does. One child process runs all the peers.
//
// Usage: go run ./scripts/peerload [-peers N] [-shards N] [-share P] [-peer-cpus LIST]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/network/transport"
)

const (
	flushInterval                    = 10 * time.Millisecond
	warmUpDuration, measuredDuration = 2 * time.Second, 4 * time.Second
)

var (
	peerCount  = flag.Int("peers", 40, "number of peers")
	shardCount = flag.Int("shards", 2, "number of flushing goroutines of each node")
	share      = flag.Float64("share", 0.6, "probability that a flush has a message for a given peer")
	basePort   = flag.Int("base-port", 19000, "the nodes listen on the following ports")
	peerCPUs   = flag.String("peer-cpus", "0-1023", "CPUs of the peers, for taskset")
	isChild    = flag.Bool("child", false, "run the peers")

	receivedCount atomic.Int64
)

func main() {
	flag.Parse()
	cluster := &topology.Cluster{RangeCount: 16}
	for id := range topology.NodeID(*peerCount + 1) {
		cluster.Nodes = append(cluster.Nodes, topology.Node{ID: id + 1, Name: fmt.Sprint("node-", id), Site: "remote", PeerAddress: fmt.Sprint("127.0.0.1:", *basePort+int(id))})
	}
	cluster.Nodes[0].Site = "local"
	if *isChild {
		for _, node := range cluster.Nodes[1:] {
			startNode(cluster, node, cluster.Nodes[:1])
		}
		time.Sleep(warmUpDuration + measuredDuration + time.Second)
		return
	}
	child := exec.CommandContext(context.Background(), "taskset", append([]string{"-c", *peerCPUs, os.Args[0], "-child"}, os.Args[1:]...)...)
	exitOnError(child.Start())
	node := startNode(cluster, cluster.Nodes[0], cluster.Nodes[1:])
	time.Sleep(warmUpDuration)
	var before, after syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	receivedCount.Store(0)
	sentCount := node.GetStatistics().Datagrams.SentCount
	time.Sleep(measuredDuration)
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	seconds, cpuTime := measuredDuration.Seconds(), time.Duration(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())
	fmt.Printf("%.1f%% of a core; a second: %.0f messages received, %.0f packets sent, %.0f context switches\n", 100*cpuTime.Seconds()/seconds,
		float64(receivedCount.Load())/seconds, float64(node.GetStatistics().Datagrams.SentCount-sentCount)/seconds, float64(after.Nvcsw-before.Nvcsw)/seconds)
	exitOnError(child.Wait())
}

func startNode(cluster *topology.Cluster, self topology.Node, peers []topology.Node) *transport.Transport {
	sites := &wan.Topology{Sites: []topology.Site{{Name: "local"}, {Name: "remote"}}, RoundTripMilliseconds: [][]float64{{0, 100}, {100, 0}}}
	emulator, err := wan.NewEmulator(sites, self.Site)
	exitOnError(err)
	countMessage := func(topology.NodeID, transport.Channel, []byte) bool { return receivedCount.Add(1) > 0 }
	node, err := transport.Listen(transport.Options{
		NodeID: self.ID, ListenAddress: self.PeerAddress, DatagramChannels: []transport.Channel{transport.LeaseChannel}, WrapNetwork: emulator.WrapNetwork,
		GetClusterID: func() uint64 { return 1 }, GetShardCount: func() int { return 1 }, JoinCluster: func(uint64, int) error { return nil },
		TryHandler: countMessage, Logger: slog.New(slog.DiscardHandler),
	})
	exitOnError(err)
	node.SetCluster(cluster)
	node.Start(func(peer topology.NodeID, channel transport.Channel, payload []byte) {
		countMessage(peer, channel, payload)
	})
	for range *shardCount {
		go flushPeriodically(node, peers)
	}
	return node
}

func flushPeriodically(node *transport.Transport, peers []topology.Node) {
	flushTimer, err := timer.New()
	exitOnError(err)
	payload := make([]byte, 100)
	time.Sleep(rand.N(flushInterval))
	flushTimer.RunUntilStopped(func() {
		flushTimer.SetDelay(flushInterval)
		for _, peer := range peers {
			if rand.Float64() < *share {
				node.Send(peer.ID, transport.LeaseChannel, payload)
			}
		}
	})
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
