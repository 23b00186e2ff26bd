package resp

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// Each site presents itself as a Redis Cluster of primaries. The slot map only saves clients a hop: any node
// answers for any key. A second copy is listed in place of an unhealthy primary, and not as a replica: node-redis with
// useReplicas cannot connect if a node has both roles.
var clusterSubcommands = subcommands{
	"SLOTS":   {2, newSiteHandler((*connection).appendClusterSlots)},
	"SHARDS":  {2, newSiteHandler((*connection).appendClusterShards)},
	"NODES":   {2, newSiteHandler((*connection).appendClusterNodes)},
	"INFO":    {2, (*connection).handleClusterInfo},
	"KEYSLOT": {3, (*connection).handleClusterKeySlot},
	"ROUTES":  {2, (*connection).handleClusterRoutes},
	"MEMBERS": {2, (*connection).handleClusterMembers},
	"MYID":    {2, (*connection).handleClusterMyID},
}

// slotInterval includes both bounds.
type slotInterval struct{ first, last int }

// shard is a node of this site and the slots that it serves.
type shard struct {
	id        topology.NodeID
	host      string
	port      int
	intervals []slotInterval
}

// siteView lists every slot exactly once.
type siteView struct {
	version uint64
	epoch   int64
	shards  []*shard
	// unassigned holds the local node if it serves no slot. CLUSTER NODES must list it all the same.
	unassigned []*shard
}

func formatNodeID(id topology.NodeID) string { return fmt.Sprintf("%040x", id) }

func newSiteHandler(appendReply func(*connection, siteView)) handler {
	return func(c *connection, _ [][]byte) error {
		view, err := c.server.buildSiteView()
		if err == nil {
			appendReply(c, view)
		}
		return err
	}
}

func (s *Server) buildSiteView() (siteView, error) {
	cluster := s.backend.GetCluster()
	if cluster == nil {
		return siteView{}, command.Error("LOADING the node has not joined a cluster")
	}
	scopes := s.scopes.updateScopes(s.getTime())
	view := siteView{version: cluster.Version, epoch: scopes.epoch}
	shardsByID := make(map[topology.NodeID]*shard)
	slotsPerRange := topology.SlotCount / cluster.RangeCount
	var previous *shard
	for rangeIndex, id := range scopes.slotMap.ServingNodes {
		if cluster.GetNode(id) == nil {
			id = s.options.NodeID
		}
		current := shardsByID[id]
		if current == nil {
			var err error
			if current, err = s.newShard(cluster, id); err != nil {
				return siteView{}, err
			}
			shardsByID[id], view.shards = current, append(view.shards, current)
		}
		if current != previous {
			current.intervals = append(current.intervals, slotInterval{first: rangeIndex * slotsPerRange})
		}
		current.intervals[len(current.intervals)-1].last = (rangeIndex+1)*slotsPerRange - 1
		previous = current
	}
	if shardsByID[s.options.NodeID] == nil && cluster.GetNode(s.options.NodeID) != nil {
		local, err := s.newShard(cluster, s.options.NodeID)
		view.unassigned = []*shard{local}
		return view, err
	}
	return view, nil
}

func (s *Server) newShard(cluster *topology.Cluster, id topology.NodeID) (*shard, error) {
	node := cluster.GetNode(id)
	if node == nil {
		return nil, fmt.Errorf("CLUSTERDOWN node %d is not in version %d of the configuration", id, cluster.Version)
	}
	address := node.ClientAddress
	if s.options.GetClusterClientAddress != nil {
		address = s.options.GetClusterClientAddress(node)
	}
	host, portText, err := net.SplitHostPort(address)
	port := 0
	if err == nil {
		port, err = strconv.Atoi(portText)
	}
	if err != nil {
		return nil, fmt.Errorf("ERR client address of node %s: %w", node.Name, err)
	}
	return &shard{id: id, host: host, port: port}, nil
}

func (c *connection) appendClusterSlots(view siteView) {
	intervalCount := 0
	for _, shard := range view.shards {
		intervalCount += len(shard.intervals)
	}
	c.appendArrayHeader(intervalCount)
	for _, shard := range view.shards {
		for _, interval := range shard.intervals {
			c.appendArrayHeader(3)
			c.appendInteger(interval.first)
			c.appendInteger(interval.last)
			c.appendArrayHeader(4)
			c.appendBulks(shard.host)
			c.appendInteger(shard.port)
			c.appendBulks(formatNodeID(shard.id))
			c.appendMapHeader(0)
		}
	}
}

