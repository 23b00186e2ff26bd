package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	monitorInterval = 100 * time.Millisecond
	// unresponsiveTimeout marks a node as down if a read is that old and the node has sent no reply for that long.
	unresponsiveTimeout         = 500 * time.Millisecond
	defaultPoolSize             = 16
	defaultSlotsRefreshInterval = 30 * time.Second
)

// requestClass selects a pool. Replies on a connection come in order, so the classes never share one.
type requestClass uint8

const (
	readClass requestClass = iota
	writeClass
	bulkClass     // The overload and the read-back, which are pipelined.
	bulkModeClass // The preload and the mass freeze. Its connections are in the server's bulk mode.
	pollClass     // The polls of timed freezes, which wait for them.
	classCount
)

// client is a Redis Cluster client for many sites that neither blocks nor allocates for a request.
type client struct {
	ctx        context.Context // Ends every connection.
	goroutines sync.WaitGroup
	options    *Options
	origin     time.Time
	pollers    []*poller
	// complete receives each request with its reply, which is valid during the call, or with an error.
	complete func(r request, response *protocol.Reply, err error)
}

// getTime returns the monotonic time since the origin.
func (c *client) getTime() time.Duration { return time.Since(c.origin) }

// dial returns a session that never blocks.
func (c *client) dial(ctx context.Context, address string, isBulkMode bool) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	s, err := c.options.openSession(ctx, address, isBulkMode)
	if err != nil {
		return nil, err
	}
	if err := s.socket.detach(); err != nil {
		return nil, errors.Join(err, s.socket.Close())
	}
	return s, nil
}

// startPollers starts enough pollers for rate replies a second.
func (c *client) startPollers(rate float64) error {
	for range getThreadCount(rate) {
		p, err := newPoller(c.getTime)
		if err != nil {
			return err
		}
		c.pollers = append(c.pollers, p)
		c.goroutines.Go(func() { p.run(c.ctx) })
	}
	return nil
}

func (c *client) selectPoller() *poller { return c.pollers[rand.IntN(len(c.pollers))] }

func (c *client) query(address string, arguments ...string) (*protocol.Reply, error) {
	ctx, cancel := context.WithTimeout(c.ctx, c.options.RequestTimeout)
	defer cancel()
	return query(ctx, c.options.DialNode, address, arguments)
}

type nodeClient struct {
	client        *client
	address       string
	pools         [classCount]pool
	isDown        atomic.Bool
	lastReplyTime atomic.Int64
}

func (c *client) newNode(address string) *nodeClient {
	node := &nodeClient{client: c, address: address}
	for class := range classCount {
		node.pools[class] = pool{node: node, isBulkMode: class == bulkModeClass, maxConnectionCount: defaultPoolSize}
	}
	return node
}

// markDown diverts requests from the node until it answers a read again.
func (n *nodeClient) markDown() {
	if n.isDown.Swap(true) {
		return
	}
	n.client.goroutines.Go(func() {
		for retry.Sleep(n.client.ctx, monitorInterval) == nil {
			_, err := n.client.query(n.address, "GET", "{bench}:health")
			if refusal, _ := errors.AsType[ReplyError](err); err == nil || strings.HasPrefix(string(refusal), "MOVED ") {
				n.isDown.Store(false)
				return
			}
		}
	})
}

// slotInterval assigns the slots from firstSlot up to the next interval.
type slotInterval struct {
	firstSlot topology.Slot
	node      *nodeClient
}

// routingTable is immutable.
type routingTable struct {
	nodes     []*nodeClient
	intervals []slotInterval
}

func (t *routingTable) getOwner(slot topology.Slot) *nodeClient {
	next := sort.Search(len(t.intervals), func(index int) bool { return t.intervals[index].firstSlot > slot })
	return t.intervals[max(next-1, 0)].node
}

// siteClient routes requests inside one site.
type siteClient struct {
	client *client
	table  atomic.Pointer[routingTable]
	// clientAddresses maps the addresses of the slot map to the client ports, which answer for a failed node without MOVED.
	clientAddresses map[string]string
}

