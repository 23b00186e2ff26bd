// Package routingtest has fake nodes for the tests of package routing and its users.
package routingtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// A Handler may return these in place of a reply.
const (
	CloseConnection = "close"
	// OmitReply also omits the connection's later replies.
	OmitReply = ""
)

// Request is a data command, with the state of its connection.
type Request struct {
	Node                               *Node
	ClientAddress                      string
	Arguments                          []string
	UserName                           string
	IsLowPriority, RefusesWaitingReads bool
	// Deadline, Start and ClockBound are the local times at which the node's clock has the last such argument, or zero.
	Deadline, Start, ClockBound time.Time
}

// Handler returns an encoded reply. The calls for different connections overlap.
type Handler func(Request) string

// Node answers the commands of a handshake and of a probe itself. Every user has the password "password".
type Node struct {
	Name, Site string
	Listener   net.Listener
	// Pause delays every command while it is locked.
	Pause sync.RWMutex
	// IsEarlierRelease removes CLIENT CLOCK, CLIENT START, CLIENT NO-WAIT, the query CLIENT CALL and CLUSTER MEMBERS. IgnoresDeadlines is for a cluster version before 8.
	IsEarlierRelease, IgnoresDeadlines atomic.Bool
	// ClockLag is the time.Duration for which the node's clock has stood still.
	ClockLag        atomic.Int64
	ConnectionCount atomic.Int64
	// RoundTrip is the time.Duration by which each reply is delayed. A new connection takes two more, as TCP and TLS do.
	RoundTrip atomic.Int64
}

// GetAddress returns the node's client address.
func (n *Node) GetAddress() string { return n.Listener.Addr().String() }

// Cluster has two copies in each site with two nodes.
type Cluster struct {
	Topology *topology.Cluster
	Nodes    map[string]*Node
	// EditRoutes, if set, changes each reply to CLUSTER ROUTES. With RequiresLogin, only a user gets one.
	EditRoutes    atomic.Pointer[func(*slotmap.Routes)]
	RequiresLogin atomic.Bool
	// Members, if set, replaces Topology in the reply to CLUSTER MEMBERS.
	Members     atomic.Pointer[topology.Cluster]
	handler     Handler
	clockOrigin time.Time
}

// SetKeyspace makes every node report the keyspace "eu", with the prefix "eu:", in a configuration with rank.
func (c *Cluster) SetKeyspace(rank uint64, sites ...string) {
	c.EditRoutes.Store(new(func(routes *slotmap.Routes) {
		keyspace := topology.Keyspace{Name: "eu", Prefix: "eu:", Sites: sites}
		routes.Rank, routes.Keyspaces = rank, []slotmap.KeyspaceRoute{{Keyspace: keyspace, CanServe: keyspace.HasSite(routes.Site)}}
	}))
}

// StartCluster takes node names of the form SITE-INDEX. Slot 0 is served by the first node of each site.
func StartCluster(t testing.TB, handler Handler, nodeNames ...string) *Cluster {
	c := &Cluster{Nodes: make(map[string]*Node), handler: handler, clockOrigin: time.Now().Add(-time.Hour)}
	var sites []topology.Site
	var nodes []topology.Node
	for index, name := range nodeNames {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		site, _, _ := strings.Cut(name, "-")
		if !slices.ContainsFunc(sites, func(other topology.Site) bool { return other.Name == site }) {
			sites = append(sites, topology.Site{Name: site, Region: site, IsVoter: index == 0})
		}
		c.Nodes[name] = &Node{Name: name, Site: site, Listener: listener}
		nodes = append(nodes, topology.Node{
			ID: topology.NodeID(index + 1), Name: name, Site: site, ClientAddress: listener.Addr().String(),
			PeerAddress: fmt.Sprint("peer.invalid:", 1+index), AdminAddress: fmt.Sprint("admin.invalid:", 1+index),
		})
	}
	var err error
	c.Topology, err = topology.NewCluster(4, 2, sites, nodes)
	require.NoError(t, err)
	for _, n := range c.Nodes {
		go func() {
			for connection, err := n.Listener.Accept(); err == nil; connection, err = n.Listener.Accept() {
				n.ConnectionCount.Add(1)
				go c.serveConnection(n, connection)
			}
		}()
	}
	return c
}