func (c *connection) appendClusterShards(view siteView) {
	portNames := []string{"port"}
	if c.socket.encrypted != nil {
		portNames = append(portNames, "tls-port") // Both, because some clients read only "port".
	}
	c.appendArrayHeader(len(view.shards))
	for _, shard := range view.shards {
		c.appendMapHeader(2)
		c.appendBulks("slots")
		c.appendArrayHeader(2 * len(shard.intervals))
		for _, interval := range shard.intervals {
			c.appendInteger(interval.first)
			c.appendInteger(interval.last)
		}
		c.appendBulks("nodes")
		c.appendArrayHeader(1)
		c.appendMapHeader(6 + len(portNames))
		c.appendBulks("id", formatNodeID(shard.id))
		for _, name := range portNames {
			c.appendBulks(name)
			c.appendInteger(shard.port)
		}
		c.appendBulks("ip", shard.host, "endpoint", shard.host, "role", "master", "replication-offset")
		c.appendInteger(0)
		c.appendBulks("health", "online")
	}
}

func (c *connection) appendClusterNodes(view siteView) {
	var text []byte
	for _, shard := range slices.Concat(view.shards, view.unassigned) {
		flags := "master"
		if shard.id == c.server.options.NodeID {
			flags = "myself,master"
		}
		text = fmt.Appendf(text, "%s %s:%d@0 %s - 0 0 %d connected", formatNodeID(shard.id), shard.host, shard.port, flags, view.version)
		for _, interval := range shard.intervals {
			text = fmt.Appendf(text, " %d-%d", interval.first, interval.last)
		}
		text = append(text, '\n')
	}
	c.appendText(string(text))
}

func (c *connection) handleClusterInfo([][]byte) error {
	view, err := c.server.buildSiteView()
	if err != nil {
		return err
	}
	state := "fail"
	if c.server.backend.IsReady() && c.server.checkServing() == nil {
		state = "ok"
	}
	text := fmt.Sprintf("cluster_state:%s\ncluster_slots_assigned:%[2]d\ncluster_slots_ok:%[2]d\ncluster_slots_pfail:0\n"+
		"cluster_slots_fail:0\ncluster_known_nodes:%[3]d\ncluster_size:%[3]d\ncluster_current_epoch:%[4]d\ncluster_my_epoch:%[4]d\n",
		state, topology.SlotCount, len(view.shards), view.epoch)
	c.appendText(strings.ReplaceAll(text, "\n", "\r\n"))
	return nil
}

func (c *connection) handleClusterKeySlot(arguments [][]byte) error {
	c.appendInteger(int(topology.HashSlot(arguments[2])))
	return nil
}

func (c *connection) handleClusterMyID([][]byte) error {
	c.appendBulks(formatNodeID(c.server.options.NodeID))
	return nil
}

// handleClusterMembers lets a client that knows one address find the other sites.
func (c *connection) handleClusterMembers([][]byte) error {
	return c.appendJSON(c.server.backend.GetCluster())
}

func (c *connection) handleClusterRoutes([][]byte) error {
	slotMap := c.server.backend.GetSlotMap()
	cluster := c.server.backend.GetCluster() // At least the configuration that slotMap calls confirmed.
	var routes slotmap.Routes
	if node := cluster.GetNode(c.server.options.NodeID); node != nil {
		routes = slotmap.Routes{Site: node.Site, CanServe: slotMap.CanServe, Intervals: slotmap.ListRoutes(cluster, node.Site, slotMap.ServingNodes)}
		if getUrgentKeys := c.server.options.GetUrgentKeys; getUrgentKeys != nil {
			routes.UrgentKeys = append([]string{}, getUrgentKeys()...)
		}
		routes.IsConfirmed = new(slotMap.isAnyKeyspaceConfirmed())
		if routes.Keyspaces = slotmap.ListKeyspaceRoutes(cluster, slotMap.CanServeKeyspace); routes.Keyspaces != nil {
			routes.Rank = cluster.GetID().Rank
		}
	}
	return c.appendJSON(routes)
}

func (c *connection) appendJSON(value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		c.output = command.AppendBulk(c.output, encoded)
	}
	return err
}
