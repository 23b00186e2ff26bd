package transport

import "github.com/leasekv/leasekv/internal/cluster/topology"

// firstShardTag plus the shard's index is the first byte of each payload in a cluster of several shards. No record
// has such a kind.
const firstShardTag = 0xc0

// keyspaceTagBase plus the ID is the first byte of each payload of a regional keyspace.
const keyspaceTagBase = firstShardTag + topology.MaxShardCount

// shardNetwork carries the messages of one shard on the node's connections.
type shardNetwork struct {
	transport *Transport
	tag       []byte
	shard     topology.Shard // As in sendParts.
}

// GetShardNetwork returns the network of one shard. The receiver's Handler must call RemoveShardTag.
func (t *Transport) GetShardNetwork(shard topology.Shard) Network {
	if shard.Keyspace != topology.GlobalKeyspace {
		return &shardNetwork{t, []byte{keyspaceTagBase + byte(shard.Keyspace)}, topology.Shard{}}
	}
	if shard.Count <= 1 {
		return t
	}
	return &shardNetwork{t, []byte{byte(firstShardTag + shard.Index)}, shard}
}

// Send implements Network.
func (n *shardNetwork) Send(peer topology.NodeID, channel Channel, payload []byte) {
	n.transport.sendParts(peer, channel, n.shard, n.tag, payload)
}

// GetQueuedBytes implements Network. It returns an equal share, as each shard has of the memory budget.
func (n *shardNetwork) GetQueuedBytes(peer topology.NodeID, channel Channel) int {
	return n.transport.GetQueuedBytes(peer, channel) / max(n.shard.Count, 1)
}

// RemoveShardTag returns the index in Cluster.ListShards(shardCount) of the shard that a payload is for, and the message. isTagged is
// false for a payload that its sender queued before it had adopted the cluster's shard count. The caller checks that it has the keyspace.
func RemoveShardTag(payload []byte, shardCount int) (shardIndex int, message []byte, isTagged bool) {
	if len(payload) > 0 && payload[0] > keyspaceTagBase {
		return shardCount - 1 + int(payload[0]-keyspaceTagBase), payload[1:], true
	}
	if shardCount == 1 {
		return 0, payload, true
	}
	if len(payload) == 0 || payload[0] < firstShardTag || int(payload[0]) >= firstShardTag+shardCount {
		return 0, nil, false
	}
	return int(payload[0] - firstShardTag), payload[1:], true
}
