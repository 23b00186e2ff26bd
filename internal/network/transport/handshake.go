package transport

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// errNotReady is a refusal that is normal during start-up, and is not logged.
var errNotReady = errors.New("no cluster ID is available for the connection")

// isDisconnection reports whether err is a failure of the network, as opposed to a refusal by either node.
func isDisconnection(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded)
}

func (t *Transport) newHandshake(receiver topology.NodeID, channel Channel) handshake {
	var nonce [16]byte
	rand.Read(nonce[:])
	members := t.membership.Load()
	return handshake{
		handshakeHeader: handshakeHeader{
			Nonce:          nonce,
			Sender:         t.options.NodeID,
			Receiver:       receiver,
			DeploymentID:   t.options.DeploymentID,
			NameDigest:     t.getNameDigest(t.options.NodeID),
			EndpointDigest: t.getEndpointDigest(receiver),
			ClusterID:      t.options.GetClusterID(),
			RangeCount:     members.rangeCount,
			Incarnation:    t.incarnation,
			Channel:        channel,
		},
		versions:           t.getVersions(),
		settings:           t.getSharedSettings(),
		handshakeExtension: handshakeExtension{rank: members.rank, lastShardIndex: uint64(t.options.GetShardCount() - 1)},
	}
}

// getEndpointDigest returns a hash of the names and addresses of this node and peerID, which is equal at both nodes.
func (t *Transport) getEndpointDigest(peerID topology.NodeID) (digest uint64) {
	for _, id := range []topology.NodeID{t.options.NodeID, peerID} {
		if route := t.membership.Load().getRoute(id); route != nil {
			digest ^= xxh3.HashString(fmt.Sprintf("%d %q %q", id, route.name, route.address))
		}
	}
	return digest
}

// getNameDigest returns a hash of the name of node id, or zero if id is not a member.
func (t *Transport) getNameDigest(id topology.NodeID) uint64 {
	if route := t.membership.Load().getRoute(id); route != nil {
		return xxh3.HashString(route.name)
	}
	return 0
}

// admitPeer returns nil if the sender of message is an authenticated, compatible member of this node's cluster.
// If this node has no cluster ID, it adopts the sender's, after every other check.
func (t *Transport) admitPeer(message handshake, socket *stream, route *route) error {
	if route == nil || message.Receiver != t.options.NodeID {
		t.recordUnknownMember(message)
	}
	members := t.membership.Load()
	switch {
	case members.rangeCount == 0:
		return errNotReady
	case message.Receiver != t.options.NodeID:
		return fmt.Errorf("peer addressed node %d, but this is node %d", message.Receiver, t.options.NodeID)
	case route == nil:
		if t.options.ReportUnknownNode != nil && message.ClusterID != 0 && message.ClusterID == t.options.GetClusterID() {
			t.options.ReportUnknownNode(message.Sender)
		}
		return fmt.Errorf("node %d is not in this node's cluster configuration", message.Sender)
	case message.RangeCount == 0:
		return errNotReady
	case message.RangeCount != members.rangeCount:
		return fmt.Errorf("peer's range count is %d, expected %d", message.RangeCount, members.rangeCount)
	}
	if err := checkPeerClusterVersion(members.minVersion, message.versions); err != nil {
		return err
	}
	if err := checkSharedSettings(t.getSharedSettings(), message.settings); err != nil {
		return err
	}
	if err := socket.checkCertificate(t.options.TLS, route); err != nil {
		return err
	}
	// A rollback of the membership can assign a node ID twice.
	if message.NameDigest != 0 && message.NameDigest != t.getNameDigest(message.Sender) {
		return fmt.Errorf("peer has node ID %d but is not %s, so its configuration has another name or peer_addr for that ID", message.Sender, route.name)
	}
	return t.reconcileClusterID(message)
}

// checkSharedSettings ignores a name that only one node has, so that a release can add or remove a setting.
func checkSharedSettings(local, remote map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(local)) {
		if value, isShared := remote[name]; isShared && value != local[name] {
			return fmt.Errorf("peer's %s is %q, expected %q", name, value, local[name])
		}
	}
	return nil
}

func (t *Transport) reconcileClusterID(message handshake) error {
	t.adoptionMutex.Lock()
	defer t.adoptionMutex.Unlock()
	localClusterID, peerClusterID := t.options.GetClusterID(), message.ClusterID
	if localClusterID == 0 && peerClusterID == 0 && (message.DeploymentID == 0 || t.options.DeploymentID == 0) {
		return errNotReady // Without a cluster ID, a missing deployment ID cannot be compared.
	}
	if err := topology.CheckDeployment(message.DeploymentID, t.options.DeploymentID, cmp.Or(localClusterID, peerClusterID)); err != nil {
		return err
	}
	if localClusterID != 0 && peerClusterID != 0 {
		if localClusterID != peerClusterID {
			return fmt.Errorf("peer's cluster ID is %016x, expected %016x", peerClusterID, localClusterID)
		}
		if localCount := t.options.GetShardCount(); message.getShardCount() != localCount {
			return fmt.Errorf("peer's shard_count is %d, expected %d", message.getShardCount(), localCount)
		}
		return nil
	}
	if localClusterID == peerClusterID {
		return errNotReady
	}
	// An adopter without a deployment ID has only the names and addresses to recognize its cluster by.
	isAdopterUnidentified := localClusterID == 0 && t.options.DeploymentID == 0 || peerClusterID == 0 && message.DeploymentID == 0
	if isAdopterUnidentified && message.EndpointDigest != t.getEndpointDigest(message.Sender) {
		return fmt.Errorf("peer has another name or peer_addr for node %d or %d, so it may belong to another cluster; "+
			"if it does not, set deployment_id to %q", message.Sender, message.Receiver, topology.FormatID(cmp.Or(localClusterID, peerClusterID)))
	}
	if localClusterID == 0 {
		if err := t.options.JoinCluster(peerClusterID, message.getShardCount()); err != nil {
			return fmt.Errorf("adopt cluster ID %016x: %w", peerClusterID, err)
		}
	}
	return nil
}