// newUnmappedSite sends every request to the first of nodes or, while that is down, to the others.
func (c *client) newUnmappedSite(nodes []Node) *siteClient {
	s, table := &siteClient{client: c}, &routingTable{}
	for _, node := range nodes {
		table.nodes = append(table.nodes, c.newNode(node.ClientAddress))
	}
	table.intervals = []slotInterval{{node: table.nodes[0]}}
	s.table.Store(table)
	c.goroutines.Go(s.monitorNodes)
	return s
}

func (c *client) connectSite(site Site) (*siteClient, error) {
	s, table := &siteClient{client: c, clientAddresses: map[string]string{}}, &routingTable{}
	if site.ProxyAddress != "" {
		return c.newUnmappedSite([]Node{{ClientAddress: site.ProxyAddress}}), nil
	}
	for _, node := range site.Nodes {
		table.nodes = append(table.nodes, c.newNode(node.ClientAddress))
		s.clientAddresses[node.ClusterClientAddress] = node.ClientAddress
	}
	s.table.Store(table)
	if err := s.refreshSlots(0); err != nil {
		return nil, fmt.Errorf("get CLUSTER SLOTS of site %s: %w", site.Name, err)
	}
	c.goroutines.Go(s.monitorNodes)
	c.goroutines.Go(func() {
		for count := 1; retry.Sleep(c.ctx, cmp.Or(c.options.SlotsRefreshInterval, defaultSlotsRefreshInterval)) == nil; count++ {
			_ = s.refreshSlots(count) // The old table stays usable, because any node answers for any key.
		}
	})
	return s, nil
}

// selectNode returns the owner of slot or, if that is down, another node that is not.
func (s *siteClient) selectNode(slot topology.Slot) *nodeClient {
	table := s.table.Load()
	owner := table.getOwner(slot)
	if owner.isDown.Load() {
		for offset := range table.nodes {
			if node := table.nodes[(int(slot)+offset)%len(table.nodes)]; !node.isDown.Load() {
				return node
			}
		}
	}
	return owner
}

func (s *siteClient) monitorNodes() {
	for retry.Sleep(s.client.ctx, monitorInterval) == nil {
		now := s.client.getTime()
		for _, node := range s.table.Load().nodes {
			isSilent := now-time.Duration(node.lastReplyTime.Load()) > unresponsiveTimeout
			for class := range classCount {
				age := node.pools[class].expireRequests(now, s.client.options.RequestTimeout)
				if class == readClass && isSilent && age > unresponsiveTimeout {
					node.markDown()
				}
			}
		}
	}
}

// refreshSlots asks the nodes in turn, from firstIndex, until one gives the routing table.
func (s *siteClient) refreshSlots(firstIndex int) (err error) {
	nodes := s.table.Load().nodes
	for offset := range nodes {
		var response *protocol.Reply
		address := nodes[(firstIndex+offset)%len(nodes)].address
		response, err = s.client.query(address, "CLUSTER", "SLOTS")
		if err == nil {
			return s.installSlots(response, address)
		}
	}
	return err
}

func (s *siteClient) installSlots(response *protocol.Reply, queriedAddress string) error {
	defaultHost, _, _ := net.SplitHostPort(queriedAddress) // An empty host in the reply stands for this one.
	table := &routingTable{nodes: slices.Clone(s.table.Load().nodes)}
	for _, entry := range response.Elements {
		if len(entry.Elements) < 3 || len(entry.Elements[2].Elements) < 2 {
			return fmt.Errorf("%w: a slot interval has no node", protocol.ErrMalformedReply)
		}
		primary := entry.Elements[2].Elements
		address := net.JoinHostPort(cmp.Or(string(primary[0].Data), defaultHost), strconv.FormatInt(primary[1].Integer, 10))
		address = cmp.Or(s.clientAddresses[address], address)
		index := slices.IndexFunc(table.nodes, func(node *nodeClient) bool { return node.address == address })
		if index < 0 {
			index, table.nodes = len(table.nodes), append(table.nodes, s.client.newNode(address))
		}
		table.intervals = append(table.intervals, slotInterval{topology.Slot(entry.Elements[0].Integer), table.nodes[index]})
	}
	if len(table.intervals) == 0 {
		return fmt.Errorf("%w: no slot intervals", protocol.ErrMalformedReply)
	}
	slices.SortFunc(table.intervals, func(a, b slotInterval) int { return cmp.Compare(a.firstSlot, b.firstSlot) })
	s.table.Store(table)
	return nil
}
