package workload

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// fakeCluster is a linearizable store behind one listener per node.
type fakeCluster struct {
	sites []Site

	mutex        sync.Mutex
	values       map[string]string
	firstValues  map[string]string
	commandCount uint64
	// intercept, if set, runs under mutex. It returns a reply, noReply, or "" for the normal execution.
	intercept func(nodeName string, arguments []string) string
}

const noReply = "no reply"

func startFakeCluster(t testing.TB, siteCount, nodesPerSite int) *fakeCluster {
	return startFakeClusterWithTLS(t, siteCount, nodesPerSite, nil)
}

func startFakeClusterWithTLS(t testing.TB, siteCount, nodesPerSite int, configuration *tls.Config) *fakeCluster {
	cluster := &fakeCluster{values: map[string]string{}, firstValues: map[string]string{}}
	for siteIndex := range siteCount {
		site := Site{Name: fmt.Sprintf("site%d", siteIndex), GetHolderIndexes: func(slot topology.Slot) []int {
			first := int(slot) * nodesPerSite / topology.SlotCount
			return slices.Compact([]int{first, (first + 1) % nodesPerSite})
		}}
		slots := fmt.Sprintf("*%d\r\n", nodesPerSite)
		var listeners []net.Listener
		for index := range nodesPerSite {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = listener.Close() })
			if configuration != nil {
				listener = tls.NewListener(listener, configuration)
			}
			listeners = append(listeners, listener)
			site.Nodes = append(site.Nodes, Node{Name: fmt.Sprintf("%s-%d", site.Name, index), ClientAddress: listener.Addr().String()})
			slots += fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*2\r\n$9\r\n127.0.0.1\r\n:%d\r\n",
				index*topology.SlotCount/nodesPerSite, (index+1)*topology.SlotCount/nodesPerSite-1, listener.Addr().(*net.TCPAddr).Port)
		}
		for index, listener := range listeners {
			go func() {
				for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
					go cluster.serveConnection(socket, site.Nodes[index].Name, slots)
				}
			}()
		}
		cluster.sites = append(cluster.sites, site)
	}
	return cluster
}

func (c *fakeCluster) serveConnection(socket net.Conn, nodeName, slots string) {
	defer socket.Close()
	reader, isSilent := protocol.Reader{Source: socket}, false
	for command := new(protocol.Reply); reader.ReadReply(command) == nil; {
		var arguments []string
		for _, element := range command.Elements {
			arguments = append(arguments, string(element.Data))
		}
		response := slots
		if arguments[0] == "CLIENT" {
			response = "+OK\r\n"
		} else if arguments[0] != "CLUSTER" {
			response = c.handleCommand(nodeName, arguments)
		}
		isSilent = isSilent || response == noReply
		if !isSilent {
			_, _ = socket.Write([]byte(response))
		}
	}
}

func (c *fakeCluster) handleCommand(nodeName string, arguments []string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.commandCount++
	if c.intercept != nil {
		if response := c.intercept(nodeName, arguments); response != "" {
			return response
		}
	}
	return c.executeCommand(c.values, arguments)
}

func (c *fakeCluster) executeCommand(values map[string]string, arguments []string) string {
	key := arguments[1]
	switch arguments[0] {
	case "SET":
		if len(arguments) == 5 && values[key] != arguments[4] {
			return "$-1\r\n"
		}
		values[key] = arguments[2]
		if c.firstValues[key] == "" {
			c.firstValues[key] = arguments[2]
		}
		return "+OK\r\n"
	case "MSET":
		for pair := range slices.Chunk(arguments[1:], 2) {
			c.executeCommand(values, []string{"SET", pair[0], pair[1]})
		}
		return "+OK\r\n"
	case "ECHO":
		return string(protocol.AppendBulk(nil, key))
	case "ONCE":
		if values[key] == "" {
			values[key] = c.executeCommand(values, arguments[onceArgumentCount:])
		}
		return values[key]
	case "INCRBY":
		count, _ := strconv.Atoi(values[key])
		values[key] = strconv.Itoa(count + 1)
		return ":" + values[key] + "\r\n"
	}
	var response []byte
	if arguments[0] == "MGET" {
		response = protocol.AppendHeader(nil, protocol.KindArray, len(arguments)-1)
	}
	for _, key := range arguments[1:] {
		if value, isPresent := values[key]; isPresent {
			response = protocol.AppendBulk(response, value)
		} else {
			response = append(response, "$-1\r\n"...)
		}
	}
	return string(response)
}

func (c *fakeCluster) setIntercept(intercept func(nodeName string, arguments []string) string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.intercept = intercept
}

func (c *fakeCluster) newOptions() Options {
	return Options{
		Sites: c.sites, RequestTimeout: time.Minute,
		Profile: Profile{
			ReadRate: 3000, WriteRate: 1500, HotWriteRate: 300, KeyCount: 90, Distribution: Zipf, ValueSizes: SmallValues,
			Duration: 400 * time.Millisecond, BucketWidth: 100 * time.Millisecond,
		},
		GetStatus: func(context.Context, Node) (*status.Node, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			document := &status.Node{}
			document.LocalReadCount, document.RemoteReadCount, document.WANSentBytes = 3*c.commandCount, c.commandCount, c.commandCount
			return document, nil
		},
	}
}