func (c *Cluster) serveConnection(n *Node, connection net.Conn) {
	defer connection.Close()
	time.Sleep(2 * time.Duration(n.RoundTrip.Load()))
	replies := make(chan delayedReply, 1024)
	var sender sync.WaitGroup
	sender.Go(func() {
		for reply := range replies {
			time.Sleep(time.Until(reply.dueAt))
			_, _ = connection.Write([]byte(reply.text)) // If it fails, so does the next read.
		}
	})
	defer sender.Wait()
	defer close(replies)
	reader, request, isSilent := protocol.Reader{Source: connection}, Request{Node: n, ClientAddress: connection.RemoteAddr().String()}, false
	for command := new(protocol.Reply); reader.ReadReply(command) == nil; {
		n.Pause.RLock()
		request.Arguments = nil
		n.Pause.RUnlock()
		for _, element := range command.Elements {
			request.Arguments = append(request.Arguments, string(element.Data))
		}
		reply := c.runCommand(&request)
		if reply == CloseConnection {
			return
		}
		if isSilent = isSilent || reply == OmitReply; !isSilent {
			replies <- delayedReply{reply, time.Now().Add(time.Duration(n.RoundTrip.Load()))}
		}
	}
}

type delayedReply struct {
	text  string
	dueAt time.Time
}

func (c *Cluster) runCommand(request *Request) string {
	n, arguments := request.Node, request.Arguments
	origin := c.clockOrigin.Add(time.Duration(n.ClockLag.Load()))
	number, _ := strconv.ParseInt(arguments[len(arguments)-1], 10, 64)
	switch name := strings.Join(arguments[:min(len(arguments), 2)], " "); {
	case arguments[0] == "AUTH" && arguments[2] != "password":
		return "-WRONGPASS invalid username-password pair\r\n"
	case arguments[0] == "AUTH":
		request.UserName = arguments[1]
	case n.IsEarlierRelease.Load() && (name == "CLIENT CLOCK" || name == "CLIENT START" || name == "CLIENT NO-WAIT" || name == "CLUSTER MEMBERS" || name == "CLIENT CALL" && len(arguments) == 2):
		return "-ERR unknown subcommand\r\n"
	case name == "CLIENT CALL" && len(arguments) == 2:
		return fmt.Sprintf("*2\r\n:%d\r\n:0\r\n", topology.LatestClusterVersion)
	case name == "CLIENT PRIORITY" && len(arguments) > 2:
		request.IsLowPriority = arguments[2] == "LOW"
	case name == "CLIENT NO-WAIT":
		request.RefusesWaitingReads = true
	case name == "CLIENT CLOCK":
		if len(arguments) > 2 {
			request.ClockBound = origin.Add(time.Duration(number) * time.Microsecond)
		}
		return fmt.Sprintf("*3\r\n:1\r\n:%d\r\n:0\r\n", time.Since(origin).Microseconds())
	case name == "CLIENT DEADLINE" && n.IgnoresDeadlines.Load():
		return "*2\r\n:1\r\n:0\r\n"
	case name == "CLIENT DEADLINE":
		request.Deadline = origin.Add(time.Duration(number) * time.Millisecond)
		return fmt.Sprintf("*2\r\n:%d\r\n:1\r\n", time.Since(origin).Milliseconds())
	case name == "CLIENT START" && number == 0:
		request.Start = time.Time{}
	case name == "CLIENT START":
		request.Start = origin.Add(time.Duration(number) * time.Millisecond)
	case arguments[0] == "CLUSTER" && c.RequiresLogin.Load() && request.UserName == "":
		return "-NOAUTH Authentication required.\r\n"
	case name == "CLUSTER MEMBERS":
		members, _ := json.Marshal(cmp.Or(c.Members.Load(), c.Topology))
		return string(protocol.AppendBulk(nil, members))
	case name == "CLUSTER ROUTES":
		routes := slotmap.Routes{Site: n.Site, CanServe: true, UrgentKeys: []string{"*:freeze"}, Intervals: slotmap.ListRoutes(c.Topology, n.Site, nil),
			Keyspaces: slotmap.ListKeyspaceRoutes(c.Topology, func(id topology.KeyspaceID) bool { return c.Topology.GetKeyspace(id).IsServedAt(n.Site) })}
		if editRoutes := c.EditRoutes.Load(); editRoutes != nil {
			(*editRoutes)(&routes)
		}
		encoded, _ := json.Marshal(routes)
		return string(protocol.AppendBulk(nil, encoded))
	default:
		return c.handler(*request)
	}
	return "+OK\r\n"
}
